# One mass quote against icebergs stopped a shard

## Found by

The model tester of the market rules.

## How it showed

Thirty books each held 3,000 icebergs of 100 peaks. One mass quote took them all, and another firm's cancels had no ack for 14 s.

## Cause

The caps on peaks and stops are for each book, and admission counted an order as one action whatever it set off.

## Fix

The matcher keeps a few sums for each book (`BookWeight`). From them and the unmatched orders, the primary charges each action the most that it could set off: fills, peaks, stops, cancels of its own orders, and expiries (`WorkRoom`).
While less than 131,072 is unmatched, any action may go. Beyond that each firm has a small share, and the rest waits in its session's order. Uncrosses are paced by the same sums, in place of `UncrossPace`, which learned a book's weight only afterwards.

A charge of the whole book, or of one fill a lot, would hold up ordinary orders in deep books. So an order pays only if it meets the book, and for stops only if [its limit and quantity reach one](far-stops-reject-small-market-orders.md). Its fills are at most the root of its quantity times the sum of one over each resting quantity.

One entry is still matched whole, and its plain orders had no cap, so one order could take 17 million. From level 7, an entry's incoming orders stop after a million fills and cuts, and their remainders are cancelled.
Triggered stops share that bound, or a few large ones would multiply it. A `fok` counts only the first million orders, since it can't stop half way.

## Still open

The bound has not been shown to keep the 2 s limit. In one run, on a machine with several times more work than cores, an order against 1.1 million took exactly a million. Its ack took 5.5 s, and the shard began a new epoch.
It has not been timed on a quiet machine. A bound below about 600,000 would cut short what the caps on peaks and stops allow.

An uncross of millions of orders is one entry too, and holds up its shard for about a second a million. Three ways were weighed, and none was built:

- **The same bound.** Cancelling what is left would throw away orders that are willing at the auction's price, and leaving them would leave the book crossed.
- **Slices.** All trades must have one price, so the instrument's actions, sweeps and expiries would have to wait between slices. Checkpoints, snapshots and `check` would have to know a half-done uncross.
- **A cap on a book's orders.** It would refuse ordinary orders in a hot book, all day, for the sake of an auction that may never cross them.

## Cost

An order that needs over a million fills gets only those, and stops that it triggers are cancelled if they would trade. An order that has waited 0.4 s gets a retryable `OVERLOAD`. Each change to an order also updates its book's sums, and the sequencer reads them. That cost a fifth of the sequencer, [until plain books were spared](../plain-sequencer.md).

## Test

`HeavyOrdersTest`, for seven kinds of heavy order and for small orders in heavy books, and `WorkRoomTest`, for uncrosses and expiries.
`HugeSweepTest` counts one entry's work, and its `anUncrossKeepsToTheBound` is expected to fail. `MeetingsTest` has the reference book's rule.
