# Failing fill-or-kill orders with `cancel_resting` stopped a shard

## Found by

The model tester of the market rules.

## How it showed

A book had 200,000 offers and one of the buyer's own. 1,000 `fok` buys for all of them left the shard without acks for 21 s.

## Cause

The survey knew neither reserves nor what an account had of its own. So orders that failed on those walked the whole book each time.

## Fix

There is one dry run for all books, and after 64 orders it asks the survey. That now also sums shown quantities, and an account's own quantity by price (`RankTotals`). No result changes.

## Cost

While a side is surveyed, up to about 50 more bytes of heap for each of its orders.

## Test

`FillOrKillWithTermsTest` counts steps for own orders, reserves and a corridor's near end, and compares answers with those of `ioc` orders.
