# One firm's cancels of ended orders got the other firms' orders rejected

**Found by** a model tester, on real processes of 0.5.0.

**How it showed.** One firm cancelled 60,000 long-ended orders a second, and 90% of seven other firms' new orders on that shard were rejected.

**Cause.** Waking a reader for each search filled the matcher. The lookups that it had yet to see counted against every link's credit of both kinds, and cancels were released first. So the orders' lane stood, and the loud firm had nothing in it.

**Fix.** Readers take searches in batches, and a lookup keeps back only the credit that it took. A lane that stands only behind some sessions' own cancels sheds only their orders. See [pacing](../pacing.md), which also says what is still wrong.

**Cost.** A search that the file cache answers may wait 0.6 ms for others in its batch. No format or message changes.

**Tests.** `AdmissionTest.lookupsThatTheMatcherHasYetToSeeKeepBackOnlyTheirOwnCredit` and `BacklogTest.ordersThatWaitBehindTheirOwnCancelsGetNoOtherFirmsRejected`.
