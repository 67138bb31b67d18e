# A holder freed an engine without telling it that its namesake had run

## Found by

A model tester, by reading. The simulator and the model then showed it. [Pledges](../pledges.md) has the terms.

## How it showed

1. With North away, West pledges to South, and freezes.
2. That engine is started on a second machine, heals, acks with South, and is lost.
3. North returns. South hears it and pledges to it, and they are cut apart before North has heard South.
4. The first engine thaws and asks South to let go, which it does. West and North go on without those acks.

## Cause

A former engine stops at the first status that names a later run, and a giver waits for a status before it believes a release. But a holder that shuns the giver sends none, so its word was taken bare.

## Fix

Such a holder names the last life that it heard in that seat, in a field that the message already had. The giver is freed only if that life is its own.

## Cost

A holder that runs 0.5.0, or has forgotten the giver's life, names none. While it shuns the giver, only the keeper can free that one.

## Test

`NamesakeTest.aHolderThatShunsTheSeatFreesNoEngineThatANamesakeHasFollowed`, and the model's `without=names-life`.
