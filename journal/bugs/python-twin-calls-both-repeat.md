# Two calls with one new ID were both called a repeat

**Found by** the model tester of the gateways' and clients' fixes.

**How it showed.** One Python client made two overlapping calls with a new ID. In about 1 pair of 80, both acks had `repeat` true. The Java client did the same with a scripted gateway.

**Cause.** The primary's repeat for the second attempt can pass the report of the first, and whichever ack came first answered both.

**Fix.** In both clients a repeat answers the latest attempt in flight, and any in doubt. Earlier ones wait for their own answers. We rejected marking the repeat as the original in the gateway: over HTTP both callers could then be told that they were first.

**Cost.** A repeat names no request. If the later attempt takes the earlier one's repeat and would itself have been rejected, the earlier ended as unknown, until [that was fixed](python-twin-takes-others-answer.md).

**Test.** `SubmissionTest.theFirstOfThemIsNoRepeatThoughTheOthersRepeatComesSooner`, and `test_of_two_calls_with_one_id_the_first_is_no_repeat_though_the_repeat_comes_sooner`.
