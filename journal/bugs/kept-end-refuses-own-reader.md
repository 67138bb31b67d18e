# After a `resume`, a cursor was refused for a report that the new era gave it

**Found by** the simulator: `./halyard simulate --clients binary --seed 509652` at commit 772e6219. Later commits may not repeat it.

**How it showed.** North resumed shard 0 with an empty stand-in. A client was then refused: "all after position 314 is void". Nothing that it had been told was lost.

**Cause.** A cursor takes a report's era from the epoch in which the entry was journaled, though the report may be given in a later era. A trace of the seed showed these steps:

1. All three replicas were at position 314 when South and West lost their disks. North's journal got one more entry in epoch 9, which it never knew to be final, and of which no client heard.
2. The override kept that entry as position 315, and [marked it as in doubt](resume-revives-deposed-tail.md).
3. The client logged on again, and its cursor passed the check. In era 1, it then got a report of position 315, with epoch 9. So its cursor said era 0, `seen` 315.
4. Under 8 ms later, before a heartbeat or another report had told it the era, the resume of shard 2 closed its connection.
5. That cursor is just what a client would hold that had seen another entry at 315 in a lost history, so the gateway had to refuse it.

The refusal is needless, and the simulator is right not to expect it. A client that [follows the cut](../../docs/sessions.md#when-history-is-lost) undoes the report and gets it again. The simulator's client doesn't, so this seed's final checks did not run.

**Fix.** Once a cursor of an earlier era has passed its check, the gateway sends a heartbeat ahead of the stream, on the binary protocol and on a WebSocket. Released clients already take the era from it. Pages of fills, clearing streams and FIX marks have cursors that the gateway makes.

**Not chosen.**

- **Let the client take the era from its logon.** The cursor may not have been checked by then, so a void one could pass into the new era.
- **Give reports the present era,** as a page of fills does for its cursor. That needs a new field and new clients, since a report's epoch must be the same in every copy.

**Cost.** One more heartbeat for each such cursor.

**Test.** `DeposedTailTest.soDoesOneFromItsFirstReportOfTheEndThatWasKept`, for the binary protocol.
