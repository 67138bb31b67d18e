# An order with a quote's ID got the bid's ack

**Found by** a model, by reading. No release had it.

**How it showed.** An HTTP order that reused a quote's ID was answered `rested`, as a repeat. The ack was that of the quote's bid, which no cancel of that ID can reach.

**Cause.** A repeat is the ID's first answer, whatever the request says. FIX tested for a quote's answer to an order, FIX and JSON for the reverse, and binary for neither.

**Fix.** `Repeats`, which every repeat passes, answers `invalid` when only one of the two is a quote. The adapters' own tests are deleted.

**Cost.** A repeat's first event is decoded once more.

**Test.** `TextMarketTest`.
