# The Java library threw for a symbol that had just been listed

**Found by** a model, as what [the gateway's fix](new-listing-called-invalid.md) had left.

**How it showed.** A symbol was listed, and a Java program that named it got `IllegalArgumentException`, as for a typo. That lasted until its own gateway had heard of the listing, some 35 ms in West.

**Cause.** The binary protocol names instruments by number, so the library judges symbols. Once a gateway had reached every shard, it took its listing for complete.
Python has no such hole: it sends an order's symbol to the gateway, and the list that it fetches for anything else is a fresh query.

**Fix.** `ListingRequest` is answered by `ListingComplete` once the gateway has told all that the shards had listed at a fresh position. It goes through `FreshNames`, like every other denial.
A call with a symbol that the library lacks waits for that, in `SymbolLookup`. Then it goes ahead, throws as before, or is rejected if the gateway can't tell. `freshListing()` gives a program the same for `termsOf` and `instrumentOf`.

| option | why not |
| --- | --- |
| Use `Barrier`, or a query by number | A barrier is one shard's, sharers and session 0 can't send it, and it waits for no listing. The library can't know a new symbol's number. |
| A request that names the symbol | A quote or a subscription would need one for each, and the gateway ignores letter case where the library doesn't. |
| Return a future at once, and send the order when the symbol turns up | Later calls would pass it, unless every order looked at a queue. |
| Return a future that ends as invalid or as worth another try | 0.4.0's manual says that an unknown symbol throws, and `subscribe` has no future. |
| **The caller's thread waits** | Chosen. Its calls stay in order with no queue, and a typo still throws. |

The first four were judged on paper.

**The client's own thread** can't wait, so there a call gets the fourth option, and a subscription starts when the answer comes or hears `onRefused`.

**Cost.** A known symbol costs what it did, less one flag. A typo holds its thread for a query's round trip, and is a retryable reject while a shard is out of reach.
The wait is one attempt, of half the patience at most, and counts towards the action's deadline. The caller times it too, since it may hold a lock that a listener needs.

**Tests.** `NewSymbolTest` for the library, and `LaggingSourceTest` for the gateway.
