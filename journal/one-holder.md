# One number holds a session

## The problem

A session's old connection may still have bytes in the network when its next one acts, and two programs may both claim it. Five mechanisms decided which came first:
[fences](fences.md) by timing, [generations](generations.md) ranked by any shard, programs' ages, their own clocks at one gateway, and dates for cancel-on-disconnect.
Each was added for a case that the others got wrong, and each could overrule another. Four bugs stayed open, because no comparison of two machines' clocks can be exact:
[connections used at once](bugs/connections-used-at-once.md), [close start](bugs/earlier-program-wins-close-start.md), [clock set while unheard](bugs/clock-set-while-unheard.md) and [late fence](bugs/late-fence-sheds-reduce.md).

Reading found three more faults. Three maps on the primary grew with every session that had acted in its epoch. A rank that a full disk dropped was offered all the same. Every new order read and wrote a hash map to date a guard.

## The rule

Shard 0 journals a rank for each new program. A generation is that rank and a count of connections. A shard journals it with the connection's first request after the offer, and then takes only cancels from lower ones.
`engine/sequencer/Holders` is the judge, and `gateway/core/session/Tenure` is one connection's way to its number. A plain order costs one comparison with its session's row.

A request for cancel-on-disconnect counts if its generation is higher than the holder's, or equal and names any disconnect since. The gateway owes it until the primary says that it is final, so no timer decides that it has arrived.
One without a generation, whose connection has left, counts only if the holder and the last disconnect are still those that its gateway had read.

## Options

A model searched every state of three connections on two shards. `HolderStoriesTest` makes its checks on the real code, with cuts, takeovers and clock steps.

| option | result |
| --- | --- |
| Any shard may rank, as before, without the ages. | The model finds an earlier program that wins. |
| A rank counts from the logon. | A logon that is read late stops its own client's next connection. So what precedes the answer is a sharer's. |
| A guard request need not name the disconnect. | A late copy arms a guard that has run out. |
| Read the rank back from the session's record. | Two programs in one batch get the same, and a dropped write doesn't show. The primary now assigns each. Not built. |
| Count disconnects, and not name their positions. | A new primary reads the journal's tail while its matcher runs ahead, and would count some twice. Not built. |
| Give a late rank to a connection that can't echo it. | It could outrank that client's next connection. Such a connection is closed instead. |
| End every lower connection, even one that only listens. | Built first. It closed the watchers in the simulator's stories, as it would have a firm's. One that the gateway has numbered now stays until it acts. |
| Hold a logon for a second whenever shard 0 is away. | Built first. A logon then took 1,064 ms, twice the shortest grace period. It now waits past 200 ms only if a primary may come soon. |

## What it costs

A logon without a generation of its own waits one trip to shard 0's primary, and one entry there. While shard 0 is halted, new programs and FIX logons place no orders.
A gateway that is cut off from that primary alone asks through a backup. A connection's first request on a shard takes one more entry.

## FIX's marks

Marks had a sixth judge: each had its logon's time, which ordered the writers, and was compared with its entry's stamp to tell whether a receipt came after a takeover.
Now a mark has its logon's rank (`fix/resume/Turn`) and a count of its writer's marks. A drop copy takes a rank only for that. Each write names its generation, and the primary leaves out a passed one's. A withdrawal names none, since it confirms less.

A logon still writes the mark before its answer, and from then on the old connection confirms nothing. But only a higher generation logs that one out, so a Logon that was given up costs repeats, and no connection.
A shard that missed a logon goes back to where the old connection began, unless the mark lies before the position that the new gateway had read there when it answered.

| option | result |
| --- | --- |
| Trust every mark that the shard took before it had the new generation. | The old connection confirms what the new one is owed, for as long as the new gateway can't reach that shard. Kept as a mutant. |
| Doubt every shard that answers late. | A slow takeover would replay each session's day. The read position spares that. Kept as a mutant. |
| Let the holder take its mark back from a silent logon. | That logon may be a real successor that broke off, and would lose reports. Not built. |
| Store the read positions, for the logon after next. | A mark has no room for one for each shard. So a shard that is away for a whole connection replays the one before. |
| Take ReplayAll without a rank. | Two that reach no shard in common can't be ordered, so a shard could miss one. It is refused. |

A logon's marks now wait for its rank, which is one more commit on shard 0 before the answer. That is not measured. `FixMarksTest` and `HolderStoriesTest` have the stories.

## Lost ranks

A resume may lose ranks that another shard has seen act. If that shard was away at the next logon, it later stopped the new program.
Now a rank is the journaled count plus 2^18 for each of shard 0's eras. The era as the rank's upper bits was the first idea, but a session with more logons than the lower bits hold would get no lift.

## What is left

- A rank passes an absent shard's holder only if shard 0 has given that one, or 0.4.0 has: level 8's ranks start at 2^18. A higher generation that a client made up stops one new program, with SUPERSEDED, and none of its orders there is sequenced.
  The next logon passes it (`RankedProgramsTest`). No rule can do better, since nothing dates a made-up number, and its client may really be the later one. To refuse such numbers, every move would need shard 0.
- A dead gateway's [owed guard](bugs/option-at-logon-never-armed.md) is lost. Heartbeats and a FIX News now show it as unconfirmed.
