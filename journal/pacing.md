# An overload that ends, and falls on its cause

In 0.5.0 [a backlog of resent cancels](bugs/backlog-of-cancels-drains-slowly.md) could keep an idle venue busy for ever, and [one firm's lookups](bugs/one-firms-lookups-reject-others.md) got the others' orders rejected.
A gateway can't tell which cancels need the disk. The primary can, for about 3 µs of its sequencer's time each.

## The first round: options

| option | verdict |
| --- | --- |
| Cheaper lookups alone | Needed, but it only moves the cliff. `ResentCancelsTest` still got 1,136 outcomes of a possible 3,000. |
| Hold a cancel's credit until its lookup ends | Modelled. One firm then holds all of it. |
| Tokens: a refused session earns 9/8 of an attempt for each outcome, and the rest are rejected at once | Modelled, and not built. Its cancels of open orders would get through only at the disk's rate. |
| A fixed rate of refusals for each core | Not built. One that suits a single connection binds nothing across eighteen cores. |
| Send them all, with less credit and only while there is time for an answer | Built in 9b882dc1, and replaced [below](#the-second-round-pace-only-what-is-not-open). |

The disk gives a cancel of an order that isn't open 250 ms for its turn. A session was paced for a second after such a refusal, or after a cancel that left late came to nothing.
Paced sessions together held no more credit than was free, and sent no cancel with under 400 ms left.

## What each change gains

| change | by itself |
| --- | --- |
| One trip for a resent cancel | One trip where there were three. |
| A lookup's credit counts against its own link and kind | With the matcher stalled behind 500 lookups, other orders' credit still comes back (`AdmissionTest`). Not timed alone. |
| The lane of orders stands only for want of credit | A session's orders behind its own cancels get no other firm's rejected (`BacklogTest`). Not timed alone. |
| The two limits of time, and pacing | In `ResentCancelsTest`, over 80% of the disk's rate, from 38% with cheaper lookups alone. That session's open orders were cancelled in 0.9 s, and in 1.0 s before. |
| 600 µs of searches for each wake-up and not 200, 256 cached reads for a firm and not 64, and a gateway's look at deadlines in steps | A flood's acks rose from 65,000 to 135,000 a second. The three were measured together. |

We had guessed that opening log files mattered. It was about 1% of the readers' samples, so they are still closed after each batch.
We had also guessed that refusals would be nearly free. With six gateways flooded they filled the sequencer, and an ack's stages there took 18 ms.

## Measured

One run each, on 32 cores that ran nothing else, with the history in the file cache. The figures of 0.5.0 are from another machine.

| case | 0.5.0 | before the wider window | with it |
| --- | --- | --- | --- |
| 300,000 resent cancels have their outcomes | 33 s at best | 4.2 s | not run |
| The best acks a second at a fixed rate | | 68,000 | 120,000 |
| The same with a backlog of 10 million, sent without a pause through six gateways | 6 to 6,000, with 1 million | 52,000 | 126,000 |
| Others' rejects beside 60,000 cancels of ended orders a second, and their cancels' p99 | 90% | none; 6 ms | not run |
| Others' rejects beside a flood through one gateway, and North's p99 in the median 100 ms | | none; 15 ms | none; 12 ms |
| The same through six | | none; 42 ms | none; **37 ms** |
| After all nodes restart in a spike, the last reject | not before its end | | 19 s after the first ack |

The host withheld 0.9 cores on average during the floods of the last column, and under 0.3 in the other runs.

## The second round: pace only what is not open

Three things were left. With six gateways flooded, the others' p99 was 37 to 45 ms, since each turn of the sequencer refused thousands. Until its first refusal a flood had all of the credit, and one cold flood got 49,000 of the others' 1.8 million actions rejected.
And [cancels of open orders were rejected](bugs/paced-cancels-of-open-orders.md) with the line that they stood in. All three come of using the sequencer to sort cancels: a smaller window would mend the first two, and make the third worse.

| option | verdict |
| --- | --- |
| A line for first attempts, apart from resubmissions | Not built. HTTP and Python mark every action, and a flood of ended orders' cancels need mark none. |
| The gateway keeps each session's open orders | Not built. Every plain order would pay a cache miss. |
| It fetches a paced firm's open orders again and again | Not built. That is a scan of the books for each core, in an overload. |
| Ask the primary's matcher in bulk, with whole actions and the books' prefetcher | Built first, and never committed by itself. It cost 0.19 µs a cancel, which at 2.9 million a second was over half of that matcher. The flood's acks fell to 35,000 a second, on a host that withheld 5 cores. |
| **Ask the nearest replica in bulk, with names alone** | Chosen (`Triage`). Three matchers share the work, and West needs no trip. The answer only moves a cancel ahead, so it may be stale. |

With the open ones out of the way, the rest are held to the disk's rate (`Pacing`). The primary says `DiskIsBusy` of a lookup that finds 1,024 of its firm's waiting, or one that has waited 50 ms. That paces the session at once, and not after 250 ms.
Each core counts the paced attempts that have no answer. Its window loses a half for each that met a long queue, and gains a quarter for each other. So the sequencer sees about what the disk answers.
The window first replaced the rule that paced sessions leave half of a link's credit. A review found that a grown window could then take it all, so both hold. The figures on this page are from before that.
A paced connection is also read 64 KB a turn and not 256, since a cancel costs a core ten times what an unread reject does. That came together with the change of replica, and was not timed apart.

One run on a new venue, on 32 cores that ran nothing else, with a backlog of 3 million in the file cache and clients that never pause. Seven other firms sent the shard 200,000 a second. The host withheld up to 1.5 cores in the first flood, and under 0.3 later.

| flood of 7 s | others' rejects | North's p99 in the median and the worst 100 ms | the flood's acks a second |
| --- | --- | --- | --- |
| none | none | 6 and 17 ms | |
| six gateways, the venue's first | none of 1.4 million | 13 and 70 ms (South's worst: 124) | 117,000 |
| six gateways, on other cores than the others' | none | 8 and 59 ms | 69,000 |
| one gateway | none | 7 and 26 ms | 120,000 |

Over the whole run, of which the floods were 21 s in 36, the others' p99 was 18 ms in North and 17 in South. In the first flood an ack spent 0.4 ms on its way to the sequencer, and 4.6 from its stamp to the gateway.
With no other firm, the best fixed rate gave 150,000 acks a second, a flood through one gateway 162,000, and one of 5.1 million a second through six 119,000, which is 79%.

The testers' two scripts ran once each, on a starved machine with a load average of 85 to 105. Both controls passed.

| script | result |
| --- | --- |
| A million resent cancels | All had their outcomes, in about 24 s. Two quiet sessions had no reject, and their cancels' p99 was 30 ms. |
| One firm cancels 60,000 ended orders a second, beside others' 200,000 | **It failed:** 7% of the others' new orders were rejected, and all got in on a retry. Before this round's change, on as starved a machine, 84% were, and 45% never got in. The disk answered only 16,000 a second in both. It was not run on a quiet machine. |

The first script's resends aren't marked until they have been refused once, so those first attempts got `OVERLOAD`. In the tester's flood, which marks them all, none did. Those still get `NO_PRIMARY` during a takeover.

**Cost.** Three messages are new between gateways and replicas, and nothing stored. A replica of 0.5.0 is not asked, and says nothing of its queue, so beside one all of a paced session's cancels wait alike.
While a session is paced, and for a second after, its core sends that shard's actions by the general path.

## What is still wrong

- The worst 100 ms of a flood through six gateways still give others a p99 of 50 to 120 ms. The likely cause is its start, when each link has all of its credit, but that was not traced.
- The second flood drained at under half of the best rate, and that wasn't traced either. The primary's matcher is nearly full in such a flood, and `DiskWaits` reads fewer at once when its turns are long.
- A refused client that never pauses sends again at once, and fills its gateway's core. On a starved machine that costs others some orders, as above.
- A text client's cancel that names an amendment's ID, and not the order's first, is not seen to be open. It waits with the rest.
- Cancels that name an open order and reuse an old ID need the disk, and pass the window. Only credit bounds those.
- A real disk that is slower than the readers was only simulated.
