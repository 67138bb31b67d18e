# A new stream held the book back for a whole interval

**Found by** the model tester of feeds.

**How it showed.** With an interval of a minute, only the ticker came at once.

**Cause.** The first message of any channel began the interval for all.

**Fix.** A channel's first message goes as soon as it is ready.

**Cost.** None.

**Test.** `BurstTest.aPresentStateThatIsReadyLateDoesNotWaitForTheInterval`.
