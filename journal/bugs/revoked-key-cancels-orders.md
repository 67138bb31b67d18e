# A revoked key could have a session's orders cancelled

**Found by** the model tester of the fixes.

**How it showed.** A gateway was paused or cut off during a revocation. The key then logged on there with cancel-on-disconnect, and the session's orders went once the gateway was back.

**Cause.** [The primary's check](revoked-key-trades-after-pause.md) left presences out, and an [owed guard](option-at-logon-never-armed.md) outlived its key.

**Fix.** The primary arms no guard for a channel that lacks the firm's latest revocation. The gateway drops what it owes for an ended key.

**Cost.** Such a channel can still write a session's record: its rank and its FIX marks.

**Test.** `KeysTest.nothingSentAfterARevocationIsSequenced`, with a guard.
