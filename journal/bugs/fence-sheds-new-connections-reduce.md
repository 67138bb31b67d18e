# Open: just after a move, the new connection's actions can be rejected

**Found by** a search for why the audit's reduces got OVERLOAD, which had [another cause](reduce-shed-behind-repeat.md). The [connection fence](../fences.md) causes it.

**How it shows.** A session first acts in South, closes, and at once sends a reduce in West. It gets a retryable OVERLOAD. Nothing is lost or reordered.

**Cause.** West's gateway hears of the old connection's fence only after the new connection's input, and so takes the new one for the one that was left.

**Why it stays.** A gateway can't order a fence and a connection's opening within the trip between the sites, and the primary refuses what was sent before the gateway heard anyway.
We weighed two fixes. Letting a young connection go on after 100 ms would sequence an abandoned one's action late whenever its close is lost.
Waiting for later input, as proof that it is in use, keeps the order, but turns an idle client's prompt reject into one after 400 ms. A retryable reject does the least harm.

**Test.** `ReconnectOrderTest.theNewConnectionIsNotShedForTheOldOnesFence`, which is expected to fail. The audit's check of cancels first may fail on it: on a starved machine, one reduce sent right behind a logon was shed.
