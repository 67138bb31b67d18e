# An order that the network held was sequenced behind the next connection's mass cancel

**Found by** the model tester of the core.

**How it showed.** A client closed with an order in doubt, moved, and cancelled all. The old gateway missed that fence, in a takeover or a cut of over 10 s. The order then arrived with its close behind it, and rested.

**Cause.** A gateway that has missed a fence finds rivals in its stream, but it looked only at actions. A mass cancel is a control.

**Fix.** `MassCancels` tells `Rivals` of each start that this gateway was not waiting for.

**Cost.** None.

**Test.** `ReconnectOrderTest.anOrderThatTheNetworkHeldPastAMassCancelWhoseFenceWasLost`.
