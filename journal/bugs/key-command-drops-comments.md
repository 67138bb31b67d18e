# `key add` and `key revoke` deleted the comments in a list of keys

## Found by

The model tester of deployment and upgrades.

## How it showed

A list with one digest and its owner's name on each line became one line with no comments.

## Cause

The edit replaced all between the brackets, and its pattern ended at a bracket inside a comment.

## Fix

`DigestList` adds or removes only the one digest and its comma, for firms' keys and operators' alike. A revoked key's comment stays too.

## Cost

None.

## Test

`VenueEditTest.commentsInAListOfKeysStay`.
