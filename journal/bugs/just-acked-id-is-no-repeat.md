# Partly open: an ID that another connection has just used can get a receipt that is no repeat

**Found by** the model tester of the gateway's fixes. It is what remains of [replayed-report-is-no-repeat](replayed-report-is-no-repeat.md).

**How it shows.** A program in West resubmits an ID that another of its session has just had acked in North. Its receipt is right, and makes no second order, but has `repeat` false.

**Cause.** The streamed report answered the call, and an event doesn't say whose attempt it came from. Only the primary knows, and it speaks only to say no.

**Fix.** `Earlier` marks every report that is not an attempt's whole answer, and both libraries then wait for the gateway's own answer, unless the call is in doubt. So does the HTTP adapter.
That also covers a report that crosses the attempt on the client's link.

The primary tells each gateway which of its attempts it has appended, in one `Appended` message a turn. That leaves before the batch is synced, so it nearly always precedes the stream, and the report is then the answer.
If the stream comes first, the report is marked, and `Acks` keeps a copy. It goes as the original on `Appended`, and as a repeat on the primary's repeat or reject.

A first fix sent the primary a lookup whenever the stream showed a resubmission's ID. That cost a second trip, so it could not cover first attempts, HTTP or WebSocket. It is gone.

**Still open.** If the gateway loses its link to the primary before that word has come, it takes the attempt for the original. Nothing that survives a primary says whose attempt it appended,
so a fix must journal a mark of the attempt with every action and carry it in every event. That changes the stored format and both hot paths, and was judged to risk more than this flag is worth.
Calling it a repeat, or answering `Unknown`, would instead be wrong for the many new IDs that are in flight at a site's loss.

Two others were weighed, and not built. A lookup ahead of each attempt doubles the work of a storm of resubmissions. Taking a report that comes sooner than a round trip for another's would call new IDs repeats whenever a link gets faster.

**Cost.** A new message in the shard protocol, with 8 bytes for each action. An ack that beats the word waits for it and is sent twice; if the word is lost with a silent primary, it waits one and a half takeover timeouts.
On a cluster that was starved of cores, at 30,000 actions a second, that befell up to 2.5% of a gateway's acks in South, 0.4% in West and 0.4% in North. Speed was not measured.

**Test.** `EarlierReportTest`, `ReplayedReceiptTest`, `SessionOrderTest` and `test_resends.py`. `EarlierReportTest.aUsedIdIsARepeatThoughThePrimarysWordIsLost` is expected to fail.
On real processes, 60 IDs that were posted in West just after their ack in North were all repeats, and 60 new ones were not.
`GatewayBenchmark` never gave credit back, and so acked attempts that had not been sent. It now gives it back.
