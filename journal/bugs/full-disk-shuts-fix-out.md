# Under 512 MB of disk, no FIX session can log on (open)

**Found by** a model tester.

**How it showed.** With 400 MB free on all three disks, every Logon, a drop copy's too, ended after 4 s with "no shard has answered". So a firm that reconnected could not get its missed fills, resubmit or ask for a status. Nothing was lost.

**Cause.** A logon journals its mark again, and a mark is a cancel, which such a shard rejects with `DISK_FULL`.

**Open.** The Logout now names the cause, which is no fix. No fix has been built. The reject itself shows that the mark that was found is the last, but a logon that skipped the write would lack four other things:

- A reset of the numbers must be stored, or the next logon [skips requests](fix-reset-skips-requests.md).
- A new session must have a mark, or its next logon would again start from now, and miss reports.
- The ceiling must rise, or an engine without NextExpectedMsgSeqNum refuses the next Logon's answer as too low.
- The entry's position bounds what needs PossResend. A fresh query could give that instead.

So the write could be skipped only for a session that has a mark and whose numbers go on, or a drop copy that has one. Letting marks use the last 512 MB would serve all, but needs a ration, or logons could fill the disk.

**Test.** FIX's `FullDiskTest.aSessionCanLogOn` is expected to fail. `aRefusedLogonIsToldWhy` covers the Logout, and goes with the fix.
