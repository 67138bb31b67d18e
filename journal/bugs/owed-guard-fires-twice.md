# One disconnect cancelled twice, and took later orders

**Found by** the model tester of the fixes.

**How it showed.** A guard ran out while its gateway was cut off. When the cut healed, an order that had been sent since over HTTP was cancelled too.

**Cause.** The gateway sent the [owed guard](option-at-logon-never-armed.md) again before its stream had shown the disconnect.

**Fix.** At first the request waited for the stream. Now the primary ignores one that is [older than the disconnect](owed-guard-still-shortens-grace.md).

**Cost.** See that page.

**Test.** `OwedGuardTest.aGuardThatHasRunOutIsNotArmedAgain`.
