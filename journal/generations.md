# Generations and leases

## The problem

The [fence](fences.md) tells a connection that was left from one in use by timing, and provably can't be exact. It and cancel-on-disconnect also cost work for each session. With 10,000 sessions, by arithmetic:

| work on each primary's sequencer | before | now |
| --- | --- | --- |
| presence | 125,000 records a second | 25 messages a second for each gateway core |
| looks at guards | 400,000 a second | only sessions that are away |
| fences after a takeover | 10,000 for each link | 10,000 in all, and 10,000 arrivals |
| sweeps if all leave | 10,000, of which 896 at a time | 334 |

## Generations

A client numbers its connections. The primary journals the number ahead of a connection's first action on a shard, and refuses lower ones, cancels aside. It is a slot of the
[session's record](session-records.md), so checkpoints and hashes needed nothing new. Each attempt carries it, at 8 bytes and one lookup.

These options were reasoned about, and only the chosen ones built.

| question | option | verdict |
| --- | --- | --- |
| When is it raised? | At the logon | No. A logon that is read late would end its successor, and so would a program that only watches. |
| | At the first action | Taken. |
| How does it travel? | With the session's arrival | No. An old connection's attempt can leave a gateway behind the next one's arrival. |
| | In `Logon` | Over the WebSocket. The Java client logs on at several gateways at once, so it sends a message to the winner. |
| What do the libraries send? | Their clock | No. The older of two programs [would win by moving](bugs/older-client-wins-by-moving.md). |
| | Their start, plus one for each connection | Built first. A refused library had to guess whether the higher number was a later program's or a fast clock's, and [guessed wrong](bugs/older-client-wins-on-unused-shard.md). FIX took the gateway's clock, and [lost to a client's](bugs/left-connection-rearms-behind-fix.md). |
| | A rank from the venue, plus one for each connection | Taken. |

## Ranks

A generation's upper half is its program's rank. Each shard counts a session's ranks in its record. A library's first logon, and every FIX logon, has each shard journal the next, and takes the highest.
A primary also journals any higher rank that a connection arrives with. That brings up a shard that was away, and covers clients that choose their own numbers.
So two programs are in order if any one shard heard of both, and no clock is read. A library that only moves journals no rank.

| question | option | verdict |
| --- | --- | --- |
| Who counts? | Shard 0 | No. No program could start while it is away. |
| | Each shard for itself, as FIX did | No. A shard that was away for two logons orders them as it hears of them. |
| | All that answer within the logon's 200 ms | Taken. |
| How? | Read, then write the next | Two trips, and a client's logons at several gateways collide. |
| | An entry that always adds one | Taken. Two at once may read back the same count, so 10 random bits follow it. |
| Who puts it in force? | The gateway | Only for FIX, before the Logon's answer. Later, a connection that was left would outrank its successor. |
| | The client, by sending it back | Taken. An abandoned logon's rank is never used. |

A refused library stops. It asks for a new rank only if some shard had no part in its own, it has not acted on the shard that refuses it, and the other program is neither connected there nor known to be the later.
Only then can the other be an earlier one that has ended.

A program with saved cursors now waits one round trip for its first logon's answer, as one without them did. If no shard answers, it acts without a generation until one does.
An operator's cut can lose a rank. Exactly one program then goes on.

The fence stays for released clients, and for libraries that are told to share their session. A connection with a generation still raises it, and obeys one that a connection without has raised.
`LogonOrder` and the libraries' stray logons stay too: they decide who has a session at one gateway, by their ranks once both have one.

## Ages

A program that starts behind a cut is [ranked after its successor](bugs/logon-that-reached-no-shard.md). So a library sends its age with each generation. The gateway knows between which two moments that was written, which bounds the start on its own clock.
The primary widens the bounds by the link's round trip, and by 0.1% for drift. A client that gives no age started no later than its generation came, or at its logon if that asked for an offer, as FIX does.

The numbers decide, unless the bounds prove them the wrong way round:

| the later program, with the lower number | then |
| --- | --- |
| is connected, or was the last to act | The earlier one is refused. |
| comes back after the earlier has acted | It is told so, and asks for a new offer. FIX must log on again. |
| meets the earlier at one gateway | It keeps or takes the session. |

| option | verdict |
| --- | --- |
| [Rank 0 for a late offer](bugs/late-offer-ousts-later.md) | Built first. It needed 1 s of slack to tell a program's own tries from a rival's, and missed invented numbers. |
| The start as the rank | No. Shards' clocks differ, and an invented number still wins. |
| One estimate of the start | No. A logon that a paused gateway reads late would overrule ranks that are right. We also thought that no program could then be later than itself, [wrongly](bugs/program-is-its-own-rival.md). |
| Bounds in the primary's memory | Taken. Gateways name their sessions to a new primary anyway. |
| Journal the start with the generation | [Added](bugs/replaced-program-outlives-successor.md) for programs that have ended, once primaries had an agreed clock. |
| Journal the highest rank that was found not to be earlier | [Added](bugs/corrected-clock-stops-later-program.md), since that clock may be set between two primaries. It shares the start's 64 bits, so a session's row still fits a cache line. |

A suspended machine's monotonic clock stands still, so its program would seem young. A library whose wall clock has gained 1 s on that clock gives no age.

## Presence

A gateway core tells each primary of arrivals and departures, and all of its sessions on a new link or in a new epoch. An empty message renews its lease. A lease that is silent for 300 ms lapses, which starts its sessions' timers.
It keeps its members, so a gateway that was only paused need not name them again, which would cost it a round trip of the grace.

A departure [has its own time](bugs/woken-gateway-restarts-grace.md), and a request for a guard [outlives its connection](bugs/option-at-logon-never-armed.md). The primary [ends each member](bugs/replaced-program-trades-on.md) that a higher generation has passed.

Naming everybody all the time had healed every lost guard by itself. Now the primary says when the journal lacks a guard that a member wants, and the gateway asks again.
Of two connections that want different periods, the later one's stays. They used to replace each other's, 20 to 50 times a second.
A client's silence is looked at only when it could first be too long, so about once a second.

## Dates of guards

A session's guard is decided by a request, by a connection's order, or by running out. The primary keeps the time of the last of these (`GuardDates`). A presence says when its connection asked, and when that was last heard from.

| the connection that asked | its period counts if |
| --- | --- |
| has closed or fallen silent | It asked after the last decision, and no higher generation has acted. |
| is open, and the guard is off | It passes the fence. |
| is open, and another period is in force | It has also been heard from since that decision. |

The link's round trips convert a gateway's times, so two decisions within half the difference of its two directions can change places. Across a takeover, the two primaries' agreed clocks add their difference.

For the next primary, the matcher keeps the date in the session's record. It takes the stamp of each disconnect and new order, so only a request needs an entry. The journal doesn't say which orders came over HTTP,
so after a takeover those too outdate a late request, and the orders stay. Journaling a date with each connection's first order would spare that, but cancel the later orders of a connection that was open all along.

## Fences only where they matter

Since the primary knows who has a session, it tells only them. An arrival has its logon's time, and is told the last fence if that may be later. A closed session stays a member for 2 s, for its mass cancels.
Telling nobody, and refusing by dates alone, would be cheaper still. But a standby connection's first order would then always be rejected, where it now waits.

A new primary used to vouch only for the time since it opened. A session that had moved during the takeover then saw its own last actions come down the stream, took them for a rival's, and waited 100 ms for proof of life.
Whatever survives of earlier epochs was in the new primary's journal when that last grew, so it now vouches from then.

## Sweeps

One entry disconnects up to 30 sessions, which fit in the room of an action, and one sweep notes the instruments for them all. The primary still schedules each session by itself, or a small one
[would wait](bugs/disconnect-late-on-large-books.md) for a large one's cancels.

## What was measured

No change here was timed alone, and no run had a quiet machine.

An outside client of version 3 ran 10,000 sessions with 2 s of grace at 400,000 actions/s, and North was killed. The machine's load average was near 100, and the venue was already rejecting most orders before the kill.
Every session was logged on again within 1.5 s, no order was cancelled, and no answer was wrong. The run says nothing of speed.

`demo --rate 400000 --seconds 10` ran alternately on 90f13338 and 3847ac11. The second has this work and the uplink, but still one thread for a gateway's binary sessions.

| commit | rejected in the takeover's 2 s | longest gap in acks, ms | waits for the host's cores, s |
| --- | --- | --- | --- |
| 90f13338 | 32.8%, 3.5%, 3.9% | 231, 196, 208 | 568, 53, 186 |
| 3847ac11 | 8.9%, 11.2%, 15.3% | 203, 219, 170 | 210, 389, 136 |

Those rejects had already risen before this work, and the guess was the fence's wait of 100 ms. Removing it didn't bring them back down, and the takeover itself is no longer.
In the last run one of South's gateways logged turns of 33 to 62 ms half a second after it. That points at the cost of an action on the two threads that then carry everything. It was not profiled.
