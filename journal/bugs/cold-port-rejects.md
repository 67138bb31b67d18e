# An idle port rejected what a busy one took

**Found by** a model tester.

**How it showed.** Every engine stalled for 0.7 s. A mass cancel at an HTTP port that had been idle got `unreachable` after 0.38 s, while a port in use held it and carried it out.
A first WebSocket `subscribe` could get `no_primary` in the same way.

**Cause.** Each port had a core with links of its own. Those cost the replicas so much that a core existed only while it was used, and a new one knew no firm or instrument until it had heard a shard.

**Fix.** All ports share [the same few cores](../gateway-cores.md), and each runs from the start. An idle one costs the replicas little. At first the fix was [one uplink](../uplink.md) for many cores.

**Test.** `PortsOfOneGatewayTest`. Its subscription failed before the fix. Its mass cancel already passed, since a mass cancel no longer needs a shard to have named its firm.
