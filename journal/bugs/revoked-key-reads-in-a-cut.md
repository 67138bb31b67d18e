# A revoked key still read at a gateway that was cut off

**Found by** a model that read the manual.

**How it showed.** A key was revoked while a site was cut off. It logged on there, and read that site's history, for as long as the cut lasted. It couldn't trade.

**Cause.** No news reaches the gateway, so it can't tell that key from a good one. It trusted its keys for ever.

**Fix.** After 5 s with no shard's primary in reach, it doubts every key. Logons and HTTP requests get a retryable answer, as at a gateway that starts in a cut, and replays wait.

Open sessions stay, and a numbered one may still log on by the binary protocol or a WebSocket. It learns its accounts and the instruments, but gets no reports.
Refusing those too was tried, and `GuardStoriesTest` failed: a session must be able to ask for cancel-on-disconnect there, and to be connected when its grace period starts again.

**Cost.** A site that outlives the other two looks the same from inside. Its firms have 5 s to fetch their last fills, and get the rest once an operator has recovered it.
A revoked key has those 5 s too. With none, every takeover would refuse logons.

**Test.** `DirectoryTest.aKeyThatIsRevokedOutOfItsReachStopsToo`, and the simulator's `KeysTest.longAfterACutNoKeyReadsReportsThoughAGuardedSessionMayWaitThere`.
