# Two originals that a move had left confirmed each other's witnesses

## Found by

A model tester of the operator's tools.

## How it showed

North's and South's folders were moved to larger disks, and twenty orders were acked. Both then started on the originals, before West. They served without those orders, and gave their sequence numbers out again.

## Cause

A witness belongs to a folder, so each original kept its own, with the peer's life as it was before the move. A claim rests on both peers having heard of any later life, but they had heard of it in their new folders.

Each then took the next run number, which was the very one that the new folder had had, so West's knowledge exposed neither.

## Fix

- A witness names its replica, and a start deletes that replica's other witnesses on the machine. So an original beside its successor needs both peers.
- That can't reach a former machine. So two replicas that both only claim their lives give the third 480 ms to object.
- A start that went on by its witness takes its run number only once it has heard both peers. If one knows of a higher number, it stops with an alarm, and sends that peer no batch.

**What remains can't be fixed.** Two former machines that have not rebooted, with the third site out of reach, read the very same bits as two processes that crashed while the third was away. We promise that those go on. They stop as soon as the third is heard.

The proof covers the whole of it, since that promise can't be given up: without it, two crashes beside a lost site would halt every shard. A witness that lapsed after some minutes would narrow the case, but would rest on a clock and halt a slow repair. The gateways might remember later lives, but they restart in the same moves.

## Cost

When two engines of a shard restart while the third is away, it serves 480 ms later. A start reads the user's other witnesses. A snapshot from before a restart by witness is exposed only once both peers have been heard.

## Test

`RealDiskTest.aStartOnAnotherFolderEndsTheWitnessOfTheOneThatItsReplicaLeft`, and in `FormerFolderTest`, `twoFormerMachinesDoNotConfirmEachOthersWitnessesAheadOfWest` and `ifWestIsAwayThenTheyStopWhenItIsBackAndWestDoesNot`.
