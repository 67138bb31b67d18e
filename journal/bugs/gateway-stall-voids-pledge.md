# A gateway's stall of a second voided the pledge that it kept

## Found by

A model tester, on real processes.

## How it showed

With West away, North's engine rebooted, and North's gateways stalled for 1.2 s meanwhile. The shard halted until West was back.

## Cause

A keeper that had stood still for 960 ms sealed none of its [pledges](../pledges.md). That guards against an operator who [wrongly calls a paused gateway stopped](outdated-keeper-seals-a-pledge.md#if-that-word-is-wrong), but it was tied to the takeover timeout.

## Fix

The limit is 5 s. `resume` takes 3 s to name a gateway that is missing, and must then be run again with `--stopped`.

Having the override wait out the limit was weighed, and not built. It would delay every restore, and a gateway that is wrongly called stopped can do the same harm with no pause at all.

## Cost

A longer stall still halts the shard, and the note says so. No safety rests on the limit unless the operator's word is wrong.

## Test

`PledgeTest.aKeeperThatStallsForSecondsStillHeals`.
