# Open: two sound sites halt if a pledge's holder and its keeper's machine are lost together

## Found by

Reading, when [pledges](../pledges.md) were built. The simulator's check that two sound sites trade had been given an excuse for such halts, from the product's own state.

## How it shows

South is away, and West pledges to North. North is lost. Within a second of that, or while West's engine is down, the machine of West's keeper goes down too. South returns, and the shard halts until North does. If the keeper's machine was only cut off, or only its process ended, its return is enough.

The note says `halted`. `halyard resume --without north --stopped west` ends it, and loses nothing.

## What was ended

| halt in 0.5.0 | fix | test |
| --- | --- | --- |
| The giver's process and its keeper had both restarted. | The keeper's seals [outlive its process](two-keepers-lose-acks.md#fix). | `PledgeTest.theSameThoughBothRestart` |
| The giver had healed and then restarted, so it had no keeper. | The keeper knows for which life it sealed, and frees that one. | `PledgeTest.aHealedLifeThatRestartsIsFreedWithoutItsHolder` |
| A reboot beside a replaced seat's empty disk, with any gateway down. | The folder says that no pledge is out. | `NamesakeTest.aRebootBesideAnEmptiedTenantWaitsForNoGatewayIfNoPledgeIsOut` |

The simulator's check has no excuse any more.

## Why the rest stays

West can't tell a keeper whose machine has rebooted from one that is cut off and has a namesake. 0.5.0 went on in both cases, and [lost acks](two-keepers-lose-acks.md) in the second. While a holder and a keeper may both be running, they can heal an emptied West, so West must not ack without them.

| other ways | why not |
| --- | --- |
| No pledges. | Every reboot beside a lost site halts the shard. This halt takes two sites and a machine of the third. |
| Every gateway of the site keeps each pledge: any one can break it, and all must seal it. | It only moves the halt to the loss of them all, and a healing would then need every one. |
| Seals on the gateway's disk. | A copy of that disk would pass for the keeper. |

## Test

`PledgeTest.theSameThoughTheKeepersMachineRebootsToo` is expected to fail.
