# One name that did not resolve held up every dial

## Found by

The model tester of the platform.

## How it showed

The Java client took 7.5 s to leave a lost site whose name server was gone too.

## Cause

A loop ran all its lookups in order, on one thread.

## Fix

`Resolver` gives each name one lookup at a time, on a thread of its own. While it hangs, or if it fails, the name is dialled at its last known
address.

## Cost

A thread for each name that is being looked up.

## Test

`ResolverTest`.
