# Any exception ended a gateway, and so did events with a right checksum and wrong contents

## Found by

A model that read the code, and the fuzzing notes (K19).

## How it showed

A scripted replica sent a block with an unknown tag and a mended checksum, and the gateway's loop stopped. The FIX port did the opposite, and went on
after an exception with a core that might be half changed.

## Cause

Nothing told one connection's failure from the core's.

## Fix

There are two lines. An exception in an adapter closes that connection: `GuardedClient` catches those in the core's callbacks, and the client then
hears nothing but its end, so it sees no gap. An exception that cut code of the core short makes the core start anew with fresh shards, and its
sessions get UNAVAILABLE. The stack trace tells which it was. A try block in each of `Session`'s methods would be forgotten in the next one. An
adapter's failure with no known connection closes all of that port's.

A page of history is read through before it is used, so a reader that comes back for a bad block costs that replica's link and not the core again.
Live blocks are still read once.

Only the real loop survives. `Loop.survive` throws on any other, so the simulator and the fuzzers fail as before.

## Cost

A catch-up from a replica decodes its pages twice; not measured. A bad live block makes every session of that core log on again.

## Test

`FailuresTest` and `PeersTest.aFailureClosesOnlyItsConnection`.
