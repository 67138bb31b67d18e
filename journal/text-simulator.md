# FIX, HTTP and WebSocket in the simulator

**The problem.** In 0.2.0 the [simulator](simulator.md) ran only the binary port. The text adapters were written on the real loop and its Netty channels, so names, marks and replays had only examples and slow runs
from outside. That is where most [bugs that a fix caused](bugs/README.md) were. [docs/simulator.md](../docs/simulator.md#text-clients) says what runs now.

## Where to cut

| option | why not, or why |
| --- | --- |
| Call the session classes, below their sockets. | It leaves out pipelining, held input and closes, and breaks with each redesign. Not built. |
| Rewrite the adapters on `Link`. | HTTP and WebSocket need Netty's codecs, so it would be a second pipeline beside the real one. Not built. |
| Netty's `EmbeddedChannel`. | It is no `SocketChannel`, so it has no half-close, and it has a loop of its own for each channel. Only the clients' codecs use it. |
| **A `SocketChannel` on a fake link.** | Chosen. The adapters name `ChannelLoop` in place of `NettyLoop`, and the input clock and read gate are the real ones. |

Netty's timers run on a `ManualIoEventLoop` with the fake clock. Its buffers are plain garbage, since a killed process releases nothing. Netty swallows a handler's exception, so one that production would survive
is thrown at the end of the turn. The only unseeded randomness was a status report's ExecID. The clients speak only bytes, and so needed no change when names, sessions and the directory were rebuilt under them.

## A run of their own

More clients in the old runs would have changed what every old seed does, and the checker there wants a record of every attempt. So a seed has a second run.
It costs about 0.5 s of CPU over a thousand seeds, and 1 s over 300, where the compiler takes more. The profile was flat, and nothing was tuned. The build runs 300.

## The truth

`TrueHistory` takes actions, outcomes and trades from the events, and adds up each order itself. It uses no trail and no report number, which are among the things under test.

What an amendment *meant* is not always one order, since the clients race for IDs on purpose. `ChainAudit` therefore has a set of orders that it may have meant, and one that it must reach only where nothing raced.

## On the logic of 0.2.0

Of 400 seeds:

| broken promise | seeds | the bug, in the seeds that were read |
| --- | ---: | --- |
| `NO_EARLY_START` | 92 | "From now" began where a lagging or cut-off gateway was, and gave [cursors from before the logon](bugs/shared-start-gives-early-cursor.md). |
| `WHOLE_REPLAY` | 64 | An interrupted ReplayAll lost its rest. |
| `EXACT_REPEATS` | 37 | [A used ID was no repeat](bugs/just-acked-id-is-no-repeat.md). |
| `NOTHING_PASSES_A_REPLAY` | 10 | [A new order passed a replay](bugs/new-order-passes-fix-replay.md), and [so did another session's](bugs/others-repeat-passes-fix-reports.md). |
| `NO_OTHER_ORDER` | 8 | [An ID that was reused elsewhere](bugs/id-reused-elsewhere-redirects-request.md). Also a cancel that reused a waiting replace's ID, and overtook it. |
| `ONE_ANSWER_IN_TIME` | 2 | Three pipelined WebSocket requests with one ID got two answers. |

With a reader on the Java library added, 1 seed of 600 lost reports to a gateway's fast clock. Later seeds found [late HTTP answers](bugs/http-waits-were-not-counted.md) and
[a good key called none](bugs/unknown-key-ends-pipeline.md). In the first version of the primary's name resolution they found two ways to a wrong order, and false `invalid`s under clock skew in 3% of seeds.

## Wrong guesses

- **That random choices would make long chains.** A model tester on real processes found two wrong orders that 1,000 seeds had missed. The traffic seldom pipelined several failed links, and the audit excused any reuse
  before an amendment's answer, and any invalid link over HTTP. With runs of pipelined links and both excuses gone, 33 and 7 of 400 seeds showed them. [Some of the first kind](bugs/rival-takes-id-in-flight.md) took a second fix.
- **That every chain without reuse must be followed.** A link that reaches the venue through another gateway, after the request that named it, can't be told from a reuse. That audit failed 156 of 400 seeds, most of them wrongly.
- **That a trade's two sides come in one order.** A drop copy may get the maker's first. The manual orders them only within a session.

## The promises

| promise | means |
| --- | --- |
| `ONE_ANSWER_IN_TIME` | Each request gets one answer, and within 2 s unless its gateway stopped or its own way there could be cut. |
| `TRUE_REJECTS` | Nothing is sequenced that was rejected, called invalid, or only resent under its old FIX number. |
| `EXACT_REPEATS` | The attempt that was sequenced is never called a repeat, and every other is. |
| `NO_OTHER_ORDER` | An amendment reaches the order that its sender named, or none, even if IDs are reused. A cancel reserves no other order's ID. |
| `CHAINS_ARE_FOLLOWED` | It does reach its order by an accepted ID, or by its own connection's unanswered or failed ones if none was used twice. |
| `TRUE_REPORTS`, `TRUE_FIX_REPORTS` | Each report is the session's, and has the right number, IDs, status, quantities and prices. A status is true at a fresh position. |
| `SAME_REPORTS` | Every copy of a report has the same fields: live, repeated, in a drop copy or a page, and in the replay at another gateway that ends the run. |
| `REPORTS_IN_ORDER` | They come in order, and once, or again with PossResend. |
| `NOTHING_PASSES_A_REPLAY` | A FIX client that drops the ExecIDs it has had sees each instrument in order. |
| `NO_REPORT_LOST`, `WHOLE_REPLAY` | None is missing, however often a replay is interrupted. |
| `NO_EARLY_START`, `NO_LATE_START` | "From now" has nothing that anyone had heard of before the logon, and all that was sent after its answer. |
