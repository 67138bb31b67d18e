# Two connections that were used at once had no order between them

**Fixed** in 0.5.0: [one number now holds a session](../one-holder.md), and no time decides. The rest of this page is from before that.

**Found by** the model that fixed [the standby's fence](standby-raises-no-fence.md).

**How it showed.** In the simulator, a session sent orders in West and South every 50 ms. It then replaced an order in West, closed that connection, and at once replaced it in South. West's replace came second.

**Cause.** Neither connection raises a fence any more, and the primary can't see that one has been closed.

**Fix.** A [generation](../generations.md), which both libraries and FIX now have. For other clients none is known that is worth its price. An attempt is safe only if no other connection acts between its proof and its arrival at the primary, so the connections would have to take turns of over 100 ms.
Fencing at every change does that, but West needs longer than a turn to be heard, so two nearer connections would shut it out for good. We reasoned this, and did not build it.

**Why nothing cheaper can work.** Take two runs. In one, a client sends X in West, closes, and sends Y in South. In the other, one process sends X in West and stays, and another sends Y in South.
Y reaches North 34 ms before X, and until the close's news arrives North sees the same in both. It has three choices.

- It holds Y until West has spoken. Then every action of such a session waits for the slowest of its gateways, without limit if that one is cut off.
- It refuses X, since Y has passed it. South sends more often than a trip from West takes, so West never gets through.
- It holds X until West has shown that the connection outlived Y. By then a later Y has come, of which the same must be shown, unless South is stopped meanwhile. Those are the turns.

So the order can be had only by giving up the use of two connections at once, which released programs rely on, or by a mark from the client, which they don't send.
Such a client is safe if it waits for the old connection's answers.

**Cost.** Connections with generations can't be used at once.

**Test.** `GenerationTest.leavingABusyFarConnectionWithoutAPause`. Without generations, `StandbyConnectionTest.leavingOneOfTwoBusyConnectionsWithoutAPause` is expected to fail.
