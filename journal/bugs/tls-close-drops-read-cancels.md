# Open: over TLS, cancels that a client sends just before it leaves can be dropped

**Found by** the model tester of the gateway's fixes. The [shares of a port's time](strangers-pings-freeze-port.md) cause it; 7131027 carries them all out.

**How it shows.** A client pipelines 300 cancels over HTTPS to a gateway that has just started, and sends close_notify without reading an answer. Between 53 and 300 orders stay open. No ack is broken.

**Cause**, by reading. What a firm's 10 ms don't cover waits for a later turn. TLS sees the end at once, the next write fails, and `Peer.close` drops what was waiting.

**Fix to try.** When a write fails, stop writing, and close only once the cancels that have been read are handled.

**Test.** None yet. One that reset a plain connection in place of ending TLS passed three times, so it was dropped. The web module's test venue has no TLS.
