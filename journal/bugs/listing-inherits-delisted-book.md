# `instrument list` gave a delisted instrument's ID and orders to a new symbol

## Found by

The model tester of the operator's tools.

## How it showed

On 0.1.0 the last instrument was taken out of the file, with an order resting. After the upgrade a new listing got its ID, and its first order traded
with the old one.

## Cause

The command looked for a free ID only in the file and the listings. 0.1.0 journaled no listing for the file's instruments.

## Fix

A replica's answer to `QueryRules` gives the highest ID that has had an action, and a new listing goes above it. A venue file that names such an ID
[is refused too](file-listing-inherits-delisted-book.md), after the first seed.

## Cost

One more field in the shard protocol.

## Test

`RuleChangesTest.anOperatorIsToldTheLastInstrumentThatHasAnOrderEvenIfItWasNeverListed` covers the replica's answer. The command's use of it was
checked only on real processes.

**Since 0.3.0** only commands list, and a replica tells them its highest ID that has a past and no listing: `SeedCheckTest.anIdWithAPastAndNoListingCountsAsRetiredFromTheFirstSeedOn`.
