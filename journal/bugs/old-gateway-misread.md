# Nodes of different releases linked, and misread each other

**Found by** the model tester of storage.

**How it showed.** A gateway of 0.1.0 that was left running linked to upgraded engines. A cancel with chosen IDs entered as a new order of another account.
Both releases were named 0.1.0, so installing the new one beside the old unpacked over it.

**Cause.** A replica checked a caller's venue and shard, but not the version in the frame's header.

**Fix.** A replica refuses any first frame of another version, from a gateway, tool or peer, and says why. Earlier releases check nothing, so both hellos have new
template numbers, which they refuse; the newer side then reads the reason from the refusal's version. This release is named 0.2.0.

**Cost.** An upgrade stops all nodes first, and the operator's tools must be of the nodes' release.

**Test.** `ShardReplicaTest.aNodeOfAnotherReleaseIsRefusedByName`.

**Later.** A model tester found two places that refused rightly but didn't name the cause. A gateway logged only that the link had closed, since an engine from before trunks refuses without a strand's number.
A trunk now passes such a frame on (`TrunksTest.theRefusalOfAServerThatKnowsNoTrunksIsHeard`). And `halyard journal` said only that no replica had answered; it now adds the refusal.
