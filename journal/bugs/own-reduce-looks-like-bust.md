# A firm's own refused reduce passed the manual's test for a bust

**Found by** a model tester.

**How it showed.** A reduce with the IDs `venue:5` and `bust:` and a trade ID was acked to a WebSocket without restatements. By the manual's rule, a trade that stood was busted.

**Cause.** The rule named only the two IDs, which a firm may choose too.

**Fix.** The rule also names `attempt_tag`, which the ack of every action has and that of a bust lacks. Reserving the prefix would also refuse resends of IDs that firms have used.

**Cost.** A program that goes by the IDs alone can still mislead itself. So can one that takes its own `venue:` replace for a trigger. With `restatements`, neither can happen.

**Test.** None, since only the manual changed.
