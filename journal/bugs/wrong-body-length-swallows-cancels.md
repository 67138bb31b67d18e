# A wrong BodyLength swallowed the cancels behind it

**Found by** a model tester.

**How it showed.** A Heartbeat claimed 900,000 bytes, and the 200 sound cancels behind it got no answer for 20 s. A claim under the limit did the same to a quiet session, until enough bytes had followed.

**Cause.** The reader believed a length that no CheckSum had vouched for, and waited for that many bytes or skipped them unread.

**Fix.** Such bytes are walked field by field (`FieldWalk`). A trailer that another message follows ends the message there. The walk skips data fields by their own lengths, so a message inside one is never read.

**Cost.** A message that arrives in parts is walked once for each. A whole one is not.

**Test.** `SessionLevelTest.aBodyLengthThatIsTooGreatSwallowsNoLaterMessage`, and `WireTest.aMessageInsideADataFieldIsNeverReadWhereverTheBytesAreSplit`.
