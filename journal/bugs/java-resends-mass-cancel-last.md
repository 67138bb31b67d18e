# The Java library resent a mass cancel behind the orders that had followed it

**Found by** the model tester of clients.

**How it showed.** A program pulled its quotes and offered at its old bid, and its connection broke. The offer was sequenced first, and met the quote.

**Cause.** Each turn resent actions before mass cancels, and held back only the orders that a mass cancel would cover. [The earlier fix](java-resends-cancel-last.md) was for plain cancels alone.

**Fix.** Before any action leaves, every earlier mass cancel that is due to be sent again leaves. Risk changes need no such place: they hold only for orders that are sent after their answer.

**Cost.** An older order in doubt on another shard, which the mass cancel covers, may now end as unknown in place of being resent and cancelled.

**Test.** `ResendOrderTest.aMassCancelInDoubtKeepsItsPlaceAmongTheResends`.
