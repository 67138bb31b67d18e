# A starved replica's link to West kept closing

**Found by** starved real processes, during the search for [another bug](sightings-outgrow-peer-link.md).

**How it showed.** The link kept closing for 13 s, once with "a lane carried more than parcels". Those logs didn't say why.

**Cause.** A link that is silent for eight takeover timeouts is replaced, and a long turn made it look so from both ends. The peer heard no heartbeat meanwhile. And the busy replica excused only four timeouts of a turn, so it
closed links whose input it had yet to read, and stopped leading because "no backup answers". Each new link to West then cost nine handshakes on that same thread.
The message was West's refusal of a lane whose link it had just closed.

A simulated turn of 3 s shows the closing. That the old run went this way is an inference: starved engines do take turns of 0.7 to 1.7 s.

**Fix.** A busy thread [stays heard](known-15-cold-venue-takeovers.md), and excuses the whole of such a turn. A replica logs why it drops a link.
Afterwards, four overloads of starved clusters closed no link between live replicas.

**Cost.** None.

**Test.** `LongTurnTest.oneThatIsBusyForSecondsDoesNotTakeItsUnreadPeersForLost`.
