# A frozen book looked live for 12 s

## Found by

The model tester of the console.

## How it showed

With the page's requests hanging, the book stood still and unmarked.

## Cause

It was marked only after all six gateways had timed out, for 2 s each. The trades and the sites' views did the same. With no view at all, a site whose gateways answered was called `serving`.

## Fix

`Freshness` marks a panel 2 s after its answer was asked for, whatever its next request is doing. The book, trades, state and halts each have one.
A site's view is dropped once the next has been awaited for 1.5 s, since by age a hidden tab, whose timers are slowed, would list changes that never were. Without views, sites are `unknown`.

## Cost

None for the venue.

## Test

In the console's `stale.test.js`, against scripted gateways: the three tests of a book, trades, and shards and sites whose requests hang.
