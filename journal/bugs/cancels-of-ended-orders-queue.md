# A storm of cancels of ended orders queued for seconds

**Found by** the model tester of the ID index.

**How it showed.** Kill switches cancelled every quote over and over under fresh IDs, at the rated peak. Cancels had a p99 of 1.3 s, and up to a fifth of the storm was rejected.

**Cause.** A cancel must know whether the ID that it names was ever sequenced. For an ended order outside memory that is a disk read, and only 4,096 answers were kept, so each round read again.
Each such cancel also held up its session's orders and filled the primary's room for waiting attempts, which cancels of open orders need too.

**Fix.** The sequencer's table of the latest IDs now takes in the ID that each cancel names, and renews it when it is half way to leaving. So only the first cancel of an order asks anyone.
A cancel that does need the disk, and names no open order, leaves its session's line. Such cancels have a bounded share of the room, and come last in [their firm's turn](archived-resubmissions-block-others.md).

Skipping the read was not possible: the answer decides between `RESERVED` and "no open order", and is journaled.

**Cost.** A cancel of an old order takes one more place in that table, and every cancel one more look at a cached line; not measured. A session's orders may pass such a cancel, as the protocol always allowed.
A storm that names each long-ended order only once still goes at the disk's pace, and past 1 s its cancels get `OVERLOAD`.

**Test.** `DiskWaitsTest`, which counts the reads, and sends an order and a cancel of an open one behind 3,000 such cancels.
