# A record for each session

## The problem

A shard knew only each session's last report number. Gateways made up the rest, and 21 recorded bugs came of that.

- A FIX mark was a cancel of nothing, whose ID counted the marks. A logon found the last by about six rounds of 16 lookups on each shard. Every mark took a sequence number of an instrument, and a place in the ID index for good.
- A name, or a claim of a number, was another such cancel.
- "From now" was the gateway's last position however stale, or else its time of day.
- A session with nothing to replay read all the history since its cursor to find that out.

## The record

The matched state has, for each session, its last report's number and position, and *slots*: short texts that no engine reads. There are three, for the
owner of the number, the FIX mark and the drop copy's mark. A connection's generation can be a fourth. A value carries a version, and only a slot's next is taken. So a claim is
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

A logon without a cursor is answered once each shard has given a fresh position. If one gives none, the gateway must later find where it stood.

| option | verdict |
| --- | --- |
| Refuse the logon | One lost shard would keep new sessions from all the others. |
| The first fresh position after the heal | It loses the fills between the logon and the heal. |
| The gateway's time of day, against the history's stamps | [A fast clock loses fills](bugs/fast-clock-loses-fills.md). |
| Each replica remembers its position at each moment of its monotonic clock | Taken, for eight minutes, in 2 MB. A link knows a lower bound of that clock, so every error is towards early. Of any two replicas one was in touch, so the highest word counts. |

If no replica remembers the moment, the stamps are still searched, now by the clock of the site that made each. A first version did so unless *two* remembered. The simulator
then lost a report in 1 of 150 seeds, when an engine's clock was set twice before the search. One word is now enough.

A library that logs on again before it has heard a shard names its first logon's moment. An age in the `Logon` was the first idea, but the message's own delay would make the moment late.
So it waits for `LogonAccepted`, which has the new gateway's clock, and sends `StartFrom`.

[The start can still be early](bugs/from-now-trails.md) by what a gateway or a replica trails.
