# The Java client said "not sequenced" of an order that had traded

**Found by** a model tester.

**How it showed.** A client that was catching up sent an order, and its connection broke before the answer. The call ended `REJECTED`, and the order was open.

**Cause.** The gateway answered that reader with a copy, which waited behind a long repeat. The order's own report overtook the copy, marked `Earlier`. The client ignored such an ack unless the call was in doubt, but its cursor passed it.
After the move the barrier found no ack, and so called the order lost. An unknown in place of the copy left the same state.

**Fix.** A report with a call's ID and tag always answers it, however it is marked. `OwnAcks` then says whose it is, as for any other. The Python client already took every ack of an ID.

**The same kind.** A mass cancel or risk change in doubt whose resend was invalid ended as `INVALID`, which also says "not sequenced". It now stays `UNKNOWN`, as an order does, and in Python a risk change raises `Unanswered`.

**Cost.** None.

**Test.** `VerdictsTest`, and `test_risk.py`.
