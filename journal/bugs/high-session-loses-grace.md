# A session numbered from 64,001 lost its orders though it was back in time

**Found by** a model tester, on real processes.

**How it showed.** With shard 0 down, session 64,500 moved in 13 ms. Its order on shard 1 was cancelled on disconnect.

**Cause.** Only shard 0 knew that the number was no FIX name's, and until it answered the session was not called present.

**Fix.** Every shard gets a copy of a number's owner, so such a session, or a name, is whole again without shard 0. One that still waits keeps a guard alive, and arms none.

**Cost.** One read on each shard at such a logon.

**Test.** The gateway's `SessionRecordsTest`, and `NotesTest.aNameLogsOnAgainWhileTheFirstShardIsAway`.
