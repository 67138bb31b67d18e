# Of two replicas that differed, the slower one could forget it

## Found by

A model developer, when an unrelated change shifted the simulator's timing.

## How it showed

With West away, North and South differed. North stopped for it, and South, whose state was the wrong one, did not.

## Cause

Each waits until the third has been silent for a while, and those waits end at different times. The first to stop closed its link, and the other then dropped what it knew of that peer.

## Fix

While the third is away, a difference is kept until either peer is heard.

## Cost

A sound replica that loses both peers just as one of them turns out wrong also stops, until it is restarted.

## Test

`DivergenceTest.oneOfTwoThatDifferIsNotCondemnedButAnswersOnlyOnceAPeerAgrees`.
