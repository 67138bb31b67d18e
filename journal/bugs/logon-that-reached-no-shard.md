# Open: a program whose logon reached no shard can outrank a later one

**Found by** review of the [ranks](../generations.md#ranks) and their tests.

**How it shows.** The earlier of a session's two programs wins in these cases:

- A raw client invents its generation, and a FIX logon is ranked before any shard has heard of that number.
- A library logs on where no shard can be reached, and dials again before it has had an offer. It then counts from that last logon.
- The later program starts within about 1 s of such a library.

**Cause.** Shards can order only what they have heard of. Until then only the connection's gateway knows [when it logged on](late-offer-ousts-later.md).

**Tried.** A FIX logon's generation was once at least the time of day. That beat a number taken from a clock, [unless the clock was ahead](left-connection-rearms-behind-fix.md).

**Test.** `MoveTest` for the first case and `RankedProgramsTest` for the second, both expected to fail.
