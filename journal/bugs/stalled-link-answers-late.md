# An attempt on a link that had stalled was left open for over 2 s

**Found by** the simulator, in 5 of 20,000 seeds.

**How it showed.** A shard had no primary, and a cancel had no answer for 2,000 to 2,008 ms. Its caller had been told at 1.9 s that its fate was unknown.

**Cause.** A gateway holds a cancel for 1.5 s from when it reads it. In four seeds a cut had held the bytes for about half a second, too short for the client to leave. In the fifth the gateway paused before the read and again before the answer. The client then left only just after 2 s.

**Fix.** If heartbeats or its own pings have been held up since the attempt was sent, the Java client leaves at 1.9 s, which ends the attempt as unknown. It doesn't do so always, since `check` would then miss a gateway that loses an answer.

We rejected a shorter limit in the gateway for input that follows a silence. A client may be silent for a second by right, and its cancels would then be given up during takeovers that they now outlast. So other clients still need a limit of their own, as the promises say.

**Cost.** An answer between 1.9 and 2 s after a stall is not waited for.

**Test.** `SlowGatewayTest.itIsLeftWithinThemIfItsInputHasStalledMeanwhile`.
