# A venue file that arrived unreadable was never read again

## Found by

The model tester of deployment and upgrades.

## How it showed

A file with a revoked key was renamed into place as root's. After `chown`, the key still traded.

## Cause

The watch marked a version as read even when reading had failed, and `chmod` and `chown` make no new version. A model that read the code also saw that
`sudo halyard key revoke` made just such a file, since a replaced file kept its mode and not its owner.

## Fix

Only a file whose text is at fault counts as read. Any other failure is tried again five times a second, and logged once. A replaced file keeps its
owner and group. If it can't, and others may not read it, the command fails and changes nothing.

## Cost

None.

## Test

`VenueWatchTest.aChangeThatMetAPassingFaultIsTriedAgainAndReportedOnce`, and `VenueEditTest.aFileThatRootChangesKeepsItsOwner`, which needs root.
