# A third replica that was far behind took sides by copying

## Found by

Reading, by a model that reviewed [the disputes](divergence-forgotten.md).

## How it showed

In the simulator, North and South differed while West was away for longer than they keep their journals. West came back and jumped to the checkpoint of one of them. A copy agrees with its source, so the two would outvote the other, whichever was right.

## Cause

- A disputed replica was a source like any other, only less preferred.
- A third that was heard counted as an opinion to wait for, though it could only copy.
- The replica that noticed the difference closed its links at once, so its peer might never hear of it.

## Fix

- The status says who is disputed. Such a replica is no source while the other peer is disputed too, or unheard. The third says `halted`, and the operator settles it by emptying one of the two.
- A third that neither journal reaches back to is no opinion, so the two stop as if it were away.
- A replica that notices stops answering at once, but keeps its links for one more timeout.

A source that went wrong just before the copy was [a bug of its own](copy-sides-with-wrong-source.md).

## Cost

One byte of each status. A shard in this state waits for an operator, where it went on by chance.

## Test

`DivergenceTest.aThirdThatIsFarBehindCopiesFromNeitherOfTwoThatDiffer` and `twoThatDifferDoNotWaitForTheVerdictOfAThirdThatIsCopyingOneOfThem`. The wait before the links close has no test of its own.
