# Open: in a cut, an earlier logon's grace period outlasts a later one's

**Found by** the model tester of the fixes.

**How it showed.** While West is cut off, a session logs on in North with 60 s, and then in West with 1 s. After the cut its orders stay for the 60 s.

**Cause.** [Any guard in the stream](owed-guard-shortens-grace.md) ends what a gateway owes, even one from before the request.

**Tried.** Nothing yet. The earlier fix stays, since its bug cancelled orders that should have stayed. Comparing the guard's stamp with the request's moment should tell the two apart.

**Test.** `OwedGuardTest.aLaterShorterGraceReplacesOneFromEarlierInTheCut` is expected to fail.
