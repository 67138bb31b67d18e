# Partly open: an ID that another connection has just used can get a receipt that is no repeat

**Found by** the model tester of the gateway's fixes. It is what remains of [replayed-report-is-no-repeat](replayed-report-is-no-repeat.md).

**How it shows.** A program in West resubmits an ID that another of its session has just had acked in North. Its receipt is right, and makes no second order, but has `repeat` false.

**Cause.** The streamed report answered the call, and an event doesn't say whose attempt it came from. Only the primary knows, and it speaks only to say no.

**Fix, for the binary protocol's resubmissions.** `Earlier` now marks every report that is not an attempt's whole answer, and both libraries then wait for the gateway's own answer, unless the call is in doubt.
That also covers a report that crosses the attempt on the client's link. A resubmission is never left to the report. When the stream shows its ID, the gateway sends the primary a lookup (`Acks.awaitWord`).
If no repeat for the attempt has come before the lookup's answer, the attempt was the original.

**Still open.**

- An attempt that is not marked as a resubmission, which includes every first attempt of the Python client, and all over HTTP and WebSocket. Those are marked by default, so each new order would wait for a second trip.
- If the primary is lost meanwhile, has no room for the lookup, or holds the attempt behind another of its session, the gateway still takes the attempt for the original.

**Fix to try.** Let the primary tell the gateway of each attempt that it appends. That word leaves before the batch is synced, so it would seldom delay an ack, and would replace the lookup.
It needs a message in the shard protocol, and the HTTP adapter must pass over `onEarlierAck`. There was no time for that.

Two others were weighed, and not built. A lookup ahead of each attempt doubles the work of a storm of resubmissions. Taking a report that comes sooner than a round trip for another's would call new IDs repeats whenever a link gets faster.

**Cost.** A resubmitted ID that proves new is answered one round trip to the primary later, unless it was in doubt, and costs a lookup and a second ack. Each report costs one more look into the table of attempts. Speed was not measured.

**Test.** `EarlierReportTest`, `ReplayedReceiptTest` and `test_resends.py`. `EarlierReportTest.anAttemptThatIsNotMarkedAsAResubmissionGetsTheRepeatToo` is expected to fail.
`GatewayBenchmark` never gave credit back, and so acked attempts that had not been sent. It now gives it back.
