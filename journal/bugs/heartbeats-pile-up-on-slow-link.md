# Heartbeats piled up on a slow link, and votes waited behind them

## Found by

The simulator, in binary seed 233 of ebc099dc.

## How it showed

Two sites were left, with a round trip of 490 ms and a window of 8 KiB. Each step of an election took 1.5 to 2.9 s, and two shards had no ack after 9 s.

## Cause

Those shards share a connection, which carried 33.5 KB/s: its window for each trip. Their heartbeats need 36.8 KB/s, and were queued at that rate until 1 MiB waited. So the queue only grew.

## Fix

On a link whose round trip exceeds the takeover timeout, heartbeats come every 60 ms while the link has bytes unsent, and not every 20. News still goes at once.
They are not left out altogether, since the backlog may be entries, and a takeover goes by statuses.

## Cost

None on a sound network. A connection that carries less than a third of its heartbeats still falls behind.

## Test

`NarrowLinkTest.heartbeatsDoNotPileUpBehindAWindowThatIsTooSmallForThem`, and the mutant `heartbeatsDoNotPileUp`.
