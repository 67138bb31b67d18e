# A pull of quotes missed earlier quotes and took later ones

**Found by** a model tester of quotes, and again by a model that read the first fix. No release had it.

**How it showed.** With no fault, a FIX QuoteCancel of type 4 cancelled the MassQuote sent after it, 10 times in 10. A confirmed pull over WebSocket left 70 earlier quotes open in 2,000 tries.

**Cause.** A pull was a risk change, which takes another way to the journal than actions do.

**The first fix** held the pull in the gateway until the session's earlier quotes were answered, and its later quotes until the pull was. That left three ways to take a later quote:

- The gateway gave up on a pull that the primary still held, and let the quotes go.
- The libraries sent a pull again as they do a query, with no regard to what had followed it.
- The Java library sent even the first try at the end of its turn, behind that turn's quotes.

A pull that ran out of time was also rejected as `NO_PRIMARY`, whatever the reason.

**Fix.** A pull is now a mass cancel with the scope `QUOTES`. It has that path's fences, convoys, repeats, reject causes and [rule for resends](../clients.md#one-rule-for-resends), and the gateway's own waits are deleted.

It can't be swept as the other scopes are. A later quote at the same price keeps the older order, which the sweep would then take. So all its cancels are in the entry that starts it, at most two for each instrument.

**Cost.** Its answer takes a second entry, the sweep's end. A quote behind it no longer waits. The cancels' cause is `MASS_CANCEL`, where it was `PROTECTION`.

**Tests.** `QuotePullTest`, `QuotePullOrderTest` and `test_resends.py`. The simulator's random mass cancels have this scope too.
