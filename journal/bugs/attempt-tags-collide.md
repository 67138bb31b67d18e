# Open: two programs that use one session at once can both take an ack for their own

**Found by** the model developer who added [the tags](../attempt-tags.md), by reasoning. No run has shown it.

**How it showed.** A program sent an ID that another had used. Once in 500 million times both had the same tag, and the receipt had `repeat` false. Its outcome was right, and no second order was made.

**Fix.** For a program that has its session to itself, [positions rule out](../barrier.md#whose-ack-it-is) every earlier program, other session and sharer, whatever their tags.

| other case | what ended it |
| --- | --- |
| A mass cancel or risk change with a used ID | Those entries are rare, so their tags have 62 random bits. One in 4 × 10^18 reuses is less likely than a damaged frame with a good checksum. |
| An ack for which no barrier passes in time | The call ends as unknown. The library used to guess that the ack was its own. |
| A sharer's only attempt, whose ID was used before its gateway took it | That gateway sends an order once, so the library believes its repeat. |

**Still open,** at the same odds, if two programs send one ID on one session while both run:

- A sharer, or a cancel that leaves before the program is ranked, if the call is a cancel, was in doubt, or raced the other.
- A program that is being displaced, if it hears its successor's ack before it is stopped.

A receipt is never called a repeat wrongly.

**Why no rule can end it with these tags.** Take a sharer's call that is in doubt. In one run its first attempt was sequenced. In another that was lost, and another sharer's equal action with the same tag was sequenced.
The journal and all that the library hears are the same in both, and the right flags differ. So the two must never pick one tag. But sharers start without asking anyone, since they must trade while shard 0 is halted,
and the same holds for each HTTP request. Of 2^29 such programs, two begin with the same tag, and nothing keeps those two from running together.

That proof needs a tag of fixed width that nobody gives out. A design without one can end the bug, at a price:

| option | why not |
| --- | --- |
| Journal a name of the program with each action, such as its rank, or a gateway's run and a count. | It would end the bug. It lengthens every stored action, in the journal and the history, to mend one flag in 500 million reuses. Not built. |
| A longer random tag. | For all actions it costs the same. For sharers' alone it needs a second form of the action, the submit and the ack, in the journal and on each wire. Not built. |
| A program believes an ack only behind a later barrier, which shows that it had not been displaced. | It would end that case, but every order would wait a second round trip. |
| The gateway marks each ack that lies behind a higher rank. | It would end that case too, at no cost to a plain order. The gateway would need each rank's first position before it sends a replay or a repeat. Not built. |

**Test.** `OwnAcksTest` forces equal tags in each case that is ended. Its `soIsAnotherSharersThatCameDuringTheCall` is expected to fail.
