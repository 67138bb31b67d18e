# Rolling upgrades

## The problem

Both releases so far stopped the venue. Hellos demanded equal versions, a start raised the folder's format, and a new primary's start record raised the feature level for its peers too.
Whatever lets two releases run together must be in the earlier of them.

## Versions

| option | verdict |
| --- | --- |
| A range in each hello, and both ends write the highest common version. | The design's. Each encoder would need to write old layouts, and SBE's don't. |
| Separate versions for two protocols, the folder and the level. | Hellos and statuses would each need a field for the level, and an operator four numbers. |
| **One number. Each end writes its own version, and reads by the header's lengths.** | Chosen. The range's lower end is the level in force, which the receiver checks. Every frame tells what its sender knows. |

The price is that a release which only adds a field takes a level too.

## Raising the level

A start record can't do it, because the first takeover by an upgraded site would end the way back. Nor should it happen by itself once all nodes are upgraded: a bad release often shows only then.
So an operator journals it. The primary refuses unless it hears both peers and all its gateways know the level. Only a new shard's first record starts higher.

A node that is stopped just then, or put back in the same moment, is caught later: its hello is refused, its state file has the later format, or its matcher meets the entry and stops.

## The witness and the venue file

A replica that loses its witness needs both peers, so the layout is now fixed by a test. Its spare bytes are cleared at each start. Otherwise a release that came back after a spell of the
earlier one would trust what it had left there.

Ignoring all unknown keys would let a misspelt one fall back on a default. So the file names those that may be ignored.

## The test

`tools/next-release` copies the checkout, raises the level, and lengthens both hellos and both statuses. It adds a message, and from the new level on, other block ends in the history and a checkpoint record.
A level that came into force too early on one replica would so raise a divergence alarm.

Each run had 13 steps, 2 shards and 40,000 actions a second with no warm-up. The machine was badly overloaded by other work, with load averages up to 100 on 32 cores.

| run | longest ack gap | `check`, of about 10 million actions |
| --- | ---: | --- |
| 1 | 2,572 ms; its step was not recorded | passed |
| 2 | 334 ms; 212 and 226 ms at the two power cuts, and 16 ms at the raise | passed |
| 3 | 7,486 ms while South was emptied, and at most 531 ms elsewhere | Promise 5 broke: 40,090 late answers, from just before that step. The others held. |

In the third, both shards kept a primary through the gap, and engines and gateways of both builds took 0.7 to 1.7 s over single turns. So starvation is the likely cause, but that is [not shown](bugs/acks-stop-in-rolling-upgrade.md).
All three runs ended with equal histories. A run before them stuck because the made-up release refused its own new message.

## One stop for level 8

Level 8 deletes fences, ages, lists of names and past stamps from the shard protocol. To roll onto it from 0.4.0, an engine would have had to keep all four for the old gateways, and a shard would have had to trade at level 7 by the very rules that were wrong.
The last rolling upgrade also showed what two levels cost: a trip on a shard at level 7 never reached one at level 6.

| option | verdict |
| --- | --- |
| Engines first, with a shim that ignores the old fields. | The design's. It keeps two shard protocols alive, and gives 0.4.0's gateways weaker answers than they promise. |
| Stop all nodes, start at the stored level, and raise it with `upgrade --finish`. | Every live rule would still need its level 7 twin, until the operator remembers the command. |
| **Stop all nodes, and begin every epoch at level 8.** | Chosen. Only the matcher knows earlier levels, for replay. The shards can't trade at two levels, since each is raised by the record that lets it trade. |

0.4.0 takes a hello of any later version, and would have linked to this release. So both hellos have new message IDs, which it refuses.

A folder's format rises at its first promise of an epoch, and not at the start. An engine that is started among peers of 0.4.0 makes no promise, and so can go back.

A shard that `resume` began again empty used to start at the lowest level, unless another shard knew better. Demanding `--level` would have ended that, but it asks an operator in a disaster for a number that has one possible value today.
It now starts at the level that its two engines know, as a new shard does. If both are on the next release in the middle of a rolling upgrade, that shard refuses the older nodes early. Nothing is answered wrongly.

Tests of old histories need a shard that matches as an earlier release did. `Replication.writeAtLevel` names that level in its start records. What the real releases wrote is replayed by `ReleasedMarketTest`, `ReleasedVenueTest` and `StoredFormatsTest`.
