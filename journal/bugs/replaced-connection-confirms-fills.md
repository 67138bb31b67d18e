# A replaced FIX connection confirmed fills that its successor never got

**Found by** the model tester of FIX.

**How it showed.** A program took a session over at another gateway, and was away while its order filled. The old connection answered the TestRequest, so the fill was never replayed.

**Cause.** Any connection wrote its receipts over the session's mark.

**Fix.** Every logon writes the mark, so a connection that finds another's there writes no more, and is logged out. An idle one looks every few seconds. Drop copies do the same.
From level 7 a mark has its connection's logon time. An earlier logon that reaches a shard late then takes nothing, and a mark written over 250 ms after a known takeover counts only up to where its connection began.

**Cost.** A read of each shard's record every 2 to 5 s for a session with nothing to confirm, and about 30 bytes in each mark. An abandoned Logon that is journaled late logs the live connection out once.

**Since then** [ranks and positions](../one-holder.md#fixs-marks) have replaced those times, and an abandoned Logon logs nobody out.

**Test.** Three cases of `ReceiptsTest`, and `FixMarksTest`.
