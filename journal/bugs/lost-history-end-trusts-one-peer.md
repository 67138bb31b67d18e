# A history that had lost its end took one peer's word for it

## Found by

Reading, by a model that reviewed [an earlier fix](wrong-history-spreads.md).

## How it showed

In the simulator, South lost its last files of events, and North had an intact but wrong block among them. South copied it and served.

## Cause

A copy after a replica's own checkpoint is proven by the digest of events. The stretch before that checkpoint had no check.

## Fix

`GapCopy` asks both peers, and takes only the blocks that both have. Where they differ it stops and says so, until `journal verify` has found the wrong one. The stretch is filled before any checkpoint is copied, since that copy would have taken it unproven too.

If one peer can't give the stretch, the other's word is taken, as in a repair. Otherwise one bad disk and one lost site would stop the replica for good. The checkpoint's digest could judge a lone peer, but only after a read of the whole history, archive and all.

## Cost

The stretch crosses the network twice, and comes at the pace of the farther peer. Not measured.

## Test

`DivergenceTest.aLostEndOfTheHistoryIsNotFilledWhileThePeersDifferOnIt`.
