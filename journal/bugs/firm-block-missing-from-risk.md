# A risk query said that an account of a blocked firm was not blocked

**Found by** the model tester of remainders.

**How it showed.** After `firm block`, `GET /v1/risk` had `blocked` false twice, while orders got `REFUSED_BLOCKED`.

**Cause.** `Books.riskOf` read only accounts' blocks.

**Fix.** The operator's part of the answer includes its block of the whole firm, as it does its default limits.

**Cost.** None.

**Test.** `ProtectionsTest.aFirmsBlockShowsAsTheOperators`.
