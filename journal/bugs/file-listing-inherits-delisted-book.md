# A symbol that was added to the venue file could get a delisted instrument's orders

## Found by

The model tester of the operator's tools. It is what remains of [a bug in `instrument list`](listing-inherits-delisted-book.md).

## How it showed

On three simulated replicas, an order rested on instrument 2, which had no listing, as after a delisting on 0.1.0. The shard was seeded without it.
A gateway's later definition of a new symbol with ID 2 was journaled, and the old order was in its book. Real 0.1.0 folders were not used.

## Cause

`Definitions.admits` asks only whether the ID or the symbol is listed. 0.1.0 stored no symbol or terms, so a new symbol looks just like the old one coming back.

## Fix

After a shard's first seed, its primary takes no listing from a gateway for an ID that has had an action, and logs why (`SeedCheck`). Gateways don't wait for such a listing.
An operator's command that would list an instrument from its own file refuses any ID that may have been used.

Cancelling the old orders and listing it anyway would leave the old client IDs and sequence numbers under the new symbol.

## Cost

An instrument that was taken out on 0.1.0, and not put back before the upgrade's first start, can come back only under a new ID. A mass cancel still takes its old orders.

## Test

`SeedCheckTest.aSymbolThatIsAddedToTheFileDoesNotGetTheOrdersOfADelistedInstrument`. The command's refusal has no test.

**Since 0.3.0** only commands list, and a replica tells them its highest ID that has a past and no listing: `SeedCheckTest.anIdWithAPastAndNoListingCountsAsRetiredFromTheFirstSeedOn`.
