# A pull of quotes missed earlier quotes and took later ones

**Found by** a tester of quotes. No release had it.

**How it showed.** With no fault, a FIX QuoteCancel of type 4 cancelled the MassQuote sent after it, 10 times in 10. A confirmed `pull_quotes` over WebSocket left 70 earlier quotes open in 2,000 tries.

**Cause.** A pull is a risk change, which takes another way to the journal than actions do. Only FIX made it wait for earlier quotes, and nothing held back later ones.

**Fix.** In the gateway's core, a `PullTurn` on each shard holds the pull until the session's earlier quotes are answered, and its later quotes until the pull is. FIX's own wait is gone.

**Cost.** A quote right behind a pull waits for the pull to be final, and the session's later actions on that shard wait behind the quote. Other risk changes still hold only from their answer: a place for them would hold up every order.

**Test.** `QuotePullOrderTest`.
