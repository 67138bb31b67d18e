# A shard that was far past its capacity changed primary with no fault

## Found by

The runs on [separate machines](../machines.md).

## How it showed

In 0.2.0, every large venue had takeovers in the first 5 s of its first load. Sequencers on the slower hosts took turns of 100 to 400 ms, against a timeout of 120.

## Cause

We guessed compilation, first touches of memory and a host's withheld cores. To see it on a two-shard cluster with no warm-up, we read North's engine from `/proc` around three loads of 5 s at 10,000/s.

| load | page faults of each sequencer | the compilers' CPU, s | a sequencer's wait for a core, s | takeovers |
| --- | --- | --- | --- | --- |
| first | 81 and 65 | 1.7 | 4.4 and 3.3 | 0 |
| second | 0 | 0.9 | 3.6 and 2.5 | 0 |
| third | 0 | 0.5 | 3.2 and 2.4 | 0 |

[Later runs](../machines.md#three-million-a-second-with-one-hot-instrument) point to overload, and not to a cold start. New venues had no takeover at 400,000 a second on 51 machines, or in 90 s at 1.5 million on 27.
Takeovers came only where a hot shard was full, at any time in a run, and its sequencer had hardly any page faults. There were two kinds:

- A sequencer reads every gateway's link before it sends a heartbeat. With 16 gateways on a slow host, such turns took up to 200 ms.
- A matcher falls so far behind that its replica hands over, though the next is no faster.

A cluster on four cores, offered 600,000 actions a second, had seven takeovers in 40 s. Stack samples showed the sequencer at work throughout: it read attempts, or passed on the matcher's answers, for up to 0.5 s.
Most of those were [lookups of resubmissions](resubmissions-bury-the-venue.md), which no credit bounded. They also fall on the primary's matcher alone, so that it trails its peers'.

## Fix

Every 10 ms of a long turn, the thread repeats the statuses that are overdue, to the peers and gateways of all its shards (`Pulse`). The work itself drives that, so a thread that is stuck is replaced as before.
Lookups now have flow control. The same load then caused no takeover and no handover.

Before [the sentry](../starvation.md), a thread that got no core for a whole takeover timeout was still replaced. Now that takes 0.6 s, or a stall of the whole process.
Without it, twelve nodes on two cores, at 10,000 actions a second, still had five such elections in 12 minutes. In one, a single group of attempts seems to have taken 0.7 s; the others were not traced.
And a primary whose matcher is four timeouts behind still hands over to a peer that keeps up. That happened once, on a cold and starved cluster with the timeout of a large one, and stopped acks for 225 ms.

## Cost

One more reading of the clock for each frame, group of attempts and held attempt.

## Test

`LongTurnTest`, in which the other sites run on while the primary is inside one turn, and `StarvedSequencerTest`.
