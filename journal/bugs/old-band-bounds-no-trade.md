# A band set by 0.1.0 didn't bound trades until an operator renewed it

## Found by

It was a known issue (K11).

## How it showed

Reproduced with the venue that 0.1.0 stored: after the upgrade its band was still of the old kind, which a market order may trade through.

## Cause

Old journals must replay as they were matched, so the old entry keeps its meaning. Only `instrument limits --renew` replaced it.

## Fix

A new primary journals each old band again as a new one, after it has read the journal's end and before it admits any order. `--renew` is gone.
`journal controls` shows each renewal as a row with no operator.

## Cost

One entry for each old band, once. Scripts that pass `--renew` must drop it.

## Test

`RuleChangesTest.aNewPrimaryRenewsTheBandsOfTheFirstReleaseBeforeAnyOrder`, and `ReleasedVenueTest`.
