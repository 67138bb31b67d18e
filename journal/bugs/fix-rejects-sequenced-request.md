# A FIX request that had been sequenced was rejected

**Found by** `halyard check`, which called 1,027 acks contradicted in one overload through FIX at 200,000 a second. The record was not kept, and late answers under the same promise hid the message.

**How it showed.** The client got "this attempt was not sequenced", and then the request's ExecutionReport.

**Cause.** The venue's. An ack must not pass a session's older reports, so for a session that is behind it is left to the replay. A request that was still unanswered once the replay had passed its ack was submitted again, to fetch a repeat.
That was meant for a second request with the same ID. But a report that was only held back, behind a refusal that waited for its order's state, counted as passed too.
So all the requests behind one refusal were submitted again at once. A full gateway rejected some, and the port passed that on. Those that got through had their report twice.

It needs a reader that is far behind, a cancel of an order that the gateway doesn't know, and a full gateway. Six more runs of 0.4.0 with that load had none, three of them with freezes.
So we have shown this cause only in the simulator. It fits a burst of contradictions in a run whose generator was seconds late with its reading.

**Wrong guesses.** The load's table of MsgSeqNums, the checker's joining of attempts, and attempts that an epoch's start calls dead. Reading found nothing in any. Our first story held no report back, since a gateway's sessions share what they know of ended orders.

**Fix.** A request waits for its held report. One whose ID is known to be sequenced is never rejected: if its repeat can't be fetched, it is in doubt.
`check` now counts each kind of violation, and a scenario, demo, chaos run or benchmark that fails keeps its records.

**Test.** `FixSlowReaderTest`, and `PlantedViolationTest.aFalseRejectAmongLateAnswers`.
