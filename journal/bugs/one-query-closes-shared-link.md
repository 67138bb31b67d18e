# One worker's malformed query closed the link that all workers share

**Found by** a model that read the code for suspects. No client is known to be able to make a gateway send one.

**How it showed.** In the simulator, an unknown request on one channel ended every worker's channel to that replica.

**Cause.** Closing a channel closed its link, and a gateway dropped the link on any refusal.

**Fix.** The matcher refuses on the channel and answers it no more. The gateway ends that channel, and its worker opens another. A gateway of 0.3.0 still drops the link.

What the sequencer can't read still closes the link, on purpose. Unreadable attempts can't be counted, so the link's credit would never come back. A lost presence would let orders pass their guard. A channel that is 32 MB of requests ahead must be stopped at once.

**Cost.** None.

**Test.** `UplinkTest.aMalformedQueryEndsOnlyItsWorkersChannel`.
