# A restart from cursors that lacked a shard missed its reports

**Found by** a developer of the client libraries, by reading, and then shown against scripted gateways in Java and Python.

**How it showed.** A program saved its cursors before its gateway had given a position for every shard. After a restart from them, that shard started from now, so the fills in between were never heard.
A program that saves only when it hears a fill may keep such cursors for long, while it rests orders on that shard.

**Cause.** `connect` waits only a second for a shard, and no longer than the first fill. The saved cursors left the shard out, which means "from now".

**Fix.** Saved cursors name every shard. One that has yet to be heard has position 0 and the time of the client's first logon. The next client replays it, and leaves out the reports before that time.
The time is the gateway's, from a new field of the logon's answer, so a client's wrong clock hides nothing.

Making `connect` wait for every shard would let one that is down keep a program from all the others. A replay without the time would deliver fills from before the program's first start.

**Cost.** Such a restart reads the shard's whole history. The cut is as exact as the venue's clocks agree. 0.1.0's Java client refuses to parse such cursors, and its Python client would hear the whole replay.

**Test.** `ReportStreamTest.cursorsThatWereSavedBeforeAShardWasHeardResumeItFromTheFirstLogon`, and `test_session.py`.
