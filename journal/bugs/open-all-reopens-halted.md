# Closing and opening the venue reopened a halted instrument

## Found by

A model tester of the operator's tools.

## How it showed

After `instrument halt X`, the manual's `cancel-only --all`, `end-of-day` and `open --all` let X trade against its old orders.

## Cause

An instrument had one state, which `--all` overwrote.

## Fix

The journal keeps [the venue's state apart from each instrument's own](../operator-commands.md#closing-the-venue), and `--all` gives each the stricter.

Its first version still reopened a halt from 0.2.0 once all the other instruments had been named, as another model tester showed: the halt then looked like that of the whole venue.
So a command by name now first records what the earlier release left.

## Cost

One more entry for each instrument that a command names, and for each shard with `--all`.

## Test

`OperatorCommandsTest.closingAndOpeningTheVenueLeavesAHaltedInstrumentHalted`, and `VenueStateTest` for what earlier releases left.
