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

One entry is still matched whole. Its peaks, stops and expiries have caps, but its plain orders have none, so one order that takes millions still holds up its shard for seconds. Splitting it would change matching.

## Cost

An order that has waited 0.4 s gets a retryable `OVERLOAD`. Each change to an order also updates its book's sums, and the sequencer reads them for each order; neither was measured.

## Test

`HeavyOrdersTest`, for seven kinds of heavy order and for small orders in heavy books, and `WorkRoomTest`, for uncrosses and expiries.
