# The console showed two primaries, and didn't fit a phone

The page joins answers from different moments. For a second after a takeover, the old primary's still said `primary`. It is now shown as `seeking` once another leads in a later epoch.

The tables of shards and of the book also scrolled sideways on a phone, or with long decimals. A shard is now a card there, and the asks go under the bids.

`stale.test.js` has a test of each.
