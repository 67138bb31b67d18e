# In the simulator, a long timeline closed a peer link again and again

**Found by** binary seed 521. With North cut off, the link between South and West closed one round trip after each opening, so they elected nobody.

**Cause.** A dialling replica sized its longest frame for batches alone, but a link opens with up to 256 sightings. Under the simulator's tiny journal the limit was 2,167 bytes, and West's sightings took 2,200.
South closed the link without a word, dialled again, and got the same frame. A real node's limit is over 256 KB, so none was affected.

**Fix.** The limit covers the longest sightings too, and a dialler logs a frame that is too long.

**A wrong guess:** that one overlapping dial replaced another. Only the dial that is kept says hello.
The guess came from starved real processes, whose link to West kept closing for 13 s, once with "a lane carried more than parcels". That is how a dialler reads the refusal of a lane whose link has ended. Those closings had [another cause](busy-replica-closes-links.md).

**Test.** `LongTimelineTest`.

The timelines have since been [replaced](../clocks.md), and their tests with them.
