# A firm's own refused reduce passed the manual's test for a bust

**Found by** a model tester.

**How it showed.** A reduce with the IDs `venue:5` and `bust:` and a trade ID was acked to a WebSocket without restatements. By the manual's rule, a trade that stood was busted.

**Cause.** The rule named only the two IDs, which a firm could choose too.

**A first attempt** added `attempt_tag` to the manual's rule. That left programs on the released rule wrong, and binary version 3 has no such field.

**Fix.** An amendment with both prefixes is invalid on every port (`StandIns`). Reserving either alone would refuse IDs that firms may be using.

**Cost.** An order whose ID begins with `bust:` must be amended under an ID that doesn't begin with `venue:`. A firm's own `venue:` replace still looks like a trigger, but gives its order's true state.

**Test.** `TextMarketTest.anActionThatWouldPassForABustIsInvalid`.
