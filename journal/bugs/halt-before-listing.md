# A setting for an unlisted instrument closed every WebSocket status feed

## Found by

The model tester of deployment and upgrades.

## How it showed

`instrument halt NEWCO`, or `cancel-only --all`, with NEWCO only in the operator's file, closed the whole-venue status feeds at every gateway, and
broke `journal controls`.

## Cause

The commands took the file's instruments for listed ones, and the feed closed a connection that met an instrument with no terms.

## Fix

`--all` leaves out what only the file has, and says so. A command that names such an instrument lists it in the same command, ahead of the setting,
and `list` really lists it. Before a shard's first seed the file is all that there is, so it still counts then. Feeds skip a setting that is stored
for an unlisted instrument, `journal controls` shows it by ID, and `list` doesn't give that ID out. The primary needs no check of its own, since a
listing that was read is for good.

## Cost

None.

## Test

`OperatorCommandsTest.anInstrumentThatOnlyTheFileHasGetsNoSettingUnlessItIsListed`, and
`TradingStatusTest.aSettingForAnInstrumentThatWasNeverListedClosesNoFeed`.
