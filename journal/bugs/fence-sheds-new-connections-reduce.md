# Open: just after a move, the new connection's actions can be rejected

**Found by** the audit, as reduces that got OVERLOAD long before they expired. The [connection fence](../fences.md) causes it.

**How it shows.** A session first acts in South, closes, and at once sends a reduce in West. It gets a retryable OVERLOAD. Nothing is lost or reordered.

**Cause.** West's gateway hears of the old connection's fence only after the new connection's input, and so takes the new one for the one that was left.

**Fix to try.** Let a connection that was opened after the fence was raised wait and prove itself, in place of the refusal.

**Test.** `ReconnectOrderTest.theNewConnectionIsNotShedForTheOldOnesFence`, which is expected to fail. The audit's check of cancels first also fails on it.
