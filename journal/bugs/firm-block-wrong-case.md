# `firm block ACME` blocked `acme`

## Found by

The model tester of storage.

## How it showed

With both names in the venue, the wrong firm's orders were cancelled, and no spelling reached the other.

## Cause

Names are unique with their case, but the command took the first that matched without it.

## Fix

An exact match comes first, from the file or else the journal. Another case is taken only if it fits one firm, and otherwise the command names both
and changes nothing. Such pairs stay legal, since names are for good.

## Cost

A name in another case needs every shard in reach.

## Test

`OperatorCommandsTest.aFirmIsFoundByItsExactNameFirst`.
