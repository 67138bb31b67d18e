# Before Java 17.0.14, nothing was archived to a configured folder

## Found by

A model tester of platforms.

## How it showed

On 17.0.11 the log said `cannot create the folder .../archive/files`, and the fast disk filled.

## Cause

Those JDKs' `Files.createDirectories` throws for a link to a folder.

## Fix

`FileDisk.createFolders` leaves a folder that is there alone. The venue's and a local cluster's folders use it too.

## Cost

None.

## Test

`FileDiskTest.aLinkToAFolderIsAFolder`, which fails without the fix only on such a JDK.
