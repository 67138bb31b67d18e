# Giving a firm more accounts stopped its clients for good

## Found by

The model tester of the clients.

## How it showed

Raising `last_account` closed the firm's sessions with BAD_KEY, which both libraries take as final.

## Cause

One cause, `REVOKED`, stood for a key that was gone and for a changed range of accounts.

## Fix

A session whose key still opens its firm ends with UNAVAILABLE.

## Cost

None.

## Test

`FailuresTest.onlyARevokedKeyEndsASessionForGood` and `KeysTest`.
