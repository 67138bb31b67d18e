# One firm could take all of a shard's protections

**Found by** a model, by reading. No release had it.

**How it showed.** After one firm had set 100,000 market-maker protections on a shard, every other firm's was refused, for good.

**Cause.** Risk limits, blocks, stops and peaks are shared by a `Quota`. Protections had only a total, and nothing removed one.

**Fix.** They have a `Quota` too: a firm may hold three times what is still free. A protection with neither limit removes the row, once any freeze is over.

The market's other tables were read for the same fault. All are shared or kept for each firm, but for the busts, which only an operator adds. One had no bound: a window dropped its old fills only at
its next fill, so accounts that stopped quoting kept theirs. The books now drop them once a minute.

**Cost.** A checkpoint keeps each protection's firm. The look through a shard's protections runs between two batches.

**Test.** `ProtectionsTest`.
