# In a one-way cut a gateway said `reachable` for 1.2 s

**Found by** the model tester who recorded clients through faults.

**How it showed.** With South unable to send to North, South's heartbeats called the shard reachable. Orders sent there got `Unknown`,
and cancel-on-disconnect took a connected client's orders before the client had a reason to move.

**Cause.** `reachable` meant only that the gateway heard the primary. It learned the rest when the replica closed the link.

**Fix.** Each status says how long the replica has not heard the link, and a gateway pings three times in a takeover timeout. A link
counts as lost 1.5 timeouts after the last status that had heard it, so about 260 ms into the cut. That time is on the gateway's waking
clock, so its own pause doesn't count. How soon a client then moves is [the libraries' part](cut-cancels-before-java-moves.md).

**Cost.** Up to 25 pings a second on each link, in place of 2, and a field in the shard protocol. Speed was not measured.

**Test.** `GatewayLinkTest.aGatewayThatHearsThePrimaryAndIsNotHeardSaysSoAndRejects`.
