# Over FIX, a cancel could reserve an ID that had gone to another order

## Found by

The simulator, in text seed 1978 of 5aa3925b.

## How it showed

A connection sends an invalid order A, a replace B of it, another invalid order with the ID A, and a cancel of B. The cancel reserved A, so the second order was cancelled as it arrived, once its client had corrected it.
It should have been refused as an ambiguous chain, as it is on a WebSocket. The seed's invalid orders were all alike, and the test has two that differ.

## Cause

`ChainRoots` tells a resend from another order by a hash of the terms. An invalid order has only those that were read before its flaw, so two of them mostly looked alike.

## Fix

An order with a flaw is no resend, and has none. It was already so marked when it was shed.

## Cost

A chain is also ambiguous if its invalid order is sent again unchanged. There is no order that it could have reached.

## Test

`FailedLinksTest.aCancelDoesNotReserveAnIdThatHasGoneFromOneFlawedOrderToAnother`, and the mutant `aFlawedOrderIsNoResend`.
