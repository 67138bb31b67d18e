# A lost archive that nobody read had no note

**Found by** a model tester, as a lead.

**How it showed.** A minute after the archive's files were lost, `status` said nothing.

**Cause.** Only a reader or the scrub could notice. The scrub rests for ten minutes, and needs 25 s for each file.

**Fix.** Every 10 s the archive is listed and held against the stubs. A file that is missing is checked next, which sets the note and has it written again.

**Cost.** One listing of the archive's folder every 10 s, on a thread of its own.

**Test.** `SlowLookupsTest.aFileThatIsLostIsReportedWithinSecondsThoughNobodyReadsIt`.
