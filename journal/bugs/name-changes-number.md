# A listing gave a FIX name another session number

## Found by

The model testers of FIX and of deployment, the second as `listing-renumbers-fix-name`.

## How it showed

Shard 0 had no instrument, and then got one. `DESK-A` went from session 64406 to 64407, and never heard of its orders again.

## Cause

Claims were kept on the first shard that has an instrument now.

## Fix

`VenueNote` keeps them on the first shard whose first seed had an instrument, which the journals and checkpoints of earlier releases already record. Lower shards are read too, and take precedence, since an earlier release may have moved there.
Writing to whichever shard is first, after a search of all, would race with the listing.

## Cost

No format changes. On such a venue, a logon by name needs each shard up to that one.

## Test

`NotesTest.aNameKeepsItsNumberAndACopyItsFillsWhenTheFirstShardGetsItsFirstInstrument`. `aClaimThatAnEarlierReleaseMadeAfterSuchAListingStands` guards the upgrade.
