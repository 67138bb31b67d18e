# `key revoke` failed on a file with a tab before `=`

## Found by

The model tester of the operator's tools.

## How it showed

It refused a valid file. `credentials`, on a file that it could not edit, also replaced a working `.pem` before it failed.

## Cause

The patterns allowed only spaces, and credentials were written before they were listed.

## Fix

Tabs are allowed. Credentials are written once the edited text is known to be right.

## Cost

None.

## Test

`VenueEditTest.tabsMayStandAroundTheEqualsSign` and `credentialsThatCannotBeListedReplaceNone`.
