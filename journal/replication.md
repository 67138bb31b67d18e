# Replication

## The problem

Three journals must stay equal through crashes, partitions and disks that come back old or empty, and a takeover must fit in 2 seconds
with a voter 70 ms away. The rules (two syncs, promises, the start record, recovering after every start) were checked in an abstract
model before there was code, and [the architecture](../docs/architecture.md#one-takeover) describes them. This page is about what the
model left open.

Each choice below was made by reasoning, before building. No alternative was built or timed; what tested the choices is the
[simulator](simulator.md), and later the real cluster.

## Byte offsets are the coordinate

Backups store the primary's batches unchanged, so equal journals have equal offsets. "Synced", "final", "send from here" and a
segment's name are all one number, and no index maps entries to files. Positions, which clients see, are counted only in matching.

## Finding where two journals differ

| option | verdict |
| --- | --- |
| A table of where each epoch begins, as in Kafka | Dropped. It is one more structure to store, exchange and keep right through cuts and checkpoints. |
| The receiver compares batch by batch, from its own final offset | Chosen (`Intake`). What is final can't differ, so at most the tail that isn't final is sent again, and that tail is bounded. |

The receiver must then know its final offset after a restart. Each batch carries the final offset of the primary that stamped it, so
the journal itself says, and no further sync is needed.

## One message

Poll, request, promise, confirmation and heartbeat are all one `Status`, which states where the sender stands, not what has just
happened. It is sent when a field that peers act on changes, and every 20 ms. So a link that is reset loses nothing: the next status
says it all again, and no step has retries of its own. The poll costs no trip, since a candidate reads its peers' silence from their
last heartbeats. The only other messages are the hello and the batches, which a backlog's [parcels](takeover.md#a-standby-far-behind) wrap.

When only West can vote, the start record goes with the request; see [takeover](takeover.md).

## Recovering without spoiling a vote

A recovering replica adopts the highest promise of the three, but only once some peer claims to lead (`Recovery`). With no primary, a
takeover by all three is due. If the replica first adopted the candidate's epoch, the rule that a promise must be strictly higher
would then forbid its vote.

## Empty, damaged or torn

Two empty disks beside a used one must halt the shard, since what only those two held would vanish without a word. Three empty disks
are a first start. The `incomplete` flag in the state file tells them apart: it is set for a folder that was found empty or damaged,
survives restarts, and is cleared once the folder has been filled from the peers.

That needs damage to be told from a tail that a power cut tore.

| option | verdict |
| --- | --- |
| A marker at the end of each write | Dropped. The markers of a tail that was cut would remain, so they would need a generation number. |
| `syncedAtLeast` in the state file, renewed once a second | Chosen. A journal that ends before it was damaged. |

Damage to the last second or so therefore looks like a torn tail. The replica still recovers from its peers before it counts; only the
two-bad-disks halt can miss it.

## The operator's override

After `halyard resume`, the replica that was left out may hold final entries that the shard has since replaced. The override raises an
*incarnation* number, which each replica stores and sends. A replica that meets a higher one, and didn't take part, stops unless its
journal is empty (`Inbox`). The override's epoch also opens a new era, [for gateways and cursors](gateway.md#after-an-override-that-loses-entries).

## A nearly full disk

At first only the primary's own disk counted. So one low disk stopped all new orders, while two low backups stopped nothing until both
died, and then cancels stopped too.

| option | verdict |
| --- | --- |
| Reject while any disk is low | No replica ever dies of it, but one sick site stops the venue. |
| Hand over whenever a peer has more room | Disks fill at one pace, so the shard would circle, and the last two would still die. |
| Let a low backup stop writing | It is no copy either way, and needs a new state and a catch-up that it has no room for. |
| Reject unless two answering replicas have room | Chosen. The shard spends only a replica that it can lose. |

The low replica goes on writing and may die, which is a lost site. A low primary hands over first, so that its death costs no takeover. It
does so only when both peers have had room for 480 ms, which is nearly two of their measurements. Nothing hands a shard back to a low disk,
and a disk stops being low only at a quarter above the limit.

The first version had the successor reject until West's first answer came, and `DISK_FULL` makes a client wait a second. A new primary now
gives its peers 360 ms.

## Sparing West

While North and South make entries final, West's copy is not waited for. So it gets its batches at most every 0.4 ms and syncs every
[20 ms](disk-writes.md), which means fewer, larger writes. The primary ends this as soon as the near backup is 48 ms late or has synced less than West, well before a
takeover's timeout. Only real syncs are ever reported, so safety is untouched.

## Who is fit to succeed

At 400,000/s a handover to West was refused as "behind": the limit was 256 KB, and a busy shard has more than that on its way there and back.
At a low rate, the same limit accepted a West whose every sync took 600 ms.

| option | verdict |
| --- | --- |
| More bytes | Right at one rate only. |
| **How long the backup takes to sync and match what was final at some moment** | Chosen, with a limit of two timeouts. West needs a round trip, a relaxed sync and a heartbeat: about 100 ms. |

One that was late counts again when it is level, or has been on time for as long as the limit. Otherwise a shard would go home to a replica that is still catching up.

## What we got wrong

| found by | the mistake | now |
| --- | --- | --- |
| the test bed | We assumed that a named successor would win. In a handover to West, the third site saw the primary stand down and won before West's request arrived. | The others wait 480 ms for a named successor. |
| the test bed | We expected each shard to start at home. On a cold start North won three or four of four. | The shard moves home later, and `up` does it at once. |
| the 300 ms scenario | A new primary shipped what each peer had asked for. A West that was a little behind had asked for final batches only, so the start record waited one more round trip: 330 ms in place of 265, in simulated time. | A primary ships its journal unasked. |
| two mutants | A sender trusted the offset that a peer named. One with another history named a place inside a batch, and the healthy sender crashed. | The batch there is checked first. |
| reading, then the fuzzer | A status with an unknown code was stored, and stopped the replica a turn later. | The link is dropped on arrival. |
| reading, then a test | A restart read a promise from the page cache and called it durable, so a power cut could take it back. | The state file is synced when it is opened. |

No seed has found a lost or replaced entry. Two rules, the fresh nonce and the strictly higher promise, can be removed without any test
noticing, because all that a peer said is forgotten with its link. They stay; [simulator](simulator.md#mutants) says why.

One more was found by reading, and then shown in a scenario. A history can be ahead of its own journal, and matching skips the blocks that it
already has. After an override that lost those entries, the replica would have served the old events in place of the new ones. Cutting the
history back at every start would cure it, but can force a rebuild of the whole ID index. So each block that is made or copied again is
[compared with the stored one](bugs/wrong-history-spreads.md), and a replica that differs stops. The operator must then resume once more.
