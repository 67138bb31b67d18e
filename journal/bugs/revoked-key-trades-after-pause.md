# Orders sent after `key revoke` had succeeded entered the book

**Found by** the model tester of remainders.

**How it showed.** A gateway was paused for 0.4 s during a revocation. Two orders that were sent after the command had exited then rested.

**Cause.** Only gateways check keys, and the woken one read its client before the directory's news.

**Fix.** Each channel tells the primary how much of the directory its later requests were let in by (`Heeds`). The primary rejects a firm's requests from a channel that lacks that firm's latest loss of a key or account (`AccessLosses`). The gateway never sends again what an ended key left waiting (`SessionAccess`). One more test for a recent pause would only have narrowed the window.

**Cost.** The firm's other sessions may get a retryable reject while the news travels. Gateways of 0.3.0 say nothing, and are trusted as before.

**Test.** `KeysTest.nothingSentAfterARevocationIsSequenced`.
