# A program whose logon reached no shard outranked a later one

**Found by** a model's review of the [ranks](../generations.md#ranks) and their tests.

**How it showed.** The earlier of a session's two programs won in these cases:

- A raw client invents its generation, and a FIX logon is ranked before any shard has heard of that number.
- A library logs on where no shard can be reached, and dials again before it has had an offer. It then counted from that last logon.
- The later program starts within about 1 s of such a library.

**Cause.** Ranks follow the order in which shards hear of programs, which a cut can make the reverse of the order in which they started.

**Fix.** A generation comes with its program's [age](../generations.md#ages). Where that proves the numbers to be the wrong way round, the primary and the gateway go by the starts.
It replaces the [rank 0 of a late offer](late-offer-ousts-later.md).

**Tried.** A FIX logon's generation was once at least the time of day. That beat a number taken from a clock, [unless the clock was ahead](left-connection-rearms-behind-fix.md).

**Cost.** 24 bytes in each arrival. Nothing is journaled. Two programs that start within a round trip of each other still go by their ranks.

**Test.** `MoveTest` for the first case, and `RankedProgramsTest` for the others.
