# After a move to a gateway that had just died, the Java client dialled no other for seconds

**Found by** the simulator, in seed 189, once another fix had changed its timing.

**How it showed.** A client left North for its home in South, 70 ms after South lost power. Two seconds later it had no gateway, and its orders no answer but rejects.

**Cause.** A move gives its target a head start of twice the time that the probe's logon took. A logon that had spanned a fault made that seconds.

**Fix.** The head start is no longer than the silence after which a gateway counts as lost.

**Cost.** None.

**Test.** `GatewayChoiceTest.aMoveToAGatewayThatHasJustDiedEndsSoonHoweverSlowItsProbeWas`.
