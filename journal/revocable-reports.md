# A FIX withdrawal that is lost with its connection

**Problem.** A FIX engine confirms reports by answering a TestRequest. Its application may reject one afterwards, or the engine may ask for one again. If that message dies with the gateway or on the wire, and the
next logon resets the numbers or gap-fills it, nothing shows that it was ever sent, and the fill never comes again ([the bug](bugs/fix-resend-request-loses-fills.md)). `ReceiptsTest` showed it as an expected failure.

| option | why not, or why |
| --- | --- |
| Mark each close, and replay all of a connection whose gateway died. | It misses a connection that breaks while its gateway lives, which loses the same message. So the mark would have to be the client's Logout. |
| Replay all of a connection that had no Logout. | It is exact, but has no bound. A session places no orders during a replay, so a site's loss would keep every FIX client of that site out for as long as its whole day takes to read. An engine that resumes gap-fills its lost Heartbeats, so this can't be kept to those that reset. |
| The same with a bound, for resets only. | It needs a second position in the mark, which 0.5.0's gateways can't parse, and leaves the gap fill. |
| **A mark leaves out the latest reports, until a later receipt or the client's Logout.** | It covers the dead gateway, the broken wire, the reset and the gap fill alike. The marks keep their form, so it needs no feature level. |

**The rule.** A report is *revocable* until 5 s after its receipt, or until 1,024 more of its shard have followed it (`RevocableReports`). Only a receipt that is asked for after that moves the mark past it.
TCP keeps the order, so that receipt proves that every withdrawal which the client sent in that time has been read. A Logout that comes in its turn proves the same for all. Both times are of the gateway's own monotonic clock.

**Cost.** After a broken connection, up to 1,152 more reports a shard come twice, from at most 11 s. A session that falls quiet is asked for one more receipt, and writes one more mark. One that trades writes none more.
Each report costs a comparison and three stores. None of this has been timed. At the peak, [the longer replay keeps new orders out for seconds](bugs/fix-replay-keeps-orders-out.md).

**What is left.** A withdrawal that comes later than those bounds counts if a gateway journals it, or if the engine sends it again when it resumes. It is lost if the connection breaks just then and the engine also discards it.
Only the unbounded replay ends that, since such a message may name any report of the connection.

**Tests.** A test that confirms a report and breaks its connection soon after now gets that report whatever else is wrong. A tester found two such, and they now wait out the period or log out.

**A wrong guess.** The bug's page blamed the gateway's death. The gateway only stood for "the message never arrived".
