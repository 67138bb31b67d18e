# Open: a shard that is far past its capacity changes primary with no fault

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

## Fix

None. Heartbeats could be sent between links, and a replica could keep its shard when its peers are as far behind.

## Test

None. It has only been seen on many machines, or on one that was starved. A simulated pause would show the takeover, which is right, and not what causes the pause.
