# A chain is called ambiguous if more than 8 of its failed links are resent elsewhere

**Fixed in 0.5.0,** where [the journal names the order](../chain-roots.md). Refused copies mean nothing, so the cancel reaches its order by its root, however many there are. `FailedLinksTest` tells the story. The rest of this page is about 0.4.0.

**Found by** reasoning about [the fix for late copies](copy-overtakes-its-link.md), which left it.

**How it shows.** A long chain of amendments fails at one port. Its last 9 or more are resent at another, without the one before them, and meet no order. The first port reads a cancel of the last before it can know of them.
The cancel gets Invalid. No order is touched, and the answer asks for the first ID, which works.

**Cause.** The copies end at an ID that lookups have left out of the cancel's list. A list tells of only 8 such IDs, so the copies look like reuses.

**What is left to try.** A higher bound only moves the limit. The primary could answer with the ID that it met, for the gateway to find in the chain and ask again. The gateway would then have to keep every link of every chain, which lookups let it drop.
