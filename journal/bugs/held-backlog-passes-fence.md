# A large backlog on a closed connection passed the fence

**Found by** the model tester of the gateway's fixes.

**How it showed.** The network held thousands of a WebSocket's replaces, and delivered them with the close right behind. Some were sequenced after the next connection's acked replace.

**Cause.** A connection proved itself alive by staying open for 100 ms after its input was first read. Reading the backlog took longer than that, so the close had not been seen yet.

**Fix.** While the socket has not been found empty, each read starts the 100 ms again.

**Cost.** A second live connection of a session waits until its burst has been read.

**Test.** `InputTest`.
