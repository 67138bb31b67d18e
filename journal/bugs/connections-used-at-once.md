# Open: two connections that are used at once have no order between them

**Found by** the model that fixed [the standby's fence](standby-raises-no-fence.md).

**How it showed.** In the simulator, a session sent orders in West and South every 50 ms. It then replaced an order in West, closed that connection, and at once replaced it in South. West's replace came second.

**Cause.** Neither connection raises a fence any more, and the primary can't see that one has been closed.

**Fix.** None is known that is worth its price. An attempt is safe only if no other connection acts between its proof and its arrival at the primary, so the connections would have to take turns of over 100 ms.
Fencing at every change does that, but West needs longer than a turn to be heard, so two nearer connections would shut it out for good. We reasoned this, and did not build it.

**Cost.** None, since nothing was changed.

**Test.** `StandbyConnectionTest.leavingOneOfTwoBusyConnectionsWithoutAPause`, which is expected to fail.
