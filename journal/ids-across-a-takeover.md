# IDs across a takeover

**Nodes have this off.** The table decides duplicates, so we had agreed to keep it only if its mutants, 20,000 seeds and the audit pass. The ten mutants are caught.
But about 3 seeds in 1,000 failed, and so does [the audit beside a spike](audit.md). None of the failures that were traced has to do with the table. The seeds keep it on, and `ReplicaSettings.of` is the one place to turn it on for nodes.
The figures below are with it on, unless they say otherwise.

## The problem

A primary's sequencer keeps the shard's latest IDs in a table, by default 4 million. It must ask the matcher about any other, and *holds* the attempt meanwhile, with all that its session sends after it.
A new primary begins with that table empty. So a storm of cancels that comes with a takeover is nearly all held.

A throwaway build counted, in one run each of `storm-loss` at 400,000 a second, with 32 cores to itself. The flow is that of aadd6296, and `check` passed in both.

| | table emptied | table kept |
| --- | ---: | ---: |
| attempts held | 1,670,000 | 997 |
| of those, sequenced after more than 5 ms | 832,000 | 221 |
| questions to the matcher about them | 1,243,000 | 125 |
| lookups that went to disk | 21,700 | 98 |
| `OVERLOAD` rejects | 126,000 | 0 |
| the last reject, s after the loss | 3.5 | 0.5 |
| p99 of the 5 s from the loss, ms | 2,179 | 537 |
| the same from 1 s after it | 2,097 | 97 |
| the generator's lag in those first 5 s, p99, ms | 35 | 105 |

The plain storms at 100,000 a second held 250,000 attempts, and none with the table kept. The limit is no held attempt, and a p99 of West's 70 ms plus a sweep.

## The design

`engine/sequencer/MatchedIds` reads each batch once the matcher has matched it, and notes its IDs. A new primary brings that up to where its matcher stands, and inherits the rest of the journal as before.

The sequencer skips the history's recent part while it believes that it has all of that itself. So a missing ID is as bad as a wrong one, and the table starts afresh:

- after leading, since the replica's own tail may have been cut;
- when the next batch has left the journal's memory, as after a jump to a checkpoint or in a long replay;
- when the matcher has moved over 1 MB at once, since reading that would hold up the heartbeats.

| option | verdict |
| --- | --- |
| **Matched batches, at the end of the sequencer's turn, 4 KB at a time** | Chosen. Each ID is then in the history too, so one offset describes them all. |
| Final batches, as they are fed to the matcher | Not built. It lies on the path of the standby's own acks, and needs a queue of what is yet to be matched. |
| Fill the table at the takeover | Not built. 4 million IDs at 80 ns are 0.3 s, and the journal's memory has only a million. |
| Note every ID that a cancel names, as a primary does | Not built. It costs two more cache misses, and only a reserved one must be there. |
| Only on the standby | Not built. West leads when the standby lags, which a storm makes likelier. |
| Let a former primary keep the part that is final | Not built. Its home gets a shard back after 4.8 s at the soonest, and it has noted those. |

## What it costs

`halyard costs` puts a backup's sequencer at 224 ns an action, from 144, and the primary's at 546, from 548. That is 3% of a core at the peak, in each of two sites.
One share of 4 KB takes about 10 µs, which an ack in the same turn waits for. No memory is new, since every replica already had the table. No format or message changes.

## Timed by itself

ae005a38 as it ships alternates with the same and the table on, on a machine of 32 vCPUs whose host withheld 0.02 cores at most. A cell lists every run in order, and `check` found no broken promise in any sample.

| `storm-loss --check-actions 1500000` | off, as nodes ship | on |
| --- | --- | --- |
| acks stopped, ms | 221; 286; 216 | 217; 219; 170 |
| rejected before the loss | 202; 236; 209 | 202; 139; 42 |
| rejected in all | 27,847; 8,538; 9,154 | 18,925; 17,485; 16,859 |
| rejected from 1 s after the loss | 56; 0; 955 | 0; 0; 0 |
| the last reject, s | 1.2; 0.3; 1.5 | 0.3; 0.5; 0.3 |
| p99 of the 5 s from the loss, ms | 524; 354; 395 | 395; 434; 461 |
| the same from 1 s after it | 177; 148; 173 | 114; 136; 97 |
| the generator's lag in those first 5 s, p99, ms | 113; 55; 81 | 105; 105; 171 |

With the table on, the scenario passed three times, and with it off once. The p99 from 1 s on is lower in every run. The p99 from the loss and the total of rejects show no gain. `resubmit-loss` was not run with it on here.

An earlier three runs each, on another such machine and with `check` passing, show nothing: its host withheld 2 to 6 cores, and both builds rejected up to 72,000 actions before the loss.

| `storm-loss` | table emptied | table kept |
| --- | --- | --- |
| cores withheld | 1.6, 4.6, 2.5 | 5.7, 5.5, 1.9 |
| the last reject, s | 3.4, 4.7, 1.5 | 3.7, 6.0, 1.5 |
| p99 from 1 s after the loss, ms | 819, 2,007, 249 | 1,507, 3,490, 223 |

## Tests

`KeptIdsTest` takes over after cut tails at a primary and at a backup, a jump, a restart from a checkpoint, a lag past the journal's memory, an override and the end of a day. It catches ten new mutants.
The one that ignores a gap first survived the jump, because the skipped IDs go to the index's runs, which are always asked. Only the lag shows it.

The seeds do go by kept IDs. In the first 300, 2,569 of 4,004 new primaries had some. Of 100 binary seeds, 78 fail if backups leave out the actions' IDs, 13 if they leave out reservations, and 6 if a former primary keeps its own.

Seven of the first 2,000 seeds failed, none by an ID. Four failed alike with the table emptied. In one, the simulated WebSocket client kept no era in its cursors. The other two were older bugs, of a second override and of a link that was dialled too late.

## What still waits for the matcher

**A cancel of an order that is older than the table.** That is 23 s of the hot shard at the peak, with or without a takeover.
With random IDs and half of the flow on one instrument, the sequencer was then full at 430,000 a second, beside a matcher that was half idle, and rejects went on for 2.1 s.

In bursts of 2,000 on one thread, admitting a cancel takes about 360 ns if its order is in the table, and 1,200 if it isn't. The profile is flat: its largest part, a fifth, is finding the ID's line again after the wait.

| option | verdict |
| --- | --- |
| Load the next 32 held attempts and their lines with each answer | 989 to 1,253 ns, from 1,082 to 1,553, in three runs on a busy machine. |
| That, and load the filter's lines for a group's references | 864 to 1,096. The ranges touch, so both were taken out again. They are in 4763419e. |
| Twice the table | Not run. `id_memory_mb = 2048` gives it, and only moves the edge to 46 s. |
| A second table, of orders that left the first with no cancel | Not built. Filled orders would stay in it too, and an order that has rested for hours still misses. |
| Sequence the cancel unasked | The journal must say whether it reserves its ID, or the matcher would have to wait for the disk. |
| Read the books from the sequencer's thread | Not built. A torn read would be a wrong answer. |

**A sweep.** A held attempt waited up to 75 ms for one. With the table kept, 221 attempts of 9.6 million were held for over 5 ms, and every ack waits for that sweep anyway. So questions are still not answered amid a sweep.

**Eight slices of matching.** We guessed that questions queued behind them. But outside sweeps and overloads a hold took 0.1 to 0.4 ms on average, and the full thread was the sequencer's.

**Every resubmission,** since only the history has its outcome. With the table kept it holds up no session.
