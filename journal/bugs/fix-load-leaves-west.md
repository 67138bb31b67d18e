# Each FIX load had 32 to 64 disconnects

**Found by** a model tester, with `load --via fix`.

**How it showed.** Only with West's clients, in a run's first and fifth seconds. West's p50 could be 5 ms, which West can't have.

**Cause.** The load's FIX runs under the Java library, which dials one more gateway every 50 ms and takes the first to accept. A FIX Logon is journaled, which from West takes over 200 ms.
So West's sessions landed in North, tried to move home, and lost the race again. The venue did nothing wrong.

**Fix.** A session gives one gateway 0.5 s before it tries another (`dialects/fix/Initiators`). West's p50 is now 78 ms, with no disconnect.

**Test.** None: it is the load generator's, and needs real delayed links.
