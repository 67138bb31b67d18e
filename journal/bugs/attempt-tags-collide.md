# Open: a used ID is called no repeat if two attempts draw the same tag

**Found by** the model developer who added [the tags](../attempt-tags.md), by reasoning. No run has shown it.

**How it shows.** A program sends an ID that another has used. Once in 500 million times both have the same tag, and the receipt has `repeat` false. Its outcome is right, and no second order is made.

**Cause.** A tag has 29 bits, and each program draws its own.

**Why no fix is possible with drawn tags.** Take a call that is in doubt. In one run its first attempt was sequenced. In another that was lost, and another program's equal action with the same tag was sequenced.
The journal and the ack are the same in both, and the right flags differ.

| option | why not |
| --- | --- |
| A longer tag. | It makes a collision rarer, and doesn't end it. It changes both protocols, and lengthens every stored action. Not built. |
| Tags that the venue gives out. | They must be unique for as long as IDs are remembered, so they would be longer too, and a logon would have to wait for a primary. Not built. |
| Call an ack a repeat if the reports had passed its position before the call. | It leaves the collisions in a race. Positions are also given out again after a cut, so it risks a commoner wrong flag. Not built. |
| A call that was never in doubt believes the gateway's flag, whatever the tag. | It would leave only calls in doubt, and races. Tried in the Java library, where `SubmissionTest` and `OriginalAckTest` pass with it, but no run of the simulator was finished. Not kept: the gateway says `repeat` of any position that its stream has passed, even for its own attempt's tag, and nobody has shown that no resend across a takeover meets that. It is the next thing to try. |

**Test.** `SubmissionTest.soItIsIfThatAttemptHadDrawnTheSameTag` forces the collision, and is expected to fail.
