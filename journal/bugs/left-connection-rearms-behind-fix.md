# A connection that was left switched cancel-on-disconnect back on behind a FIX logon

**Found by** a tester, on real processes.

**How it shows.** A library has the option and has not acted, and its gateway is paused. The session places orders over FIX without the option. When the gateway goes on, they are cancelled.

**Cause.** The library's [generation](../generations.md) is its start's time, which the journal had never seen. The FIX logon's was only just above the journal's, and so lower. Both had one, so no fence applied.

**Fix.** A FIX logon's generation is at least the time of day. The mark keeps the latest such time, so that FIX logons stay in order among gateways whose clocks differ.
The time of the mark's own entry would have needed no field, but it can fall at a takeover.

**Still open.** A connection that has not acted on the shard still wins if its number is ahead of the gateway's clock at the FIX logon.
To close that, the fence must apply between a generation that a client gave and one that a gateway took.

**Test.** `MoveTest`, where the open case is expected to fail.
