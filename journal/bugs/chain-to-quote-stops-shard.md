# A chain that began with a quote stopped its shard

**Found by** the model tester of the market's interfaces. No release had it.

**How it showed.** A cancel named a quote's ID, and was refused. At another gateway, a second cancel named the first. The shard then had no primary.
A FIX status request that named a quote got `UNREACHABLE` each time, and its gateway dropped its channels to the replicas.

**Cause.** The resolver took any ID that made no order for an amendment's, and followed its reference. A quote makes no single order, and its reference is empty. The matcher gave that empty ID to the sequencer, which could not read it and stopped its engine. The next primary got the same cancel.

**Fix.** A quote's ID ends a chain, and so does any empty reference.

**Cost.** None.

**Test.** `ChainToQuoteTest`. The simulator's text clients sent no quotes then, which is why they missed it.
