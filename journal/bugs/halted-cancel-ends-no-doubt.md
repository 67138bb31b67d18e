# The manual let a refused cancel end the doubt about a replace

**Found by** the model tester of remaining leads.

**How it showed.** A replace was held up on its way. The firm's cancel was acked as `REFUSED_HALTED`, and after the halt the replace arrived and traded.

**Cause.** The manual said that any ack of a cancel ends the doubt about its order's actions. But a halt freezes the book, so that cancel changes nothing and the order stays open.

**Fix.** The manual excepts that outcome, the only one of a cancel that leaves its order open. Neither library relied on the sentence.

Letting a refused cancel bar later replaces would break the rule that a refusal changes nothing, and the order could still trade.

**Cost.** None.

**Test.** None is new, since the code is unchanged. The simulator's `ControlsTest` has the refusal.
