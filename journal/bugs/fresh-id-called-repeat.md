# A brand-new order was called a repeat

**Found by** the model testers of the client libraries and of HTTP.

**How it showed.** The first orders after a restart from cursors, and a session's first orders over HTTP, came back with `repeat` set. A firm that takes that for a clash of IDs orders twice.

**Cause.** While a session's reports are behind, the gateway answers with a copy of the live event. On the wire `repeat` means "outside the stream", and the libraries and HTTP passed it on as "used before".

**Fix.** The gateway says when a copy answers the attempt that was sequenced: by an `Original` message before the ack, or `original` on a WebSocket. HTTP and both libraries then give `repeat` as false.
The wire's flag keeps its meaning, since released clients route by it. A field in `Ack` was ruled out, because it would move the IDs in every ack for the sake of a rare one.

**Cost.** One message in the client protocol, which earlier clients ignore.

**Test.** `ReportsTest` in the gateway, `OriginalAckTest` in the Java client, and `test_original.py` in the Python client.
