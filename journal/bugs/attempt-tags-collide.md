# Open: two programs that use one session at once can both take an ack for their own

**Found by** the model developer who added [the tags](../attempt-tags.md), by reasoning. No run has shown it.

**How it showed.** A program sent an ID that another had used. Once in 500 million times both had the same tag, and the receipt had `repeat` false. Its outcome was right, and no second order was made.

**Fix.** For a program that has its session to itself, [positions rule out](../barrier.md#whose-ack-it-is) every earlier program, other session and sharer, whatever their tags.

**Still open,** at the same odds, wherever the tag is all that there is to go by:

- A sharer, or a cancel that leaves before the program is ranked, if the other use of the ID is later than the last ack that the program had heard on that shard.
- A program that is being displaced, if its successor sends the same ID.
- A mass cancel or risk change with a used ID.
- An ack that is handed over at the end of the call's patience, because no barrier could pass.

A receipt is never called a repeat wrongly.

**Why no rule can end it with these tags.** Take a sharer's call that is in doubt. In one run its first attempt was sequenced. In another that was lost, and another sharer's equal action with the same tag was sequenced.
The journal and all that the library hears are the same in both, and the right flags differ. So the two must never pick one tag. But sharers start without asking anyone, since they must trade while shard 0 is halted,
and the same holds for each HTTP request. Of 2^29 such programs, two begin with the same tag, and nothing keeps those two from running together.

That proof needs a tag of fixed width that nobody gives out. A design without one can end the bug, at a price:

| option | why not |
| --- | --- |
| Journal a name of the program with each action, such as its rank, or a gateway's run and a count. | It would end the bug. It lengthens every stored action, in the journal and the history, to mend one flag in 500 million reuses. Not built. |
| A longer random tag. | It costs the same, and only makes a collision rarer. Not built. |
| A call that was never in doubt believes the gateway's flag. | The gateway goes by the tag too. |

**Test.** `OwnAcksTest` forces equal tags in each case that is ended. Its `soIsAnotherSharersThatCameDuringTheCall` is expected to fail.
