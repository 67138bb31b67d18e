# Open: after a broken connection at the peak, a FIX session places no orders for seconds

**Found by** the audit, seed 990278, beside 400,000 actions a second. Nothing was lost, and no answer was wrong.

**How it showed.** During the flood, 4,512 of the 6,082 attempts at the audit's new FIX orders were shed, and 280 of 5,211 on the other interfaces. A shorter run that logged each cause showed most FIX rejects to fall in the 1 to 5 s after a logon.

**Cause.** A FIX session [places no new orders during a replay](new-order-passes-fix-replay.md). Since [reports stay revocable](../revocable-reports.md), a broken connection's replay starts 5 to 11 s back, which at the peak is millions of positions. A replica reads them all to find a few reports.
A connection that breaks within 5 s moves no mark, so the next replay is longer still, up to 1,024 reports a shard. The audit's FIX clients break theirs every few seconds.

**Done.** A read that finds little now goes on through further pages for up to 50 ms, where each megabyte took a round trip. On a busy machine, beside 250,000 actions a second, six replays of 2 to 4 million positions took 160 to 390 ms a million, and 250 to 680 before. That is one run of each, and it doesn't end the bug.

| option | why not |
| --- | --- |
| Take new orders during the replay | They would be live and unreported. |
| Let a report stay revocable only for so many positions, or trust an orderly close of the socket | Either brings back some of the lost fills that the rule prevents. |
| [Chain each session's reports in the history](../catch-up.md#not-built) | It is the real fix, since a replay would cost only its own reports. It changes a stored format and adds to every report's cost. Not built. |

**Test.** `ExcerptReadsTest.passesOverManyPagesMissAndRepeatNothing` holds the longer reads. What is open needs a spike, and that seed shows it.
