# The Java client used a lost listing's ID for the symbol that took it

**Found by** a model that read the code.

**How it showed.** On real processes: `LOST` was listed as instrument 2401, a restore lost that, and `OTHER` then got 2401. A client of session 0 lived through it, and gave `OTHER`'s open orders as `LOST`'s.
A client with a session was stopped by its refused cursor. But a cursor needn't have passed the listing, and is checked only after the logon. With a scripted gateway, an order in doubt was resent to the other symbol.

**Cause.** The client merged every gateway's listing with what it knew, and the older word won.

**Fix.** A listing that contradicts what the client knows, in a symbol, an ID or its terms, stops it before anything is resent. To take the new word would leave the old IDs in requests, subscriptions and the program.
No request leaves for an instrument that only earlier gateways have named, or it could cross the news that its ID is taken.

**Cost.** A set lookup for each action. An order for a lost symbol whose ID is still free gets a retryable reject, not `Invalid`. A client also stops if it moves to a gateway that is still in the old era and names the lost listing.
A query or mass cancel of such a symbol waits until the gateway names it, and is rejected if its time runs out first.

**Test.** `LostListingTest`.
