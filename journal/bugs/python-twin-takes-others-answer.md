# Of two calls with one ID, the later took the earlier's answer

**Found by** the model tester of the clients and connectors. The fix for [python-twin-calls-both-repeat](python-twin-calls-both-repeat.md) caused the first half.

**How it showed.** With no fault, a Python call with a used ID ended as `Unanswered` if an off-tick call with that ID followed within 2 ms: about 45 of 160. And two calls with a new ID were both told that they were no repeat.
The Java client had the first half, with a scripted gateway.

**Cause.** A repeat names no request, and went to the latest attempt even if that was settled or had another answer coming. A first ack went unchanged to every attempt.

**Fix.** A repeat goes to the latest attempt that is still in flight. If that attempt then gets another answer, the repeat was an earlier one's: Python hands it on, and Java, which keeps no acks, sends the earlier one again.
A first ack is a repeat to all calls but one.

**Cost.** In Java, one more round trip in that case, or an unknown outcome if it may not resend. The later call may still get the ID's first outcome where it alone would have been invalid.

**Test.** `test_resends.py`, `test_a_repeat_reaches_its_call_though_a_later_one_with_its_id_is_refused` and `test_only_one_call_is_the_first_with_its_id`, and `SubmissionTest.oneWhoseRepeatALaterOneTookAsksAgain`.
