# `journal controls` left out 0.1.0's listings

## Found by

The model tester of deployment and upgrades.

## How it showed

An instrument that an operator had listed on 0.1.0 had no row.

## Cause

Every unsigned definition was taken for a venue file's, and 0.1.0 signed nothing.

## Fix

A seed begins with the firms, so an unsigned listing before a shard's first firm is an operator's.

## Cost

None.

## Test

`ControlsTest.anUnsignedListingFromBeforeTheSeedWasAnOperatorsAndASettingWithoutAListingIsShownById`, in `ops/inspect`.
