# A resubmission that a replayed report answered was not called a repeat

## Found by

A developer of the client libraries, by reading.

## How it showed

In the simulator, a Java client restarted from cursors that it had saved before an order, and resubmitted that order 0.16 ms after its start.
The receipt had `repeat` false. Half a second after its start, it had `repeat` true. The Python client was not tried.

## Cause

`Submissions.onAck` lets any ack with the ID answer a submission that has been sent, and passes its flag on. A report from the stream is never marked as a repeat, even when it is replayed.

## Fix

The gateway knows how far a shard had come when a connection first sent it anything. It marks the acks up to there with `Earlier`, or `"earlier"` on a WebSocket,
and both libraries call such an answer a repeat, unless an attempt of their own was in doubt.

Marking every ack that no attempt awaits would cover more. But an ack whose copy is still queued is awaited by none, and would be called a repeat for a new ID.
So an earlier program's attempt that is still on its way to the primary, when its successor sends the same ID, counts as the same use of it.

The mark has [since been widened](just-acked-id-is-no-repeat.md), and the libraries now wait for the gateway's own answer.

## Cost

12 bytes for each replayed ack, only to clients whose logon says when they started.

## Test

`ReplayedReceiptTest`, and `test_resends.py`.
