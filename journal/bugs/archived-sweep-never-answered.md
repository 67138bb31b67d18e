# A lookup of an archived order with very many fills never ended

**Found by** the model tester of the ID index.

**How it showed.** A resubmitted order with 400,000 archived fills got `Unknown` 27 times of 27. After 128 retries, the shard's other disk lookups stopped.

**Cause.** A search read only the fast disk. Each archived block was brought back there, and the search began again. A group that was longer than the room for such blocks lost its start before its end came.

**Fix.** A `Search` now holds its place: in the runs, in a stretch, and in a group. One that meets an archived block runs to its end on the archive's thread, and nothing is brought back.
That thread gets a copy, so if it hangs the original goes on with a peer's blocks. Whichever ends first counts. Retries [expire](archived-resubmissions-block-others.md).

**Cost.** Neighbouring archived IDs no longer share one read of the archive; not measured. Up to 4,096 more answers, and 32 MB of long groups, stay in memory for a minute.

**Test.** `SlowLookupsTest.aGroupThatIsLongerThanTheRoomForPeersBlocksIsReadToItsEnd`, from the archive and from a peer.
