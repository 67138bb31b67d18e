# A client that came back to a standby connection did not fence the one that it left

**Found by** a model, as a lead. The simulator showed it.

**How it showed.** A session kept two connections, and both had acted. It closed one with a replace and a mass cancel held in the network, and replaced the order on the other. The held ones were sequenced behind that.
So was an order on a connection that had only pinged since its rival's fence.

**Cause.** A connection was announced only once in an epoch. And any ping after a fence proved the connection for good, so later bytes never waited for the close behind them.

**Fix.** `Rivals.onUse`: when the session has acted elsewhere since a connection last did, that one [takes the fence back](../fences.md#coming-back) under a new name, once this very input is proven.

**Cost.** With two open connections, the first action after each change of connection waits 100 to 200 ms. [Connections in constant use](connections-used-at-once.md) are left out.

**Test.** `StandbyConnectionTest`.
