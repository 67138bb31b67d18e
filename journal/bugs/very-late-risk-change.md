# Open: a very late copy of a risk change undoes a later one

**Found by** a model that read the journal.

**How it shows.** A firm sends `unblock`, then `block` and 4,095 more changes. A copy of the `unblock` that comes after those lifts the block.

**Cause.** A shard remembers only each firm's last 4,096 requests. [Trips no longer count among them](trips-revive-old-unblock.md).

**What would fix it.** Risk changes could go into the ID index, as mass cancels do, which would change their events. That has not been tried. A longer list would only move the limit.

**Test.** `TripsTest.aChangeIsKnownHoweverManyFollowIt`, which is expected to fail.
