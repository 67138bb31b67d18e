# A short cut between sites reordered one unbroken connection

**Found by** the model tester who recorded clients through faults.

**How it showed.** The North-South link dropped its packets for 0.64 s. Two replaces from one South connection were acked in
reverse, and an order outlived the mass cancel behind it.

**Cause.** After 600 ms of silence the gateway closed its link to the primary and dialled another. The kernel went on
retransmitting the old link's bytes, and the primary, not knowing that both links were one gateway's, took them behind the new
link's. No test saw it: the relay dropped a closed connection's bytes at a heal, and the simulator delivered them at once.

**Fix.** A gateway names itself and the link's generation in a `GatewayLink` message, and the replica closes the older link before
it reads on (`engine/Callers`). Nothing need be remembered of closed links, because a link carries attempts only after the replica
has answered it. The relay and the simulator now deliver a closed link's bytes at a later retransmission.

**Cost.** One message of the shard protocol for each link. Attempts on the old link end as `Unknown`, as they did when they were lost.

**Test.** `GatewayLinkTest.whatWasSentOnAReplacedLinkIsNotSequencedBehindTheNewLinksAttempts`, and `RelayTest` for the relay.
