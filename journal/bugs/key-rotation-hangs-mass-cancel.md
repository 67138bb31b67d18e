# Revoking a firm's old key dropped an HTTP mass cancel that was sent with its new one

## Found by

The model tester of HTTP and WebSocket.

## How it showed

The mass cancel was never sent or answered, and other requests with the new key got 504.

## Cause

A shared session kept the login of the request that opened it, and so ended with that key.

## Fix

A shared session belongs to the firm (`Login.forAnyKey`), and ends only when the firm has no key left or its accounts change. Each request's own key
is checked.

## Cost

None.

## Test

`FailuresTest.aSessionThatKeysShareOutlivesTheKeyThatOpenedIt`.
