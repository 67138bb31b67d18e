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
