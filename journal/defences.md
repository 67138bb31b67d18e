# Do the scenarios bite?

Each defence was removed by a throwaway patch to commit 397beb4, and its scenario run once with 4 shards. The 32-vCPU machine was
shared with other tests (load average mostly 55 to 120), so rates and latencies are rough. The unpatched runs are the comparison.

## surge
`./halyard scenario surge --shards 4 --one-shard --seconds 3 --capacity 767000 --check-actions 500000 --limit 130`

- **An ack per round trip.** `Sequencer.hasRoom` also requires `journal.knownFinal() >= journal.end()`.
- **Unbounded queues.** `FairRate` never sheds. Its `USUAL_MAX_WAIT_NS`, `Admission.MAX_AGE_NS` and `Router.ANSWER_LIMIT_NS` are
  `Long.MAX_VALUE`. `Admission.maxWaiting` is 2^29, and a gateway's `pendingAttempts` and `replicaBacklogBytes` are 2^24 and 2^31 - 1.

| build | spike: rejected | spike: p99 | overload: accepted | their p99 | p99 1 s after | memory | `check` | result |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- | --- |
| unpatched | 1.4% | 58 ms | 369,163/s | 705 ms | 24 ms | +107 MB | clean | `PASSED` |
| an ack per round trip | 43.4% | 5,702 ms | 113,830/s | 815 ms | 55 ms | +65 MB | clean | `PASSED` |
| the same, `ACTIONS_A_TURN` 16,384 | 26.5% | 5,079 ms | 120,607/s | 709 ms | 7 ms | +32 MB | clean | `PASSED` |
| unbounded queues | 0% | 55 ms | 372,658/s | 25,821 ms | 25,297 ms | +1,894 MB | 117,211 late answers (promise 5) | `FAILED` |

Both show in the figures, but `surge` has three weak spots:
- An ack per round trip breaks no promise, so it exits 0. On this busy machine the unpatched build missed the same targets, by less.
- The memory target was `met` with 5 million rows waiting: 1,894 MB was only 8.3% of all nodes' memory, pre-touched heaps included.
- With unbounded queues it printed "Nothing was rejected, so this was no overload". That note looks only at rejects.

## lagging-standby
`./halyard scenario lagging-standby --shards 4 --rate 100000 --runs 1`, with `--lag 500000` (*unreceived*) or with
`--lag 1000000 --unmatched --id-memory-mb 16` (*unmatched*). Unpatched, *unmatched* had a clean `check` and an ack gap of 2,299 ms.

| defence | how it was removed | printed; all `FAILED` |
| --- | --- | --- |
| Learn the inherited IDs. | The `idTail` mutant: no `inFlight.add` in `Sequencer.learnInheritedIds`. | Promise 3 broken 51 times (*unreceived*) and 21 (*unmatched*); promise 6 too. |
| Match before admitting. | `ready = true` in place of that method's call, and `hasRoom` without its two limits on the matcher's lag. | Promise 3 broken 52 and 118 times; promise 6 too. |
| Fetch the better journal. | `Campaign.chooseJournal` takes a peer's only if its own is empty. | *Unreceived*: an ack gap of 98 s, to the run's end, and 3,479,508 rows unanswered. `check` was clean. |
| That, and two disks. | The same, with the `twoDisks` mutant. | *Unreceived*: promise 1 broken 531,555 times, and 4 110,705 times; 2 and 6 too. |

`check` prints only the first duplicate, which was a resubmitted cancel each time. Judging by its position, in three of the four runs it
was on a shard that didn't lag. Skipping the fetch alone halts the shard: West keeps its final entries and never confirms South's epoch.

## partitioned-primary
`./halyard scenario partitioned-primary --shards 4 --rate 10000 --runs 1`. Unpatched, it `PASSED` with a clean `check`.

| mutant | how it removes the defence | lost acks (promise 1) | fenced fills (4) | streams with a gap | `FAILED`, and after the heal |
| --- | --- | ---: | ---: | ---: | --- |
| `twoDisks` | `Finality` takes the highest sync, not the second highest. | 519 | 72 | 25 | North never took shard 0 back. |
| `matchOnlyFinal` | `ShardMatcher` runs to `synced()`, not `knownFinal()`. | 535 | 56 | 21 | North's engine exited. |

Both broke promises 2 and 6 too. Both ended after the isolation, so the freeze was not played without its defence.
