# Under 512 MB of disk, no FIX session could log on

**Found by** a model tester.

**How it showed.** With 400 MB free on all three disks, every Logon, a drop copy's too, ended after 4 s with "no shard has answered". So a firm that reconnected could not get its missed fills, resubmit or ask for a status. Nothing was lost.

**Cause.** A logon journals its mark again, and a mark is a cancel, which such a shard rejects with `DISK_FULL`. With more room, marks shared a firm's ration for cancels of unknown orders, so a firm that had spent it could not log on to cancel its open ones.

**Fix.** A gateway's note that this ration has no room for gets a second one: for each firm, a sixteenth of what is left until the replicas stop at 256 MB. At 400 MB that is about 36,000 marks.
A session that retries a rejected request would spend one each second, so after a `DISK_FULL` it is asked for a receipt only every 30 s.

Not taken: a logon that skips the write. It would lack three things:

- A reset of the numbers must be stored, or the next logon [skips requests](fix-reset-skips-requests.md).
- A new session must have a mark, or its next logon would again start from now, and miss reports.
- The ceiling must rise, or an engine without NextExpectedMsgSeqNum refuses the next Logon's answer as too low.

**Cost.** Marks bring a full disk nearer to 256 MB. A session that loses its connection after a `DISK_FULL` gets up to 30 s of reports twice, with PossResend.
A firm that has spent both rations is still refused, and told why. Under 512 MB a cancel gets `DISK_FULL`, as on every interface.

**Test.** FIX's `FullDiskTest`, and in `RoomTest` `gatewaysNotesHaveARationOfTheirOwnOutOfWhatCancelsMayNotUse` and `aFirmThatHasSpentItsRationOfCancelsCanStillKeepNotes`.
