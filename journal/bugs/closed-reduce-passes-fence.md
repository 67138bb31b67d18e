# In a handover, a closed connection's reduce passed the next connection's replace

**Found by** the model tester of the gateway's fixes.

**How it showed.** A session sent a reduce in West, closed, and had a replace acked in South. A handover kept the reduce for the new primary, which sequenced it behind the replace.

**Cause.** A waiting reduce was sent even if its connection had closed, and a closed connection is told of no rival.

**Fix.** Of a closed connection's waiting attempts, only cancels are still sent.

**Cost.** A reduce that has to wait is dropped if its client closes the connection first, as orders are.

**Test.** `ReconnectOrderTest.aReduceThatAHandoverKeptForAClosedConnection`. Two first versions passed without the fix: the handover must come in the last 5 ms before the reduce arrives.
