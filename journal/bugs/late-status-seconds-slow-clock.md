# A status that was held up could make one slow clock the shard's

**Found by** a review of `AgreedClock`. It was not shown on real processes.

**How it showed.** North's clock went 1.5 s behind while West was down, and one of South's statuses came 1.5 s late. North took its own time for the agreed one, and kept it.

**Cause.** A late status looks like a slow clock. A step back had to last 2 s if both peers showed it, but not if the replica's own clock was one of the two.

**Fix.** That step must last 2 s too, unless the peer's own times have gone backwards, which no delay explains.

**Tried.** Waiting in every case kept stamps ahead for 2 s longer after a real correction, and `PastStampsTest` failed.

**Cost.** A correction that is made while the link is down is followed 2 s later.

**Test.** `AgreedClockTest`.

The timelines have since been [replaced](../clocks.md), and their tests with them.
