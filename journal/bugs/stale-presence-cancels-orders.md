# A dead connection switched cancel-on-disconnect back on

**Found by** the model tester of IDs and controls.

**How it showed.** A session lost its connection in silence, logged on elsewhere without the option and sent an order. 2.4 s later all its orders were cancelled, while it was connected.

**Cause.** The old gateway named the silent connection as present for 1.5 s more, and the primary journaled its guard again.

**Fix.** A presence may always prolong a guard. It brings one back only for a connection that would pass the [session's fence](../fences.md), which both the gateway and the primary check.

**Cost.** Two fields in the shard protocol, and a presence is encoded for each shard. Not measured.

**Test.** `StalePresenceTest`.
