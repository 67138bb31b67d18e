# The simulator

The rules of replication were first checked in an abstract model, which is not in this repository. It doesn't cover the
code that carries them out, and has no gateways, time or checkpoints. So the simulator runs the production classes. [docs/simulator.md](../docs/simulator.md) says how.

## Watching replicas, not only clients

The first version judged a run by the clients' record and the replicas' last state. A wrong step then shows only if
later faults happen to expose it. `Ledger` follows every batch on every replica after each turn, and asks of each newly
final batch whether a takeover could still undo it. It costs three read-only accessors on `ShardReplica`. Comparing
state digests alone would miss a replica that matches past a wrong entry within one turn.

## Cost

A seed seemed to cost 0.5 s of CPU. Most of that was the JIT compiler: 600 seeds took 0.22 s each, 8,000 took
0.042 s each and 25,000 took 0.036 s (6 cores of a busy machine). The profile was flat apart from the ID index's sort, at 12% in one sample.
So nothing was tuned, and nothing was taken out.

## What it found

| Found by | Fault | Fix |
| --- | --- | --- |
| seeds | With only the way to its gateway cut, a client still got heartbeats, and its requests went unanswered until the gateway's 10 s limit. | A heartbeat says how long the gateway has heard nothing. A deadline on answers in the client would have hidden a gateway's silent drops from the check. |
| seed 64,258 of 100,000 | North's newest history block was damaged, and its checkpoint lay past it. The peers had that batch in their journals but didn't know it was final, so they waited for the block while North waited for theirs. | A replica whose journal already reaches a copied checkpoint takes that as final, and makes the history itself. |
| seed 56,258 of 100,000 | A gateway forgot an attempt whose ack its backed-up session was about to get from memory. The same burst pushed the ack out of that memory, and no replica served for 2 s, so the attempt had no answer. | The attempt stays until its ack is sent, and so gets `Unknown` in time. |
| seeds with two empty disks | Two emptied replicas recovered from a primary that still ran. If they had just deposed it, their acked entries were lost. The halt had been a rule of takeovers only. | A recovery halts on the same condition. |
| the 300 ms scenario | A West that was a little behind asked the new primary for final batches only, so the start record waited one more round trip: 332 ms. | A primary always ships its whole journal. |
| the North–South cut | A South client probed North's gateway for 2 s before it tried West's. | A probe without an answer gives way after 500 ms. |
| the one-way cut | A gateway that heard the primary but couldn't reach it kept sending for 5 s. | A replica closes a link 1.2 s after its pings stop. |
| seed 15,832 of 100,000 | A proposer said that its journal held actions, when they were only in a proposal that it then withdrew. | Held entries don't count. |
| seed 48,503 of 100,000 | Operators' commands were made final one at a time. After an outage, the queue took longer than their callers waited, and their retries kept it full. | Commands follow each other without waiting. |
| two mutants | A peer with another history named an offset inside a batch, and the healthy sender crashed. | The offset is checked first. |

No seed found a lost or replaced entry. Three stalls were the test's own mistake: it had made two disks bad at once.
Twice the other was a folder that had never caught up since first start, and once a history with an unnoticed flipped
bit. The shard halted, as it should.

## Mutants

`tools/mutate --seeds 600` removes each rule in `tools/mutants.txt`. "Seeds" gives the first that failed when this was
written; any change to the code moves it.

| Rule | Seeds | Scenario |
| --- | --- | --- |
| twoDisks, syncedNotJustReceived, matchOnlyFinal | 1: final before two syncs | all |
| fence | 143: stall | a promise fences out late entries, and 2 more |
| recovering | 1: serves without a final batch | 25 |
| recoveringSyncsDoNotCount | pass | a restarted replica's syncs do not count |
| bothPeers | 315: no halt | the same, and 1 more |
| stampedEnd | pass | a recovery copies what the primary has not synced |
| unconfirmedPrimary | 1: stall | all |
| allThree | 2: no halt | the old disk, and 3 more |
| twoEmptyDisksHalt | 32: no halt | two empty disks |
| twoEmptyDisksDoNotRecover | 88: no halt | two empty disks do not recover from a primary that they deposed |
| leaveWithJournal | 8: stall | 8 |
| startRule, backupStartRule | pass | an inherited entry is not final before the start record |
| matchedSync | 92: final before two syncs | none |
| backupComparesFirst | 43: final before two syncs | a replica that restarts ahead |
| rankByEpoch | 86: an epoch without a final batch | a later epoch beats a longer journal |
| pinFetch | 28: an epoch without a final batch | a candidate that cannot reach the promised end, and 2 more |
| ownPromiseFirst | pass | a candidate syncs its own promise |
| promiseAfterSync | pass | a voter syncs all that it took |
| promiseNonce | 5: stall | 4 |
| agreeOnlyIfLost | pass | a cut between North and South, and 1 more |
| stopUnanswered | pass | a primary that can send but not hear |
| stopOnHigherPromise | 82: stall | a primary that learns of a higher promise |
| fetchCompares | 95: the sender's crash above; since its fix, 150 pass | final entries replace an old tail, and 1 more |
| fetchRaisesPromise | pass | the same |
| leftOutStaysOut | 1: not refused | 2 |
| overrideOpensAnEra, lostCursorIsRefused | pass | 5 and 4 of the lossy resumes |
| divergenceStops | pass | a replica whose state differs |
| cutOnlyAtDifference | 363: an epoch without a final batch | none |
| chain | pass | a tail that was cut does not come back |
| idTail | 3: an ID sequenced twice | a new primary knows the IDs that are not yet final |
| attemptsKeepTheirEpoch | 302: a rejected attempt was sequenced | none |
| proposalStaysOffDisk | 24: stall | 6 |
| proposalIsWithdrawn | 55: a final batch replaced | 3 |
| proposerAwaitsItsElection | 95: an epoch without a final batch | 7 |
| proposalLosesToABetterJournal | pass | West refuses a proposal that lacks what it has since acked |
| passedOnBatchesAreFenced | pass | an inherited entry is not final before the start record |
| queriesCoverThePeersJournal | 51: a stale answer | a replica that the primary cannot reach |
| queriesCoverMoreThanIsKnownFinal | 22: a stale answer | the primary knows an order that only a backup knew to be final |
| queriesAreConfirmedAfresh | 4: a stale answer | West knows an order that North has just acked |
| recoveringPeersConfirmNoQuery | 115: a stale answer | a recovering peer confirms nothing |

Where the seeds pass, most scenarios assert the rule itself, and don't go on to the loss that the model shows.

Two mutants survive, because links here are streams and all that a peer said is forgotten with its link. The model's
messages can outlive a process; these can't. Both rules stay, as they cost nothing and don't depend on that.

- **freshHello:** any status was sent on a link that opened after this process started, so it is fresh anyway.
- **strictPromise:** a candidate asks for an epoch above each promise that it has heard on its present links, and only
  its own site can ask for that number.

At first `stampedEnd`, `startRule` and `chain` survived too. Their scenarios were too gentle: the tail fitted in one
frame, so there was no moment between its parts, and no cut ended exactly where an old batch began.

### Running them sooner

Each mutant ran every scenario and then the seeds, one mutant after another. That took over 20 minutes, so runs were
rarely finished. The scenarios use one core, for about 17 s, and a thousand seeds cost about 300 s of CPU without the
optimizing compiler. Now the mutants run side by side, each stops at its first failure, and seeds run only if every
scenario passes, which is so for 11 of 77. The whole run takes 37 minutes of CPU, and took 6.4 minutes on 14 cores that
other work shared. The unchanged code now runs the seeds too: one bad seed would have made any survivor look caught.

`cutOnlyAtDifference` needed 700 seeds or more, because a needless cut is mended within the same turn unless the tail
comes in parts. A scenario now sends it in parts.

The 13 rules for generations, cuts, the directory, attempt tags and order names each name their test, which may be in another module.
So they take seconds. `aLateNameMustAgree` passed the stories of chains, and got `NameResolverTest`.

### A session's order

`SendOrderAudit` numbers each attempt as it leaves the client, and reads the session's acks in their order. It
catches `reducesWaitBehindTheirSession` at seed 1, which no scenario does.

The first version made no exception for a change of gateway, and 5 of 4,263 seeds failed. In each, a connection broke with
an order in doubt, and the client resubmitted it at another gateway, which had no primary. A later action went there and was
sequenced, and then the first attempt arrived by the old gateway. In one seed the two were of one account and instrument.
The check now has the audit's exception: an attempt that was resubmitted elsewhere binds only its own connection.
The Java client now holds back later actions of that account and instrument until the doubt ends. A review then found that two replaces in doubt were resent together, so a reject of the first let it undo the second. We first resent those of one order one after the other. That failed this check on 20 of 29,700 seeds, because actions on other orders then passed the one that waited. Now all are resent in order, and one that a later action on its order has passed is not sent again. An old attempt can still arrive late; only a fence for old connections would stop that.

## What it missed

The audit at spike load found two faults that no seed had, because tiny sizes and simulated turns hide them. A restarted replica
served snapshots while it was still replaying its journal; it now waits until it has matched what it held. And long turns slowed
the clock behind the gateway's 1.5 s limit, so `Unknown` came after 2.3 s; only a real pause is excused now.

## The stories for each promise

| promise | it is kept because | tests |
| --- | --- | --- |
| 1 | Two sites sync an action before its ack, and a takeover keeps the more complete of two journals. | `TakeoverTest`, `RestartTest`, `JournalFaultTest` |
| 2 | Every replica matches the same final entries in the same way. | `TakeoverTest`, `StreamFaultsTest`, `ReportsTest` |
| 3 | The primary looks each ID up in the [whole history](../docs/history.md). | `TakeoverTest`, `ShardReplicaTest`, `IdIndexTest` |
| 4 | The other replicas refuse an old epoch, and only final entries are matched. | `TakeoverTest` |
| 5 | Every queue has a limit in size and in age. | `AvailabilityTest`, `AnswersTest` |
| 6 | No safety rule uses a clock, a node catches up before it answers, and a second site confirms each query. | `RestartTest`, `WitnessTest`, `PledgeSafetyTest`, `StorageTest`, `FreshQueriesTest` |

## 20,000 seeds for 0.5.0

Seeds 500,001 to 520,000 ran on 772e6219, nine in ten with binary clients and the rest with text. Three failed, none with a loss: [one is fixed](bugs/rounds-bury-a-vote.md), and [a halt](bugs/late-link-voids-witness.md) and [a needless refusal](bugs/kept-end-refuses-own-reader.md) are open.
CI's few hundred seeds had shown none of them. After the release's last fixes, 2,000 more passed.
