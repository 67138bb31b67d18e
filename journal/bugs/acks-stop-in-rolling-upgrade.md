# Open: acks once stopped for 7.5 s in a rolling upgrade

**Found by** [`scenario rolling-upgrade`](../rolling-upgrades.md), on an overloaded machine.

**How it showed.** While South's disk was replaced, acks stopped for 7.5 s with a primary in place, and 40,090 answers were late. Engines and gateways took 0.7 to 1.7 s over single turns.

**Cause.** Not shown. Two bugs that have since been fixed fit it. [A long turn closed peer links](busy-replica-closes-links.md), and with South away, acks stop without the link to West.
And late answers bring [resubmissions that kept an overload going](resubmissions-bury-the-venue.md).

**Tried.** Two runs at 10,000 actions a second, with the second of those fixes and half of the first.

| cores | result |
| --- | --- |
| 4 | Passed. That step's gap was 53 ms, and the longest of the run 1,002 ms. |
| 2 | It came to its last step, and ran out of time there, so it printed no gaps. While South was emptied, no primary changed and no link between live replicas was dropped for silence. |

**Test.** None.
