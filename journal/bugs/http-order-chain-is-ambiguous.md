# A cancel behind a rejected replace was ambiguous if the order had come over HTTP

**Found by** a model tester.

**How it showed.** An order was placed over HTTP. A WebSocket's replace of it was rejected, and a cancel that named the replace was invalid. The order stayed open.

**Cause.** A root counted only if the session's holder had sent it, and HTTP sends as a sharer.

**Fix.** A root also counts if the journal had it when it was named, whoever sent it. [The journal](../chain-roots.md#one-rule-in-060) has the options.

**Cost.** A word of the shard protocol has a second meaning. A replica of 0.5.0 gives the old answer. So does a gateway that had yet to hear of the order when it read the replace.

**Test.** `ChainStoriesTest`.
