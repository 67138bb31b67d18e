# Restarting while a site is away

## The problem

With North lost, we killed South's engine and started it on its own disk. Every shard then rejected everything, cancels too, until
North came back. A replica couldn't tell whether its disk was the one that it last wrote, so each start needed both peers. A crash
is the commonest restart, and a lost site is when an engine works hardest.

## The options

| option | why not |
| --- | --- |
| Trust the disk. | An old disk beside a lagging West loses acked orders. |
| A mark on the disk at a clean stop. | A crash leaves none, and a copy of the disk has it too. |
| Journal that the third site is out. | In the model it lost acked orders in three forms of four, and stalled in all. |
| Ask the remaining peer how far this replica had synced. | Only the primary was told, and it may be the one that is away. |
| A witness in the machine's memory, believed by itself. | See below: 5 steps lose a final entry. |
| **A witness that one peer confirms.** | Chosen. |

The witness is 128 bytes mapped from a tmpfs. It follows the promise and the synced end as they reach the disk, with a few stores
for each sync and no system call. A start that finds all of it on the disk is a replica that lost only its unsynced work, which the
protocol already allows for. It never leads its old epoch again, so what it sent or proposed without syncing is settled by the next takeover.

The first design had the witness decide alone. But suppose South moves to a new machine, confirms orders there, and moves back. The old
machine's disk and witness agree with each other, and both are stale. Running from a copy of the folder for a while does the same. So each
start without a witness begins a *life*, which both peers must have heard of before the replica counts. They keep it in their own
witnesses, and either can later say whether a claimed life is the latest. That costs one round trip, to a peer without which the
replica could do nothing anyway.

## The model

We added kills, power cuts, moves between machines, and disks changed under a live witness to the randomized model of one shard.
With every rule on, 9 million runs (33 million takeovers, 7 million witnessed restarts) lost nothing and never stalled. A replica with a true claim
and one peer had to serve. Then we removed each rule, for up to 3 million runs:

| without | a final entry is lost or cut | shortest trace |
| --- | --- | ---: |
| the synced length | in a scripted run | 10 steps |
| its checksum | at run 55,501 | 6 |
| the promise | at run 126,839 | 4 |
| vouching only once recovered | at run 162 | 5 |
| a peer's confirmation | at run 3,301 | 5 |
| peers ignoring a life that is only claimed | at run 4,204 | 5 |
| erasing a witness that doesn't match | never: the new life refutes it | |
| a new life being echoed before it recovers | never | |

The last two stay, since they cost a line each. The model has no failed writes, checkpoints or queries; the simulator has.

## Smaller decisions

| case | decision |
| --- | --- |
| Orders were acked while it was down. | It votes and syncs at once, but answers clients only after it has matched up to a [read barrier](fresh-queries.md). |
| A write of the journal failed. | The witness is spoiled: the page cache may show bytes that the disk lacks. |
| A copied folder, or two clusters on one machine. | The file is named after the folder's device and inode, and holds its path and the boot's ID. |
| Another user plants a file. | The folder in `/dev/shm` must be this user's alone, or there is no witness. A life is also a random number that only the peers know. |
| Files pile up. | They stay until a reboot. A folder that seems gone [may be in another container](bugs/containers-delete-each-others-witness.md). |
| A peer knows of no life. | It has lost its own witness, so [the other may still confirm](bugs/ignorant-peer-voids-witness.md). |

Two stale machines of one shard that return together can confirm each other. That is two old disks, which the design never survived.
