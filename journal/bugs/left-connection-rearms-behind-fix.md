# A connection that was left switched cancel-on-disconnect back on behind a FIX logon

**Found by** a model tester, on real processes.

**How it shows.** A library has the option and has not acted, and its gateway is paused. The session places orders over FIX without the option. When the gateway goes on, they are cancelled.

**Cause.** The library's [generation](../generations.md) is its start's time, which the journal had never seen. The FIX logon's was only just above the journal's, and so lower. Both had one, so no fence applied.

**First fix.** A FIX logon's generation was at least the time of day. A connection whose number was ahead of the gateway's clock still won.

**Fix.** Each shard journals a connection's [rank](../generations.md#ranks) when it arrives, and a FIX logon gets a higher one.

If the earlier logon [has reached no shard](logon-that-reached-no-shard.md), its date decides.

**Cost.** One entry on each shard for each FIX logon.

**Test.** `MoveTest`.
