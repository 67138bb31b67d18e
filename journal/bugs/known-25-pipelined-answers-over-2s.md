# Open: a client that pipelines without a bound waits over 2 s

## Found by

The [load tests](../noisy-firms.md), and again the model tester who checked a record of requests.

## How it showed

On real processes, 128 such sessions waited 3 to 4 s. That was not run again.
A simulated gateway that reads 4 KB in a turn of about 5 ms was sent 40,000 orders at once. After 2 s, 17,474 had no answer, and the connection was open. A pipeline of 5,000 was answered in time.

## Cause

The queue is in the sockets, where nothing can be answered. `SocketQueue` sheds what it reads, but nothing limits how long the reading takes.

## Fix

None was attempted, for lack of time. We would close a connection whose socket has not been found empty for 1.5 s, and read no more of it. All that it sent is then unknown, within the promised time.
A client that stays a little behind for that long would be closed too.

## Cost

None, since nothing was changed.

## Test

`UnboundedPipelineTest.aLongPipelineIsAnsweredOrClosedWithinTwoSeconds`, which is expected to fail.
