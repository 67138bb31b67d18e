# The libraries called a listed symbol invalid

## Found by

The model tester of the clients.

## How it showed

At a gateway that was out of touch, a good order raised `Invalid`.

## Cause

A partial listing was taken for the whole.

## Fix

Python raises `Rejected` for a symbol that a list with `missing_shards` lacks. Java's `submit` rejects an unknown symbol until a gateway has reached every shard.

## Cost

A misspelt symbol looks retryable while a shard is away.

## Test

`test_a_symbol_is_invalid_only_if_every_shard_was_heard`, and `HalyardClientTest.aSymbolIsNotCalledUnlistedWhileAShardHasNeverBeenReached`.
