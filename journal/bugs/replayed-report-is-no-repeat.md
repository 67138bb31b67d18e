# Open: a resubmission that a replayed report answers is not called a repeat

## Found by

A developer of the client libraries, by reading.

## How it showed

In the simulator, a Java client restarted from cursors that it had saved before an order, and resubmitted that order 0.16 ms after its start.
The receipt had `repeat` false. Half a second after its start, it had `repeat` true. The Python client was not tried.

## Cause

`Submissions.onAck` lets any ack with the ID answer a submission that has been sent, and passes its flag on. A report from the stream is never marked as a repeat, even when it is replayed.

## Fix

None was attempted, for lack of time. A report can't show whether this attempt or an earlier program's made it.
We would let only the gateway's direct answer settle a resubmission while the stream is still behind the shard's position at the logon. The gateway would have to tell that position.

## Cost

None, since nothing was changed.

## Test

`ReplayedReceiptTest.duringTheReplayItsReceiptIsARepeat`, which is expected to fail.
