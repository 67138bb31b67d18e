# Giving a firm account 2147483647 hid every session's marks

## Found by

The model tester of deployment.

## How it showed

After that edit of the venue file, every FIX session got FirstLogon, and never the fills from while it was away.

## Cause

Marks and claims were kept on account 2147483647, or on each firm's first account while the venue file gave that one an owner. An ID belongs to its account, so the edit hid them all.

## Fix

Notes are always written to 2147483647, and clients' IDs there can't begin with `~`. If the journal has ever given that account to a firm, each first account that the session's firm has had is searched too, and the latest note counts.
Refusing the account would have stopped venues that have it.

## Cost

Such a venue makes more lookups at each logon. The firm that owns the account loses IDs that begin with `~` there.

## Test

`NotesTest.notesAreFoundOnEitherAccountOnceTheLastHasAnOwner` and `theOwnerOfTheLastAccountCanNeitherForgeNorReadANote`.
