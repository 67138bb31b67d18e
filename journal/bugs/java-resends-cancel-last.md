# The Java library resent a cancel behind the orders that had followed it

**Found by** the model tester of [rounds of resends](java-resend-follows-later-one.md), which caused it.

**How it showed.** A program cancelled a bid and sent an offer, and its connection broke. The offer was sequenced first, and self-trade prevention ended it.

**Cause.** Cancels take no part in a round, and were sent after it.

**Fix.** Before each member of a round, whatever was due earlier is sent.

**Cost.** None.

**Test.** `ResendOrderTest.aCancelInDoubtKeepsItsPlaceAmongTheResends`.
