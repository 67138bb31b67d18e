# Adding thousands of firms stopped every shard

## Found by

The model tester of deployment and upgrades.

## How it showed

With 3,000 new firms, acks stopped for 14 to 26 s, and one primary after another was stuck.

## Cause

Checking a firm scanned all firms, so a seed's check was quadratic. Gateways repeat their offers every 50 ms, and the matcher ran up to 64 of those
checks in one turn.

## Fix

`Definitions` indexes accounts by firm, name and first account, which also serves the gateways' check of a changed file. A primary checks one offer at
a time, and none while a seed is being journaled. The parser's check for twins is indexed too.

## Cost

None.

## Test

`DefinitionsTest`.
