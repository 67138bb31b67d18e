# An overload that ends, and falls on its cause

In 0.5.0 [a backlog of resent cancels](bugs/backlog-of-cancels-drains-slowly.md) could keep an idle venue busy for ever, and [one firm's lookups](bugs/one-firms-lookups-reject-others.md) got the others' orders rejected.
A gateway can't tell which cancels need the disk. The primary can, for about 3 µs of its sequencer's time each.

## Options

| option | verdict |
| --- | --- |
| Cheaper lookups alone | Needed, but it only moves the cliff. `ResentCancelsTest` still got 1,136 outcomes of a possible 3,000. |
| Hold a cancel's credit until its lookup ends | Modelled. One firm then holds all of it. |
| Tokens: a refused session earns 9/8 of an attempt for each outcome, and the rest are rejected at once | Modelled, and not built. Its cancels of open orders would get through only at the disk's rate. |
| A fixed rate of refusals for each core | Not built. One that suits a single connection binds nothing across eighteen cores. |
| **Send them all, with less credit and only while there is time for an answer** | Chosen. `gateway/orders/Pacing` rejects nothing that the primary has time for. |

The disk gives a cancel of an order that isn't open 250 ms for its turn. A session is paced for a second after such a refusal, or after a cancel that left late came to nothing.
Paced sessions together hold no more credit than is free, and send no cancel with under 400 ms left. The plain path knows nothing of this, since pacing matters only once something waits. No message is new.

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

| case | 0.5.0 | before the wider window | now |
| --- | --- | --- | --- |
| 300,000 resent cancels have their outcomes | 33 s at best | 4.2 s | not run |
| The best acks a second at a fixed rate | | 68,000 | 120,000 |
| The same with a backlog of 10 million, sent without a pause through six gateways | 6 to 6,000, with 1 million | 52,000 | 126,000 |
| Others' rejects beside 60,000 cancels of ended orders a second, and their cancels' p99 | 90% | none; 6 ms | not run |
| Others' rejects beside a flood through one gateway, and North's p99 in the median 100 ms | | none; 15 ms | none; 12 ms |
| The same through six | | none; 42 ms | none; **37 ms** |
| After all nodes restart in a spike, the last reject | not before its end | | 19 s after the first ack |

The host withheld 0.9 cores on average during the floods of the last column, and under 0.3 in the other runs.

## What is still wrong

- With six gateways flooded at once, others miss the aim of 25 ms. A paced window that shrinks as its credit comes back later should mend that, and has not been tried.
- Until its first refusal a flood has all of the credit. In one of three floods through six gateways, the only one that no earlier flood had warmed up for, 49,000 of the others' 1.8 million actions were rejected. That was before the wider window.
- A real disk that is slower than the readers was only simulated.
