# Over TLS, cancels that a client sent just before it left could be dropped

**Found by** the model tester of the gateway's fixes. The [shares of a port's time](strangers-pings-freeze-port.md) cause it; 7131027 carries them all out.

**How it shows.** A client pipelines 300 cancels over HTTPS to a gateway that has just started, and sends close_notify without reading an answer. Between 53 and 300 orders stay open. No ack is broken.

**Cause**, by reading. What a firm's 10 ms don't cover waits for a later turn. TLS sees the end at once, the next write fails, and `Peer.close` drops what was waiting.

**Fix.** When a firm's connection breaks, the requests that have been decoded are handled before it closes, and the firm pays for that in later turns. They are those of one read at most.

**Cost.** Such a connection may hold its port's thread for one read's worth beyond its share, once.

**Test.** `PeersTest.whatWasReadBeforeAConnectionBrokeIsStillHandled`, which raises the failure of the write itself, since the web module's test venue has no TLS.
