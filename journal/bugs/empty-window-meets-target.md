# A scenario met a target on a stretch in which nothing was sent

**How it showed.** `scenario crowd` said `met` for "rejected after the first second" without North. Its generator was seconds behind, and had sent none of that stretch's rows.

**Cause.** A share was divided by at least 1, and a count, a longest wait or an ack gap of no rows was 0. A median also hid a run that had no figure.

**Fix.** Every figure that a scenario judges from a stretch without rows is not a number, which misses any target. So is a median that includes one.

**Test.** `ScenarioPartsTest.noClaimAboutAnEmptyWindowIsMet`.
