# Takeovers

## The problem

When North went silent, South waited 120 ms, spent 70 on West's promise and 70 more on the first final entry. The measured ack gap
was 229 ms and not 260, which flattered us: West's clients were acked for inherited entries in between. New orders waited the whole
260, and the p99 of a takeover's rows was 300 to 590 ms.

The timeout must outlast an 80 ms pause, and one trip to West is needed for any ack. So the floor is 190 ms.

## Options

| option | verdict |
| --- | --- |
| A shorter timeout | It spends the slack over 80 ms, on machines that stall for 40 by themselves. |
| West promises unasked, when its own timeout ends | No gain by arithmetic. West hears of the silence 35 ms late, and that is when the request arrives anyway. |
| South writes the start record, and sends it with the request | Unsafe. If South lacks a final entry, its record still has the latest epoch and wins the next takeover. The mutant `proposalStaysOffDisk` is this. |
| Send only the start record early, from memory | Safe, but no new order is acked sooner. |
| **A proposal: South leads at once, in memory only** | Chosen. |

## Why a proposal is safe

South syncs its promise. It then appends the start record and new actions, but keeps them off its disk, counts none as synced, and shows
them only to West. Its request says where its journal ended. West takes the batches only if it promises, both are sound, and its own
journal is no better.

Those are exactly the facts that elect South in an ordinary vote, with South's journal as the winner. They are only established at West,
35 ms before South could know them. From then on South is an ordinary primary whose disk is slow, and West's sync of the start record tells
it so. If South gives up first, it drops the tail, as a power cut might have, and never uses that epoch again.

The abstract model was not extended. The simulator makes about one proposal a seed and withdraws one in nine, and five mutants remove one
rule each. Random seeds catch only three of them; scenarios catch all.

A refused proposal costs one more trip, since gateways have already sent attempts in its epoch and only a later one can end those. So
South proposes only when West's last status shows no longer journal, and never twice from the same place.

## What the first version missed

| found by | what | now |
| --- | --- | --- |
| a gap of 315 ms in the first kill of a run | The test bed had cut North's link to South 18 ms before that to West. West had the better journal, which took three trips. Real links won't fail together either. | A backup that has lost the primary passes its extra batches on, unasked. They are the same primary's, so no new rule is needed. |
| 6 ms between two log lines | A record's `equals`, and each joining of strings, link code when they first run. | Neither does on this path. |
| a p99 of 470 ms, with a gap of 229 | Clients' retry windows doubled once an ack, and an ack now took 70 ms. We had suspected the shedding rules. | After an outage the window also opens with time. |
| an independent review | Behind a broken North-South link, a 70 ms pause of North made South propose. West ignored it, but its gateways sent there, and orders took 1.6 s. | South proposes only within 360 ms of last hearing North. Our own fix, comparing the two silences, failed five scenarios: a promise resets South's. |
| the same review | Our edit of a scenario had let the mutant `backupStartRule` survive. | The scenario reaches that rule again. |
| real machines | That release sent 1.5 million rows at one gateway after a long outage, and answers took over 2.5 s. | It is only for outages under 2 s; see [machines](machines.md). |
| real machines | A standby 65 MB behind asked at once. West's promise queued behind the batches, and the campaign gave up. | One that is a little behind finishes copying first. For the rest, see [below](#a-standby-far-behind). |

## Result

Three runs a side of three kills at 400,000/s, timed alternately on a noisy 32-vCPU Zen 3 machine, in ms. This was before the passing on.

| | ack gaps | p99 of a takeover's rows, each run's median | of its cancels |
| --- | --- | --- | --- |
| before (`f96bd20`) | 305, 232, 232; 203, 232, 236; 234, 235, 233 | 586, 307, 297 | 289, 240, 247 |
| proposals, and the timed release | 248, 198, 212; 222, 202, 199; 292, 188, 268 | 309, 208, 42,205 | 201, 185, 987 |

In the last run the host withheld 1,217 s of CPU, against 40 to 140 in the others, and the venue fell a minute behind the load.
[Performance](../docs/performance.md#losing-a-site) has the present figures.

## Why the gap stays near 200 ms

Of the 190 ms, only the timeout is ours. An 80 ms pause looks like 100 ms of silence on an idle shard, so at most 20 ms could go, and with it
all the slack. Getting West's promise during the timeout doesn't help either: a new order needs its own trip to West after it is admitted, and
admitting it early would draw the gateways away from a primary that had only paused. Neither was built.

### The 12 ms above the floor

The simulator's disks take under 0.5 ms, and its gap is 192 ms. The heartbeat, West's pacing and relaxed syncs, and clients' retry delays are not on the path, and
South's gateways hear of the proposal at once. What is on it:

- **Four syncs in a row:** South's promise, West's promise, West's copy and South's own, which holds 70 ms of entries. Each is a safety rule.
- **Timers.** A silence was looked at every 2 ms. Its two steps are now taken on the dot, which gains about 1 ms.
- **West's word that it too has lost North.** It comes 35 + 48 + 35 = 118 ms after the loss, so South's 120 leave no slack. If North's link to West lasts a little longer than that to South,
  the gap grows by as much. One kill in the test bed lost 15 ms that way.

| simulated gap, ms, when the link to West lasts longer by | 0 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- |
| a look every 2 ms | 192 to 194 | 194 to 196 | 197 to 200 | 208 |
| **on the dot** | 192 to 194 | 193 to 194 | 198 to 199 | 207 |
| and West speaks after 40 ms, not 48 | 192 to 194 | 192 | 192 | 198 |

The last was not kept. Behind a broken North-South link, a shorter stall of North then starts a takeover, and in `aProposalIsAnsweredEvenIfWestHasHeardThePrimaryAgain` an order
missed its time. A gap of 150 ms needs a timeout under 80, which an 80 ms pause rules out.

### Rejects on shards whose primary lived

We suspected those shards' wait for West. Traced by site and cause in two kills at 100,000/s, all 809 were `UNREACHABLE` for North's own clients, and 781 of them came from
the library while it had no gateway. Only a queue in the library would remove them, and promise 5 forbids that.

## A standby far behind

With South 2 million entries (60 MB) behind and North dead, acks resumed after 1.6 s on the Zen 5 machine and 3.2 s on separate ones. Nothing can be
final until South has synced the whole journal, but it need not have matched it.

| stage, Zen 5, ms | before | now | how |
| --- | ---: | ---: | --- |
| until West hears South | 200 | 215 | Two and a half round trips, with TLS. Dials now overlap, for real networks, where a lost opening is repeated only after a second. |
| until the epoch has a leader | after the copy: 140 | 70 | West goes first when it has matched 8 MB more, and it has the better journal. |
| the copy, and the start record's trip | 1,340, matching included | 380 to 400 | Eight more connections and zstd. South matches only afterwards. |

| option | verdict |
| --- | --- |
| South leads, with a faster copy | Matching 2 million entries alone took 0.6 to 0.9 s, and 1.6 to 1.8 on Zen 3. |
| South syncs only the tail, and fills the hole later | It would need no copy, but a journal with a hole can't be ranked in a vote. Not built. |
| Compression alone | Entries are already compact: zstd gives 1.55 times at 520 MB/s, or 1.66 at 190. |
| A larger send buffer | 2.03 s, and it needs root. |
| **West leads, and fills South over lanes** | Chosen. Until South has matched, about a second later, its clients' acks take 140 ms. |

Lanes carry only a backlog that acks wait for. A primary admits nothing until a backup lacks less than its journal's memory, so orders get
rejects and don't wait unseen.

### What failed on the way

The relay has a window for each connection, but no shared bottleneck, loss or slow start. The separate machines had a path of 115 MB/s that
dropped packets, and there all four shards were behind, by 4 million entries in all. Times are until the last shard's acks resumed.

| version | Zen 5, ms | separate machines, ms | what we learnt |
| --- | --- | --- | --- |
| The link itself carries the backlog until the lanes open | 833 | | 4 MB ahead of a status silenced West for 135 ms. |
| Lanes only, ordered by tickets on the link | 656, 744 | 4,142 | Worse than before. Losses stalled the thin link, and each silence made South ask again for up to 32 MB that was on its way. |
| Numbered and compressed parcels, which count as hearing the peer; a silence restarts nothing | 962 | 2,218 | A small shard finished last, 0.6 s after the hot one. We think that one of its lanes stood still. |
| Parcels of 256 KB, a stalled lane's sent again by the others, and no matching meanwhile | 691, 662 | 1,769, 1,813 | These three were not timed apart. |

We had also trusted the ack gap, which read 1,304 ms when the logs showed about 1,630. Late acks from before the kill restart its clock.

### Result

On the Zen 3 machine, timed alternately with `f1fd4d9`, in ms. Each cell is one run.

| | ack gaps | by the engines' logs |
| --- | --- | --- |
| not received, before | 1,228; 1,448; 1,993 | 1,956; 1,867; 2,456 |
| not received, seven kills | 390 to 952; 347 to 817; 339 to 732 | 735 to 945; 662 to 877; 679 to 961 |
| unmatched, before | 1,831; 1,768; 1,605 | |
| unmatched, seven kills | 199 to 298; 273 to 299; 275 to 305 | 266 to 285; 263 to 284; 265 to 291 |

The first run of seven failed: 4 million rows had no final answer at its end, though `check` found no broken promise. The host withheld 522 s of
CPU in it, against 14 to 35 in the other five. Its logs were not kept, so that cause is a guess.

## Three wrong answers

| case | fix |
| --- | --- |
| A history held events that an override gave up, and its replica jumped to a checkpoint past the era's start. It would have served them. | The blocks that it has are compared with the peer's before the jump (`HistoryCheck`). |
| North paused for 70 ms just after a cut from South. West heard it again and ignored South's proposal, so attempts that had gone to South got no answer for 1.5 s. | West promises to any proposal. It had reported the primary lost, and safety never rested on that silence. |
| A second override, from restored disks, used the first one's era again. | The two disks can't know, and 2,147 eras are too few to take from a clock or to draw. So `resume` notes each beside the venue file. |

A new number was not enough for the last. A cursor of the first override passed if the second history still had an older era at its position.
So a gateway also finds out, by bisection, whether its history has that era at all.

## A pause in a flood

`steady` had three takeovers in 240 pauses of 81 to 92 ms. All three followed a pause in the overload, at 2.4 million actions a second on a busy host. Their
logs were not kept, so the cause is inferred: the turn after a pause reads full sockets, and then sequences up to 4,600 actions before it sends anything.
A replica now tells its peers first.

To show it in less than 30 minutes, we froze North's and South's engines in turn, 24 times for 100 ms, in such a flood. One run each, the second with some other
fixes too: replicas asked for an epoch 39 times before, and 10 times after. Reading the sockets still comes first. A longer timeout would end it,
and add as much to every real takeover.

## Still missed

- **Rejects at a handover home.** One return of two shards at the peak rejected about 1,500 rows. The shard has no primary for 4 ms, and West's gateways
  have 70 ms of attempts on their way to the old one. To send those again in order, a gateway would have to hold newer ones while it has no
  primary, which promise 5 forbids.
- **p99 during a rebuild.** It was 83 ms again in a smaller run: 75 to 77 with two sites, and 79 to 87 for the three seconds of the copy and the new
  engine's warm-up. Those share one disk and the cores with the other sites here. We didn't separate that from the cost at the source.
