# Overload: three collapses, and what admission does now

The first three runs below were on a 32-vCPU Xeon that other builds were also using (load average 25 to 55). That made overload
easy to reach, and makes the rates a lower bound. Each is one run.

## 1. A fixed budget starved the sequencer

The first admission read every socket dry in each turn, up to 1 MB a link, and then sequenced at most 1,024 attempts. The idea was
that the queue should be ours and not the kernel's.

A 15 s spike at 400,000/s on a cold venue never recovered. Nine minutes later 900,000 rows were still waiting, about 500 were
acked a second, and the hot shard had reached epoch 379. The profile put 78% of its thread in reading and queueing attempts, and under 2% in sequencing and matching.
Retries had made turns so long that 1,024 a turn was nothing, and long turns also looked like a lost primary.

Now the budget grows by a quarter of the attempts that were held up in the turn, and a link gives at most 96 KB a turn.

## 2. Shedding by age rejected everything

Next we counted time in socket buffers as waiting, and rejected on arrival what had waited 8 ms while shedding. That is the textbook
rule, and it collapsed too: a 12 s run at 200,000/s took 387 s. As we read it, retries alone kept the sockets more than 8 ms
deep, so every attempt was stale, and every reject made another retry.

Two changes ended it, and we didn't measure them apart:

- **Shedding never idles the sequencer.** Time in sockets still drives the fair share, but only time in our own queue expires an
  attempt, and a turn's worth may always wait.
- **Retries are clocked by answers.** The client had sent rounds that grew by an eighth every 2 ms until a reject came. With
  answers hundreds of milliseconds late, that overshoots without bound. It now has a window of unanswered retries.

After that, and with the first warm-up, a 12 s spike at 400,000/s drained in 26.5 s, on the same overloaded machine.

## 3. A backlog made the shard slower

With one shard offered 500,000/s and no retries, 300,000 of each 1,000,000 were accepted, nearly all of them cancels. The profile:

| share of the thread | where | cause | change |
| --- | --- | --- | --- |
| 36% | the table of IDs in flight | Cancels skipped the wait for a lagging matcher, so 200,000 entries piled up in long chains. | Cancels wait too, at twice the lag. Each bucket has summary bits. |
| 13% | ID lookups | Queued attempts missed the cache one at a time. | They are prefetched in groups, as the direct path's are. |
| 20% | the queue | Each attempt was five objects, cold by the time that its turn came. | Attempts wait as packed bytes. |

The first two changes raised what was accepted from 1.35 to 1.92 million of 4.5 million. The third could not be told from the noise.
The lesson is that the queued path must be no slower than the direct one. If it is, the shard has two stable states, and one stall
moves it to the bad one.

A backlog has a second cost. Cancels overtake their orders, so the late orders find their IDs reserved, and each such hit went to the
disk to rule out an earlier action. A reservation already proves that there was none, so the lookup now stops there.

## What is still wrong

- A shard that is near its capacity still recovers slowly from a stall, because its clients' retries add to the load. See
  [latency](latency.md).
- The cancel lane has only a cap on its queue, and no rate for each session. Cancels alone can fill a shard.
- Only this one policy has been built. A plain limit on queue length, and rejecting at the gateway, have not been compared with it.
