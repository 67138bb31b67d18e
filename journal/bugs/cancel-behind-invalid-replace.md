# A cancel that named an invalid replace left the order resting

**Found by** the model tester of the gateway's fixes.

**How it showed.** Over HTTP or a WebSocket, a replace with a price off the tick was followed at once by a cancel that named its ID. The cancel got a final answer, and the order stayed.

**Cause.** The chain resolver heard of replaces that were rejected, but not of those that failed to parse.

**Fix.** Both interfaces read an action through `Chains.take`, which notes an invalid amendment's IDs wherever they can be read.

**Cost.** None.

**Test.** `ChainsTest.soDoesThatOfAnInvalidReplace`, in the web module.
