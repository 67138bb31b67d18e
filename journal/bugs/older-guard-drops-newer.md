# In a cut, an earlier logon's grace period outlasted a later one's

**Found by** the model tester of the fixes.

**How it showed.** While West was cut off, a session logged on in North with 60 s, and then in West with 1 s. After the cut its orders stayed for the 60 s.

**Cause.** [Any guard in the stream](owed-guard-shortens-grace.md) ended what a gateway owed, even one from before the request.

**Fix and cost.** Those of [the opposite case](owed-guard-still-shortens-grace.md).

**Test.** `OwedGuardTest.aLaterShorterGraceReplacesOneFromEarlierInTheCut`, and `GuardStoriesTest`.
