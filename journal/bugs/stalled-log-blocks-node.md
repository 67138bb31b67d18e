# A log that nothing read blocked a node's threads

## Found by

A model tester, once, with no script.

## How it showed

With North's output stalled, losing West's engine stopped all acks until West was back.

## Cause

Every thread wrote to standard output itself.

## Fix

`halyard node` queues both streams, and a thread of its own writes each (`QueuedOutput`). Past 1 MiB, lines are dropped and counted. Last words wait
up to 0.2 s to be written.

## Cost

A node that is killed may lose the lines of its last moment.

## Test

`QueuedOutputTest`.
