# After a shutdown site by site, a reboot and one new disk, a shard halts

This is open. 0.5.0 traded on.

## Found by

A model tester, on real processes. [Pledges](../pledges.md) has the terms.

## How it showed

1. West is stopped, and a second or more later North and South. North's folder now names a pledge to South.
2. The machines reboot, and South gets an empty disk.
3. Every node starts, and no ack comes. North's note says that it `can't meet south's new engine`.

Stop South's engine, and run `resume --without south --stopped` with North's gateway. Both intact disks take part, so no ack is lost, but a new era begins.
No pledge is given if all engines stop within a second. None is left if the shard trades again before the disk is changed.

## Cause

An empty disk in the holder's seat waits for the keeper to end its term, and a reboot ends the keeper for good. North can't tell this from a holder and a keeper that run on elsewhere. [Not waiting lost acks](two-keepers-lose-acks.md), so the halt is that fix's price.

## Fixes to try

| option | what speaks against it |
| --- | --- |
| A gateway that stops cleanly writes to its disk that its term has ended, and the next keeper answers recalls by that. It stays true in any copy of the disk. | It needs a file and a new answer, and covers no power cut. We would try it first. |
| An operator says `--stopped` without an override. | It saves the era, but still needs an operator. |
| A giver has its pledge ended when it stops cleanly. | A planned reboot beside a lost site would halt again. |

The seeds don't meet this halt: `DiskTampering` spoils no disk while a peer needs its holder.

## Test

`NamesakeTest.aShardThatWasShutDownSiteBySiteGoesOnWithOneNewDisk`, which is expected to fail.
