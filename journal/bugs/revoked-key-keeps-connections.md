# HTTP connections outlived their key's revocation

## Found by

The model tester of HTTP and WebSocket.

## How it showed

8,192 connections with a revoked key kept the firm's places, so its new key got 429. They were also served on public routes without the strangers'
limits.

## Cause

A connection's first key was checked once, and nothing undid that.

## Fix

Every request's key is checked. A connection remembers the latest key that it showed, and becomes a stranger when that is revoked. It is not closed
unless the strangers are at their limit, since it may be about to send the new key.

## Cost

A digest for each public request that has a key.

## Test

`KeysTest.connectionsOfARevokedKeyAreStrangersAndLeaveTheNewKeyItsPlaces`.
