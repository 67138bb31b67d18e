# A wrong block in an archive that was away was never found

**Found by** reading, by the model that [let a start do without the archive](start-waits-for-archive.md). It has shown only in the simulator, since it takes bad memory.

**How it showed.** South archived a wrong block with a good checksum, and restarted while its archive was away. Its replay made the right block, so its digest agreed with its peers'. The archive came back, and no alarm was raised.

**Cause.** There were two. What was left to check lived only in memory, and a start after the next checkpoint makes those blocks no more. And the check read as a client does, so a peer's block stood in for the archived one, and passed.

**Fix.** `ArchiveProof` keeps the digests at both ends of the stretch, and reads it from the archive alone, whenever that answers. From level 7 the stretch is stored in `history/unchecked` before each checkpoint is put in place.

**Cost.** A file of 128 bytes and two syncs for each checkpoint, while there is something to check. The alarm still comes a moment after the archive is back, and not before.

**Test.** `ArchiveFaultTest.archivedBlocksThatAStartMadeAgainAreCheckedHoweverLongTheArchiveIsAway`.
