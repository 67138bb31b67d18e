# Open: a symbol that is added to the venue file can get a delisted instrument's orders

## Found by

The model tester of the operator's tools. It is what remains of [a bug in `instrument list`](listing-inherits-delisted-book.md).

## How it showed

On three simulated replicas, an order rested on instrument 2, which had no listing, as after a delisting on 0.1.0. The shard was seeded without it.
A gateway's later definition of a new symbol with ID 2 was journaled, and the old order was in its book. Real 0.1.0 folders were not used.

## Cause

`Definitions.admits` asks only whether the ID or the symbol is listed. 0.1.0 stored no symbol or terms, so a new symbol looks just like the old one coming back.

## Fix

None was attempted, for lack of time. We would have the primary take a listing for a used ID only in the shard's first seed.
Bringing a delisted instrument back after that would need an operator's command that says so. Until then, give each new symbol an ID that was never used, as `instrument list` does.

## Cost

None, since nothing was changed.

## Test

`SeedCheckTest.aSymbolThatIsAddedToTheFileDoesNotGetTheOrdersOfADelistedInstrument`, which is expected to fail.
