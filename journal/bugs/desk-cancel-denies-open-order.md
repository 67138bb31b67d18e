# `desk cancel` denied an open order that was named by its latest ID

**Found by** the model tester of the manual.

**How it showed.** A firm replaced a-1 under the ID a-2. `desk cancel` of a-2 said that no such order was open, and the order went on resting.

**Cause.** The books know an order only by the ID of its new. Gateways look that up first, and the command didn't.

**Fix.** The command asks the primary for the first ID, with the query that gateways use (`ReplicaLink.firstIdOf`). No message or stored byte changed.

**Cost.** Two more round trips for each command.

**Test.** The desk's test in `ControlCommandsTest` cancels a replaced order by the replace's ID.
