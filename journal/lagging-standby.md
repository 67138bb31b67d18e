# The standby is far behind when the primary's site dies

## The problem

An ack needs two whole copies. So if North dies as South returns from an absence, nothing is final until West has sent South all that it missed.
That took 1.1 s for 2 million entries and 2.7 s for 10 million, and [we had blamed the link](bugs/known-27-standby-far-behind.md). Timers showed otherwise: West read and compressed by turns on its sequencer's thread, and only once acks had stopped.

There were two more ways to get there. A North-South link that is slow and not dead kept South listening to North, ever further behind. And past the 512 MB of journal that West kept, South needed a checkpoint and its history, over one connection and uncompressed.

An entry takes 36 bytes, or 21 packed. The floor is about 0.35 s of round trips, plus the longer of the crossing and South's writing.

## The decision

| part | class | rule |
| --- | --- | --- |
| Pack ahead | `Packer` | While a far peer is away, its backlog is compressed on workers, within the engine's budget. The same code packs the rest while that is being sent. Only final batches go in parcels, so no override or takeover can make one stale. |
| More room | `LaneOrder` | Parcels may run past the journal's memory, and wait packed. Statuses say both what has arrived and what has been taken, or a slow disk would look like a stalled lane. |
| Long writes | `SegmentWriter` | A backlog is synced 4 MB at a time, not 512 KB. |
| Keep more | `ShardReplica` | West keeps up to 16 GB of journal for an absent peer, and at most a quarter of its spare disk. It offers what lies past 512 MB only when acks wait for that peer. Any other is whole sooner by a checkpoint, since it need not match what it missed. |
| Detour | `Detour` | A backup that is 1 MB behind the other, loses ground twice in a row and has room in its journal takes final batches from that one. It still takes the primary's when they come first, and that ends the detour. So do batches from the primary that run 8 MB ahead of its journal. Meanwhile it is no successor. |

Finality is untouched, and South checks each batch's chained checksum as before. With no peer behind, all this costs a few comparisons a turn.

## The grid

Tests are in `PackedBacklogTest` for the fill and in `SlowLinkTest` and `LongDetourTest` for the detour. Each story ends with the check of all promises, except those with an override.

| with | what must hold | the fill | the detour |
| --- | --- | --- | --- |
| a takeover | Acks resume, whichever site is left. | `northReturnsDuringTheFill`, `westIsLost…`, `LaggingStandbyTest` | `southKeepsUpSoThat…`, `southCountsAgain…`, `andIfWestLosesOnlyNorth` |
| a handover | It is refused until South keeps up by itself. | `aHandoverWaitsUntilSouthIsFull` | `theShardIsNotHandedOverTheSlowLink` |
| a restart | Either end goes on from its disk. | `eitherEndRestartsDuringTheFill` | `southRestartsOnADisk…` |
| an old or empty disk | It counts no sooner than before. | `southReturnsOnAnEmptyOrOldDisk…` | `southRestartsOnADisk…` |
| a slow or filling disk | No link breaks, and the kept journal goes before the disk is low. | `aSlowDiskInSouth…`, `aFillingDisk…` | `aSlowDiskIsNoReasonForIt`, `acksResumeByTheMendedLink…` |
| a checkpoint copy | It is used while no ack waits, and overtaken when one does. | `whileAcksDoNotWait…`, `northsLossDuringThatCopy…` | `southRestartsOnADisk…`, `aNeededCheckpointComesFromNorth…` |
| `resume`, `recover` | South gets all that was acked, and nothing from a site that was left out. | `southReturnsOnAnEmptyOrOldDisk…`, `aRecoveryBrings…`, `whatWestHasPacked…` | `anOverrideLeavesOut…` |
| a backup | Nothing new is stored, and a restored folder is an old disk. | `southIsRestored…`, `westIsRestored…` | `eitherEndIsRestored…` |
| TLS | Lanes are members' connections. | `halyard scenario lagging-standby` | `halyard scenario slow-link` |

An override drops nothing that was packed. If West takes part, its final batches stand. If it is left out, it stops at the first status of the new era.

A quarter of the simulator's seeds narrow an engine's links to some site, and `halyard chaos` narrows the near link.

## Measured

On a quiet 32-core EPYC machine at 400,000/s, alternately with `9a179281`. The figure is the hot shard's `acks resume … after north last led`, in ms, and each is one run.

| entries behind, West's links | before | now | the link's floor, by a model |
| --- | --- | --- | --- |
| 2 million, 10 Gbit/s | 1,188; 1,127; 984 | 700; 653; 611 | |
| 10 million, 10 Gbit/s | 2,923; 2,723; 2,677 | 1,414; 1,090; 1,073 | |
| 2 million, 1 Gbit/s | | 907 | 720 |
| 10 million, 1 Gbit/s | | 2,312 | 2,180 |
| after 10 s of a near link at 3.2 MB/s | 1,025 | 374 | |

The first version (`590461c0`) gave 968 ms at 2 million, and about 1,960 and 1,694 at 10, on a busier host. Probes every 50 ms showed South's journal full from the third tenth of a second on, with its disk taking 300 MB/s in writes of 512 KB.
Before it filled, parcels had arrived faster than one worker unpacked them, at 370 MB/s. Long writes, a second worker and the quick level then came together, and were not timed apart.

Each part by itself, in the simulator's scale model, where CPU is free and a window is 1 KB. South had been away for 15 s:

| ms without acks | all parts | no packing ahead | no more room | no more journal kept | 0.4.0 |
| --- | ---: | ---: | ---: | ---: | ---: |
| | 1,371 | 1,444 | 4,418 | 2,367 | 2,240 |

Behind a narrow link there, South lacked 410 KB and acks stopped for 1,284 ms. With the detour it lacked nothing, and they stopped for 268.

## Wrong guesses, and what failed

- **That the sender was the whole problem.** With it mended, 2 million entries still missed the target. The receiver's disk was next, and then its unpacking.
- **A higher level for what is packed ahead.** It saves 5% of the bytes. We dropped it on the guess that it unpacks more slowly, which matters more on a fast link.
- **Ending a detour when the journal holds all that the primary announced.** A backup without the epoch's start record drops the primary's batches, and can never join that stream again under load. It now goes by what the primary has sent. `DetourTest` holds that rule, since the simulator's small journal makes the primary run ahead first.
- **That the primary would always get to its end.** It sends only what there is room for. So a backup that was over 32 MB behind, and lacked the start record, stayed on its detour though the link had mended. If West's disk hung then, acks stopped for as long as it did. Now the detour ends when the primary runs ahead.
- **Taking a detour's checkpoint only from the other backup.** The same hung disk stopped acks that way too. The primary is now the second choice.
- **A vote that waits for the voter's whole journal to be synced.** Parcels kept coming behind the promise, so with syncs of 700 ms the election took 4.2 s, and in one story over 5. We first eased that story. A vote now names the journal as it was at the promise, and takes 1.4 s there.
- **One growth of the gap.** A cold process took the detour after one stall of its own. With two it still happens, in two of six runs with no slow link. It costs traffic, and ends by itself.
- **Taking a first request for a confirmation.** South drops North's batches on a detour until it has the start record. North took its next request to mean that they had come, and sent them again only after 480 ms. It now does at once.
- **Believing a slow link's statuses.** They were seconds old, and promised batches that North had dropped, so South waited for ever. A detour now takes a checkpoint too.
- **The prototype's rule,** which compared the two peers' statuses. A slow link with a short queue delivers fresh statuses and few batches.
- **The load's own ack gap.** It read 1,105 ms for a stop of 1,389. The scenarios now go by the logs.
- **Narrowing clients' connections in the simulator.** An answer that crawls to its client breaks promise 5 whatever the venue does, so only engines' links are narrowed there.

One run of the first version ended with 10,550 actions unanswered for 30 s, after North had returned and got its shards back. `check` found nothing wrong in its sample, and its logs were not kept.
Two backups that each took the detour by the other could have done that, and now can't, but that cause is a guess. It did not recur in four later runs of that size.
Nor in three more returns at 400,000/s, two at 2 million entries behind and one at 10: fewer than that were later waiting. Those runs were cut off before their scorecards and checks, since each kill and return takes 40 s at 2 million and 80 s at 10. One log gave 1,115 ms at 10 million.
The two stalls above were found by reading for other causes. Both need a feeder that is stuck, so they don't explain it either.

We also played that story in the simulator, with the journal's sizes cut to 1/512 and to 1/128, and South eleven memories behind. The seeds varied North's time away, the windows, and a slow or narrowly linked return. In 36 seeds at each size every action was answered, and the check passed. Few of them took a detour.
A first try at 1/128 did leave actions open for 24 s. It had offered half as much again as the scaled shard admits, and 39,000 rejected orders were being retried while the shard went on.

`halyard chaos --only slow-link` broke promise 5 once, with 42 answers after about 2 s, while its load ran 1.2 s late on eight starved cores. The same seed passed with all cores. We didn't rule the link out.

## What the test bed hides

Its relays have a delay, a window and a shared bandwidth, but no loss and no slow start. Lanes are new or idle connections, so on a real network they start slowly. A model adds 0.5 s for that with Linux's first window, and 0.25 s with one of 128 segments. So 10 million would stay under 2 s, but 2 million would take 0.85 to 1.1 s.
All sites share one fast disk, and only the hot shard was behind. If all four are, they share the link and South's disk.

## Not built, and what remains

- **Dialling the lanes with the link.** They open about 55 ms after the election, and with them open West could also begin a trip before it. Dials overlap, so each lane would need several under way, and a healed link would bring dozens of handshakes at once.
- **The time still grows with the backlog,** by about 55 ms a million entries here, since [a journal with a hole is no copy](bugs/known-27-standby-far-behind.md#a-journal-with-a-hole-built-and-not-kept). If West restarts, it offers only the journal since its checkpoint.
- **A slow link still costs rejects,** 8 and 26% in two runs, since gateways' orders cross it too, beside batches that the primary goes on sending.
- When a detour ends with no batch on its way, the primary sends the dropped ones again only after 0.6 s.
- West goes on keeping and packing journal for a site that an override left out, within the same limits, until that site returns.
- A backup that knows that it needs a checkpoint asks the nearest peer, even over a slow link.
