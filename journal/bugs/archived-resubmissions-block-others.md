# One firm's resubmissions of archived IDs shut other firms out

**Found by** the model tester of the ID index.

**How it showed.** One firm resubmitted 30,000 archived IDs. Another firm's cancel waited up to 6.8 s, and the first firm's own answers fell to 30 a second.

**Cause.** All lookups that missed memory shared one queue with no expiry, so the replica worked for attempts that had long been answered `Unknown`. Status queries had the same fault, in a list for each link.

**Fix.** `DiskWaits` now owns every lookup that misses memory, of attempts and queries alike. The disk and the archive each have a queue, in which firms take turns, and a wait ends within 1.25 s.
The history starts a read only for a lookup whose turn it is. An answer that comes too late is kept for the retry.

**Cost.** A lookup that would have been answered after 1 to 1.5 s is now given up, and its client must retry. A resubmission then gets `Unknown`, since a reject could be taken for its outcome. Speed not measured.

**Test.** `DiskWaitsTest`, and `IdIndexTest.anAnswerThatNobodyTookWaitsInMemoryForTheRetry`.
