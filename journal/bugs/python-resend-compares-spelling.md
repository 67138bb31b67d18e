# A Python cancel missed an order that was resent at 50.00 for 50

**Found by** a model tester.

**How it showed.** An order and its replace were rejected. The order was resent at `Decimal("50.00")`, and a cancel that named the replace left it open.

**Cause.** The client compared the terms' texts, where a gateway compares ticks and lots.

**Fix.** It compares amounts as numbers, and takes a missing `self_trade` for the default.

**Cost.** None. Terms are parsed only when an ID is used again.

**Test.** `test_a_resend_may_spell_its_terms_in_another_way`.
