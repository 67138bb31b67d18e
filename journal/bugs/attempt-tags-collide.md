# Two programs that used one session at once could both take an ack for their own

**Found by** the model developer who added [the tags](../attempt-tags.md), by reasoning. No run showed it.

**How it showed.** A program sent an ID that another had used. Once in 500 million times both had the same tag, and the receipt had `repeat` false. Its outcome was right, and no second order was made.

**Cause.** A tag has 29 bits, and nobody gives them out. [Positions](../barrier.md#whose-ack-it-is) ruled out earlier programs, but not a sharer, nor a successor whose acks a displaced program heard before it was stopped.

**Fix.** An action bears [its program's name](../program-names.md) unless the journal says whose it is, and a displaced program hears none of its successor's acks.
A mass cancel or risk change has a tag of 62 random bits. A name has as many, and one collision in 4 × 10^18 is less likely than a damaged frame with a good checksum.

**Test.** `EqualTagsTest`, `OwnAcksTest` and Python's `test_random_calls` force equal tags.
