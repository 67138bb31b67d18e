# A primary gave up its only backup after two lost packets on a long link

## Found by

The simulator, in binary seed 716 of ebc099dc.

## How it showed

Two sites were left, with a round trip of 533 ms and 0.9% of packets lost. West was silent for 1,069 ms, North stopped leading, and the two then elected North again. That added 1.2 s to an order's wait.

## Cause

A primary should keep its only backup [until the link ends](../slow-links.md). It went by the 960 ms of a sound network, though a long link is allowed more.

## Fix

It goes by that link's own limit.

## Cost

On such a link, a primary that only its backup hears can hold up a takeover for up to 3.8 s, if the third site comes back just then. Nothing changes on a sound network.

## Test

`NarrowLinkTest.andThroughTwoLostPacketsInARow`, and the mutant `anOnlyBackupIsKeptAsLongAsItsLink`.
