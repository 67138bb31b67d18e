# A chain that led to no order was called ambiguous after a resend

## Found by

The simulator, in text seed 1599 of 5aa3925b.

## How it showed

A replace A meets no order, and is acked. Its connection sends a replace B of A, resubmits A, and names B in a reduce. The reduce was called invalid, where the manual promises a refusal for want of an open order. No order was touched.

## Cause

The chain began with A, and the resubmission counted as another use of that ID. The `NamingRule` never followed a reused root that means no order, since a cancel would reserve it.

## Fix

Only a free ID can be reserved, so the rule now follows a root that has been sequenced and will never mean an order.

## Cost

None.

## Test

`OrderNamesTest.aRootThatWillNeverMeanAnOrderIsNotAmbiguousForBeingSentAgain`, and the mutant `aRootThatMeansNoOrderIsNeverAmbiguous`.
