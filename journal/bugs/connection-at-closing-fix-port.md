# A connection that came as the FIX port closed stopped a simulated gateway

**Found by** the [simulator's text clients](../text-simulator.md), in one seed of about 5,000.

**How it showed.** The gateway failed with "channel not registered to an event loop".

**Cause.** A cut-off gateway closes its FIX port, and any connection that still comes. It did so during the channel's set-up, which is before Netty has registered it.
It has not been seen on real sockets, where closing a listener drops its backlog.

**Fix.** The channel is closed in a later step. The HTTP port already waits so.

**Cost.** None.

**Test.** `FixCutOffTest.aConnectionThatComesAsThePortClosesDoesNotStopTheGateway`.
