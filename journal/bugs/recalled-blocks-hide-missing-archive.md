# Recalled blocks hid a missing archived file from `verify`

## Found by

A model that read the code.

## How it showed

Reproduced in a test: with an archived file deleted and its blocks recalled to the fast disk, `verify` found nothing. A start drops those blocks.

## Cause

`verify` read blocks as any reader does, from the fast disk first.

## Fix

It also checks each of the archive's files against its stub, as the engine's scrub does.

## Cost

`verify` and `backup` read the archive once more. The time was not measured.

## Test

`ArchivedHistoryTest.blocksThatWereRecalledDoNotHideAMissingFileOfTheArchive`.
