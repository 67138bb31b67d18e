# A record for each session

The dating of starts by clocks, below, has since been [replaced](clocks.md).

## The problem

A shard knew only each session's last report number. Gateways made up the rest, and 21 recorded bugs came of that.

- A FIX mark was a cancel of nothing, whose ID counted the marks. A logon found the last by about six rounds of 16 lookups on each shard. Every mark took a sequence number of an instrument, and a place in the ID index for good.
- A name, or a claim of a number, was another such cancel.
- "From now" was the gateway's last position however stale, or else its time of day.
- A session with nothing to replay read all the history since its cursor to find that out.

## The record

The matched state has, for each session, its last report's number and position, and *slots*: short texts that no engine reads. There are three, for the
owner of the number, the FIX mark and the drop copy's mark. A connection's [generation](generations.md) is a fourth, whose versions may skip. A value carries a version, and only a slot's next is taken. So a claim is
version 1, and a logon's write shows that it had read the last mark.

One control sets about ten values, since the smallest batch has 512 bytes. Its event is empty, because every gateway is sent every control. The state's hash covers the values instead.
A gateway has one read and one write under way for each shard, of up to 2,048 sessions. In `SessionRecordsTest`, 500 logons with old cursors cost one message and no page of history.
Nothing here has been timed. The matcher now makes one probe and three stores for a report, where it made two probes.

A checkpoint before format 6 has no positions, so its own stands in. That is only a bound, and replicas may differ in it, so no hash covers it.

| option | verdict |
| --- | --- |
| Have the matcher turn old notes into values as it replays | No. An upgrade starts from a checkpoint, which lacks them. |
| Search for old notes whenever a slot is empty | Every new session would pay for ever. |
| Search only if the firm's session 0 has a report number | Taken. Notes were its only actions. |
| Keep owners on shard 0 alone | A session couldn't come back to any shard while that one was away. Shard 0 decides, and the others get copies, which are read only while it is out of reach. |

## From now

A logon without a cursor, or a subscription with neither cursor nor snapshot, is answered once each shard has given a fresh position. If one gives none, the gateway must later find where it stood.

| option | verdict |
| --- | --- |
| Refuse the logon | One lost shard would keep new sessions from all the others. |
| The first fresh position after the heal | It loses the fills between the logon and the heal. |
| The gateway's time of day, against the history's stamps | [A fast clock loses fills](bugs/fast-clock-loses-fills.md). |
| Each replica remembers its position at each moment of its monotonic clock, and the time of day counts if none does | The first version. A replica that was behind answered too early, a restart forgot all, and the fallback lost fills. |
| Journal the logon | A gateway that can't reach the shard can't journal anything there. |
| Save only a position that is proven not to be late | At a cut-off gateway that is the start of the cut, and at a new one it is 0. |
| **Make an epoch's stamps a monotonic clock** | Taken. |

Within an epoch, a primary's stamps never advance slower than time does. Whoever saw a final batch with stamp *s* at time *t* therefore knows that all of that epoch up to *s* + (*T* - *t*) was sequenced before *T*,
even if it has heard nothing since. Each replica and each gateway keeps such sightings, one for every four busy seconds, and the highest proof counts. Every error is towards early, and the logon's 200 ms are the margin.

A machine's processes share its monotonic clock, so a replica keeps its sightings in a file, with the boot's ID. After a reboot it takes the time that the machine was off for none.
Stamps that have run ahead of a clock that was set back would stay wrong, so that primary hands over.

A library that logs on again before it has heard a shard gives back the `firstLogon` of its first answer: the moment on that gateway's clock, and each shard's position and stamp. Replicas know every gateway's clock from its pings.
The moment alone was the first idea. It started 8 of 340 seeds at position 0, when all who knew that clock had restarted. A library that is still running also gives the moment on the new gateway's clock.
That can't be an age in the `Logon`, whose own delay would make it late, so it follows `LogonAccepted` as `StartFrom`.

Holding the requests behind a logon would have been simpler than holding their answers, but a cancel must not wait. A connection's own action proves a start too: the position before it.

Two more early starts showed, in about 1 seed of 100. The only witness had restarted before the question, or had yet to be heard after a heal.
So every status now has the replica's proven stamp, and a gateway waits 500 ms for all three answers before it settles for two.

A batch of a new epoch is dated by its arrival, once it turns out final, since [word of that may come only after an outage](bugs/brief-epoch-starts-reports-early.md).

One case has no exact answer: nobody who saw the shard's latest epoch has kept a monotonic clock since the logon. Only a time of day is left then, and it may lose fills. So the start is the latest that is proven.
The simulator makes every restart a reboot, so about 1 seed of 300 meets this. It is [an open bug](bugs/reports-start-early-after-reboots.md).
