# Pledges

## The problem

A replica that starts without its [witness](witness.md) needed both peers. So while one site was away, a kernel patch, a crashed machine or an evicted container in another halted every shard, until an operator risked `resume`.

Call the restarted replica R, the survivor Z and the absent one A. Z can't know whether R and A acked something alone, and R's disk may have forgotten.

| option | verdict |
| --- | --- |
| Trust a disk that looks intact, as Raft does. | A rolled-back one loses acks. |
| Journal that A is out, by a command. | It needs an operator and three journaled states. |
| **R gives Z its word, beforehand, that it will form no pair with A.** | Chosen. Z then has every final entry, and can vouch for R alone. |

That word alone would halt the shard when Z dies as A returns. So a pledge has a *keeper*, a gateway in R's site, which can free R without Z. We also built *firm* pledges, which had none, and [removed them](#firm-pledges-lost-acks).

## The rules

`replication/Pledges` has them. Each row names its mutants in `tools/mutants.txt`, and the variant of the design's model that it stands for.

| rule | mutants | the design's variant |
| --- | --- | --- |
| Only a holder vouches for a restarted replica. | `recovering`, `healingNeedsAPledge`, `aPledgeHeals` | distrust-disk, need-pledge, heal |
| A bound replica *shuns* A: no status passes either way. | `theBoundDoNotVote`, `theBoundCountNoSyncs` | no-vote, no-sync |
| Z takes a pledge only with the journal and the promise that R had when it was bound, and only from a link on which R has heard it. It holds it in its process alone. | `aHolderHasTheJournal`, `aHolderHasThePromises`, `noStragglingOffer` | check-journal, check-promise, take-once |
| The witness keeps the pledge. | `aPledgeOutlastsItsProcess` | in-witness |
| A keeper rules: *broken* frees R, and *sealed* lets a later life heal. A pledge heals only once it is sealed, and is then broken only for a life that [alone had it sealed](bugs/old-seal-heals-namesake.md). | `aSoftPledgeNeedsItsSeal`, `anEarlierSealCountsToo`, `aRefusalIsNoSeal`, `aKeeperRulesOnce`, `aSealedPledgeIsBrokenOnlyForItsHeir`, `aKeeperBreaksAPledge` | need-keeper, keeper-fence, same-keeper, break |
| A keeper is [its machine's memory](bugs/two-keepers-lose-acks.md), and R's folder names it. | `onlyItsOwnKeeperRules`, `aNewProcessSealsNothingOld`, `aFolderNamesItsKeeper`, `aSupersededEngineStops`, `theBoundHaveTheirPledgeBrokenAndNotRecalled` | left out |
| Before R goes on without Z, by an override or with another folder in Z's seat, [the keeper ends its term](bugs/outdated-keeper-seals-a-pledge.md). | `anOverrideAwaitsTheRecall`, `aRecallIsAnswered`, `aNewTenantAwaitsTheRecall`, `aNewTenantLetsGoOfNothing`, `aRecalledKeeperForgets` | left out |
| It meets another folder in Z's seat only if [no two lives have a seal](bugs/recall-takes-back-no-seal.md). | `aRecallHeedsANamesakesSeal` | left out |
| A keeper seals nothing for a replica that knows of fewer overrides or tenancies than it does, and nothing old once it has stood still. | `noSealAfterAForgottenReplacement`, `noSealAfterAForgottenOverride`, `aKeeperThatStoodStillSealsNothing` | credentials |
| A healed life is bound until Z lets go, or the keeper breaks the pledge for it. One that recovers from both peers has the pledge ended first. | `aHealedLifeIsBound`, `aHealedLifeCanHaveItsSealBroken`, `noLifeCountsWhileItsPledgeIsHeld` | born-pledged |
| An election by all three counts only votes that still stand after the last has come. | `threeVotesAreRecounted` | fresh-vote |
| A former tenant is neither heard nor sent to, and no pledge heals a new one. | `formerTenantIsNotHeard`, `formerTenantsLinkEndsAtOnce`, `noPledgeHealsANewTenant` | fence, fence-sends |
| A holder that shuns R frees [only the life that it last heard](bugs/shunning-holder-frees-former-engine.md). | `aShunningHolderFreesOnlyTheLatestLife` | left out |
| Only the holder confirms a pledged witness. | `onlyTheHolderConfirmsAPledgedWitness` | left out |
| `resume` frees R only once its era has begun. | `anUnusedOverrideFreesNoPledge` | left out |

Pledges have a message of their own, which is sent only when it changes. So while all three sites are well, nothing is added to a batch or a status.

### Where this left the design

| the design | what was built, and why |
| --- | --- |
| R and A talk on, and discount each other's votes, syncs and read barriers. | They exchange no status at all. That is two checks in place of one at every use of a peer's word, and it covers proposals and witnesses too. R still hears that A is back, and asks to be freed. |
| The keeper remembers the pledge and R's latest life. | Lives are random numbers, with no order. The keeper notes only the lives that ask for a seal, so it needs no message when the pledge is given. |
| A recovering voter names the other voter's life. | The candidate asks both again. That costs a round trip in an election by all three, but the voters need not hear each other. |
| A recovering Z releases nothing. | It does. The process that held the pledge is gone, and a replica that shuns could otherwise join no election by all three. |
| A pledge's holder lets a new tenant count. | It doesn't. The former tenant may be running, and the model then loses an ack in 9 steps. |
| A restarted keeper frees nobody. | On the same machine it does, since its seals outlive it. Operators restart gateways freely, above all in an outage. |
| A soft pledge lasts until A is back. | It is also broken once Z has been silent for 1 s, so that the keeper's later loss halts nothing. |

## The models

The design's model had been changed after a search with two epochs failed, and that search had not been repeated. `faults=2 pledges=2 late=0 soft=0 entries=2 epochs=2` holds in all 158,700,971 states, in 7 minutes on one core.

`tools/pledges-model.cpp` models what was built, with witnesses and machines that a replica leaves. It has more states for the same bounds. These searches are of commit ad8b4d0c, whose model also had firm pledges.

| search that holds | states |
| --- | ---: |
| `firm=1 faults=2 entries=2` | 49,771,216 |
| `firm=1 soft=0 faults=2 entries=2 epochs=2` | 51,216,008 |
| `firm=1 soft=0 faults=2 pledges=2 entries=2` | 83,118,074 |
| `firm=1 faults=1 entries=2 epochs=3` | 13,433,663 |
| `firm=1 faults=1 late=1 entries=2` | 32,310,858 |
| `firm=1 faults=2 moves=1` | 18,195,105 |
| `firm=1 faults=3 moves=1 epochs=0` | 58,697,162 |

Larger searches ran out of memory. Among them is the one with a new tenant, two faults and two entries, so only stories and seeds check the keeper's memory of tenants.

With `firm=1`, ten of its broken variants fail, in 8 to 12 steps. `without=recount` needs three faults, and that search ran out of 15 GB. `aVoteThatItsReplicaHasForgottenElectsNobody` plays it on the real code.
At first every variant passed: a function called `bind` had lost to `std::bind`, so no pledge was ever given. Without the broken variants the model would have proved nothing.

### Namesakes, recalls and overrides

That model had one process for each name, and a keeper that heard of every new tenant at once. So it could not find [the loss that a tester did](bugs/two-keepers-lose-acks.md). It now has keepers that stall or start on a second machine, engines that do, recalls and overrides. `pledged=1` starts from a pledge that is held, which makes two faults fit in memory.

| search | with every rule | a rule taken out | fails in |
| --- | ---: | --- | ---: |
| `faults=1 roams=1 entries=2` | 1,769,337 states | `same-keeper`, as in 0.5.0 (with `entries=1`) | 12 steps |
| `pledged=1 faults=2 tenants=1 roams=1` | 7,701,600 | `same-recalled`, as in 0.5.0 | 14 |
| `pledged=1 faults=2 overrides=1 roams=1` | 2,032,454 | `recall` | 5 |
| `faults=1 namesakes=1 entries=2` | 3,397,452 | `outrun`, as in 0.5.0 (with `entries=1`) | 5 |
| `pledged=1 faults=2 namesakes=1` | 8,729,279 | `heir`; `bound-break`; `superseded` | 7; 9; 13 |

The last two rules were not in our first fix, and the model found both. With `wrong=1`, an operator's false word loses an ack in 5 steps.

That model still took two things for granted: that a former engine stops even while it recovers, and that every message tells it of its namesake. Neither was true, and each hid a loss.

| search | with every rule | a rule taken out | fails in |
| --- | ---: | --- | ---: |
| `pledged=1 faults=2 namesakes=1` | 22,601,082 states | [`sole-heir`](bugs/old-seal-heals-namesake.md) | 12 steps |
| `pledged=1 pledges=2 faults=1 namesakes=1 entries=2` | 16,633,570 | [`names-life`](bugs/shunning-holder-frees-former-engine.md) | 8 |

### Why pledges stay

We had agreed to remove them if one more loss that needs no false word was shown and could not be fixed. Each of these was fixed. Removing them would end [one halt](bugs/lost-keeper-halts-two-sites.md) that takes two sites and a machine, and the loss by a false word. It would bring back a halt for every reboot beside a lost site.

## The grid

Stories are in `PledgeTest` and `PledgeSafetyTest` unless named.

| with | what must hold | test |
| --- | --- | --- |
| a takeover | Z takes over on R's vote. With Z lost, R and A go on, even if R's process or its keeper restarts. | `aPrimaryRebootsAndWestTakesOver`, `northDiesAsSouthReturns`, `theSameThough…` |
| a handover | Pledges outlast it, and it never goes to A. | `aHandoverBetweenTheTwo…`, `aCleanStopHandsOver…` |
| R's restart | The next process is bound. Its keeper can free it. | `aPledgeBindsTheNextProcess`, `northDiesAsSouthReturnsWhileWestIsStopped` |
| Z's restart | It takes the pledge again. If R is down, it vouches for nothing. | `aHolderWhoseProcessRestarts…`, `aHolderThatRestartsWhileTheGiverIsDown…` |
| a failed write | It heals like a reboot. | `aFailedWriteHeals` |
| an old or empty disk | It heals, even twice in a row, but not by a broken pledge. | `anOldDisk…`, `theTwoRebootInTurn…`, `aSecondReboot…`, `aBrokenPledgeHealsNothing` |
| a machine that R left | A confirms nothing, and can only refute it. | `aMachineThatTheGiverLeft…`, `aLeftMachineHeals…` |
| a checkpoint copy | R counts before it has the older events. | `anEmptyDiskCountsOnceItHasACheckpoint` |
| `resume` | It ends a halt. One that reaches only R frees nothing, and a holder that it left out heals nobody. | `norDoesOneThatAnOperatorLeftOut`, `anOverrideFrees…`, `anOverrideThatReachesOnlyTheGiver…` |
| `recover` | West goes on though it is pledged to a site that is gone. | `recoverGoesOnFromAGiver…` |
| a replaced site | A new tenant needs both peers. A peer heals before that has started. A replaced holder heals nobody. | `aReplacedHolderHeals…`, `aNewTenantNeedsBothPeers`, `aPeerRebootsWhileAReplacedSite…` |
| a backup | R heals on a restore of Z's. | `halyard scenario restart-without-site` |
| TLS | The keeper links with its gateway's credentials, and an empty machine heals. | `DeploymentTest` |

Four seeds in 23 strand a pledge with a holder and a keeper that run on, let others take their places, and then offer it to an empty disk (`simulator/StrandedPledge`). With the replicas and gateways from before the fix, 9 of the first 64 such seeds lost an ack, the first of them seed 22.
Six more keep one site after another away for seconds, among stops, reboots, bad disks and lost gateways, some aimed at the steps of a pledge. They then require that restarts beside a lost site heal.
Two runs of 400 and 800 such seeds had 3,578 recoveries by a pledge. That was with firm pledges.
For a while the seeds also spared pledges: no two disks were emptied while one was held, and an override waited for them to end. Now only the halt is not required of a shard that a pledge may heal.
No seed lost an entry. Seed 4,486 found a halt: R went back to a machine whose witness was pledged to the site that was now away, and so shunned the holder of its present pledge. A shunned site now says which life it knows.

## Firm pledges lost acks

A firm pledge had no keeper, so it also healed the loss of R's whole site. It was given at a clean stop or a failed write. Commit 83897eec has it.

The design's model had one known limit, and we only wrote it down: a holder that is replaced runs on with the pledge, and R is later rolled back, venue file and all. A test on real processes lost an ack that way within minutes of starting, by either kind of pledge. Before pledges, R had needed the third site, which knew better. The simulator had been told to avoid that case.

Z and a rolled-back R can't tell this from a rightful healing, so a third party must remember. The keeper now does: it hears each override and tenancy from its replica and from its own venue file.
A firm pledge has nobody to ask. Healing only a disk that names the pledge would leave a snapshot from that very stop, which is when snapshots are taken. So firm pledges are gone. They had also halted a shard whose holder died while R was stopped.

### Turning firm after ten minutes

This was weighed before that. If Z is lost and A returns, a firm pledge makes the shard wait for Z.

Commit 6848764c has `DrawnOutages`, which plays 300 double outages in the simulator with no operator, a second standing for a minute. A site is cut off or loses power for a median of 20 minutes, and a machine reboots in 3. Both are log-normal with σ = 1, up to 4 hours. The six pairs are equally likely. These shares are guesses.

| mean minutes halted | no pledges | soft only | firm after 10 minutes |
| --- | ---: | ---: | ---: |
| A cut off, then a site cut off | 18.1 | 18.1 | 25.9 |
| A cut off, then a site's power | 45.0 | 45.0 | 31.6 |
| A cut off, then a reboot | 33.7 | 3.7 | 4.5 |
| A's power, then a site cut off | 33.8 | 33.8 | 33.8 |
| A's power, then a site's power | 46.1 | 46.1 | 30.3 |
| A's power, then a reboot | 48.1 | 9.4 | 9.4 |
| **all** | **37.5** | **26.0** | **22.6** |
| draws that were worse than with no pledges | | 0 | 40 |

Turning firm wins by 13%, and would win wherever over about 30% of sites' outages are power cuts. We had expected it to lose.
But in these draws every site comes back. If North dies for good as South returns after ten minutes, a firm pledge needs an operator, and that very failure must need none.

## Measured

`halyard scenario restart-without-site --rate 50000 --shards 2 --runs 5 --seconds 1`, on 10 cores of a machine with a load average of about 80. North was dead throughout. The clean stop then still gave a firm pledge.

| | reboot | clean stop | empty disk | old disk | backup |
| --- | ---: | ---: | ---: | ---: | ---: |
| from caught up to trading, ms | 93 | 65 | 103 | 47 | 58 |
| without acks, with the start of the JVM, s | 7.5 | 5.9 | 7.3 | 6.1 | 5.4 |

At 5,000 a second the first row was 33 to 84 ms. Three runs at 400,000 were cut off after 220 s, which is too short: the default is ten restarts.
A fourth, with five, was cut off after 170 s. It took about 35 s to start, 10 to 15 s for each of the first three restarts, and about 70 s of full trading to make and restore the backup. Trading resumed after the first four, and the fifth had just begun. So the peak still has no figure for the first row, and no check.
With the calls to `Pledges` taken out as the baseline, one run of `halyard costs` on a busy machine gave 0.98 for the sequencer, 1.09 for the standby and 1.03 for a lone action.

## What remains

- A pledge comes 1 s after A falls silent. A restart before that halts, as does one within a round trip of the last healing.
- A restart that takes the keeper too halts. So does one of Z's process while R is down, or of R while Z still lacks its older events.
- If Z is lost and A returns, the shard [halts](bugs/lost-keeper-halts-two-sites.md) if the keeper's machine went down within a second of Z, or while R was down.
- A new disk for Z [halts the shard](bugs/reboot-and-new-disk-halts-three-sites.md) if R and its keeper's machine went down with the pledge out.
- It also halts if Z is lost within a trip of R's healing, and R had started more than once to heal. So does a new disk for Z after two such starts.
- A former holder and its keeper can lose acks if an operator has put both out and [both run on](bugs/outdated-keeper-seals-a-pledge.md#what-no-design-can-end).
- While a restarted replica waits for its seal, a note can briefly say `halted` and advise `resume`.
- A healed replica has forgotten A's life, so it can't confirm A's witness. If A's process has restarted too, A needs Z.
