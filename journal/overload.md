# Overload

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

## Two policies

Both were given three times one shard's capacity of 767,000/s, by `scenario surge --one-shard` and `scenario fairness`, on a quiet
32-vCPU EPYC. Each column is one run of 5 to 10 s for each flood.

- **At the primary** (`FairShare`, last in commit `a6863a9`): cap how many new orders a session or an instrument may have waiting.
- **At the gateways** (`FairRate` and `Throttle`): the primary names a rate, and gateways reject what is past it.

| | primary, as first built | primary, with short turns and an early start | **gateways**, as first built |
| --- | --- | --- | --- |
| accepted a second | 749,000 | 747,000 | 819,000 |
| of those, not cancels | 118,000 | 311,000 | 422,000 |
| p99 of the accepted, ms | 457 | 24 | 20 |
| p99 of rejects, ms | 451 | 13 | 28 |
| one instrument flooded: others rejected | | 4.6% | 0.19% |
| a flood of cancels: others' p99, ms | | 28 | 6.7 |

The first column's turns were so long that attempts waited 450 ms in socket buffers, where nothing can be rejected. That had a second
cost, which the second column still pays in part: a client cancels an order whose reject hasn't come yet, and that cancel is
sequenced. A reject from the gateway comes in 0.1 ms, in West too, so it stops nearly all of those. It also costs the primary nothing,
so a larger flood can't bury it. [The scenarios](../docs/performance.md#overload-and-noisy-firms) have the present figures.

### When to start

This mattered more than the controller. A flood that runs unchecked for 20 ms leaves a backlog of 48,000, and the cancels for it
take 60 ms more. That is over 1% of a 10 s run, so it sets the p99.

| start when | result |
| --- | --- |
| the wait has been over 4 ms for 200 ms | The first column. |
| the wait is over 15 ms and the backlog grew for 6 ms | On a noisy machine, stalls passed for overload: 0.01 to 0.24% of a plain spike was rejected. |
| **arrivals are twice the service for 8 ms, and aren't getting fresher** | A backlog of 21,000. No reject in four such spikes on the noisy machine. |

After a stall the sockets deliver as fast as in a flood. What differs is the attempts' age, which falls with each read.

The rate first started at the whole capacity and halved its way down, which took 10 ms more. It now starts at half an even share. That
rejects too much from middling sessions for a moment, so the smallest burst went from 16 orders to 48.

### The controller

| tried | result |
| --- | --- |
| Steer by the backlog's length, with no lower bound | A backlog of cancels drove the rate to nothing, and throughput dipped for 100 ms afterwards. |
| Steer by the longest wait, correcting within 20 ms, rising up to 41% a step | The rate swung between 5,000 and 25,000 every 30 ms. |
| Rise 7% a step, and aim at 1 ms | 704,000 accepted, and no better tail. |
| **Correct within 40 ms, rise 12% a step, never under half an even share** | 765,000 accepted, with swings of 4,000 to 13,000. |

### What the audit found

At 3 million a second on a starved machine, quiet sessions lost more of their orders than the flood did, and some cancels. The
queues' caps were shared, and turns were longer than the age at which orders expire. Quiet sessions now have room of their own at
the gateway and the primary, and only loud ones' orders expire early.

Retries also drained slowly after a flood. We thought that a window that doubles floods the shard again, and let it grow by an eighth
after `OVERLOAD` (commit `7d635e8`). With that and a cheaper queue, 9 million rows sent in 3 s had 1.2 million rejected at first and not 2.6.
But with 140 ms to West, a takeover's backlog then took seconds, and p99 with two sites was 1.0 to 1.9 s in place of 144 ms. It was taken
back. Ignoring the flood rule for 500 ms after a takeover changed nothing.

### Where the tails came from

A trace of the controller's steps, and a build whose constants could be changed while it ran. Each figure is one flood of 3 s at
2.3 million a second on one shard, without its first 200 ms.

| change | accepted a second | p99 of the accepted, ms | of cancels | of rejects |
| --- | ---: | ---: | ---: | ---: |
| none | 893,000 | 16.5 | 12.8 | 17.8 |
| Orders never expire early. | 790,000 | 28.3 | 8.1 | 1.2 |
| The primary rejects a loud session's order on arrival once the backlog is 3 ms. | 761,000 | 14.7 | 11.0 | 4.5 |
| **That, and 32 KB in place of 128 may be final but unmatched.** | 836,000 | 13.6 | 8.6 | 3.9 |

The second row also had 16 KB for the matcher and a target of 1 ms. Throughput differed as much between runs of one build as between these rows.

- The median reject took 0.2 ms. But just over 1% were orders that had expired after 12 ms in the primary's queue, and those were the p99.
- What is final but unmatched is a second queue, of up to 10 ms, and cancels can't pass it.
- The load generator's lag was 1 ms at p99, so it was not the cause.
- A flood makes turns long: 4, 5, 8, 11 and 17 ms in one trace. Four steps then took 29 ms, and left a backlog that took 170 ms to
  clear. We tried a rule that counts 8 ms in place of four steps. One stall and one step then suffice, and on a slow host a ramp had 1.3% rejected at
  226,000 a second. It was taken back.
- One session's flood of cancels kept the sequencer in the reserve for cancels, where nobody's orders can go. A session with 256 cancels waiting now
  uses that reserve only while no order waits. With both changes, others' rejects in `fairness` fell from 3.2% to 0.08%, and their p99 from 65 to 17 ms.

The 32 KB first applied at all times. One millisecond's burst on the hot shard is 46 KB, and on a slower machine a plain spike then had 0.02 to 0.15%
rejected. That build also had the 8 ms rule, so we don't know which did it. The 32 KB now applies only while shedding.

The table's gain did not show in `scenario surge`. By then the host ran at under half its earlier speed, for the build from before these changes too.

## A gateway that is full

A gateway's 1.5 s start when it reads an attempt. On separate machines, saturated gateways left attempts in their sockets for longer than that.
One machine shows it when North's gateways are stopped for 30 ms in every 34 under 600,000 actions a second, for 7 s without retries. One run each:

| client | late answers | unresolved | rejected | North's p99 |
| --- | ---: | ---: | ---: | ---: |
| sends everything | 729,904 | 482,016 | 0 | 5.2 s |
| **with `SendWindow`** | 0 | 0 | 548,503 | 1.9 s |

Only the sender can bound that wait, since even rejecting is too much for a gateway that is slow enough.

| option | why not |
| --- | --- |
| A fixed allowance, such as 1,024 unread attempts. | Tried: it halved the late answers. With 24 sessions, that is still seconds at a slow gateway. |
| Small socket buffers. | They bound bytes, not time, and move the queue into the client. They would also cap a far client. |
| A window for each shard, by its oldest unanswered attempt. | A takeover would look like a full gateway, and its backlog would then leave a round trip at a time. |
| A window that always applies. | West's clients could only grow threefold in a round trip, and a spike is tenfold. |

So the window applies only while 32 attempts are overdue, and a prompt reject confirms as well as an ack. At first one overdue attempt was enough,
and a single order on a stalled shard held the next burst back.

No window is safe against a gateway that slows down a hundredfold at once. For that, the client leaves a gateway that owes an answer for 2 s.

On separate machines that ended the late answers, but 237,525 rows ended in doubt: one gateway read its clients faster than the hot shard's
events. A gateway whose acks are 500 ms late now sheds loud sessions' orders, and the same flood left none unresolved.

## The reduce that was shed

The audit once saw a resubmitted reduce get `OVERLOAD` as its shard came back. We didn't catch it again, so we read every path, and wrote tests for these.

| path | now |
| --- | --- |
| A lookup made during the outage ran out of time after it. The cause was then taken from the present. This fits the record best. | It keeps the cause of its arrival. |
| Held cancels filled the link, and a reduce can't be held. | Reduces have room beyond them. |
| A session's own unanswered orders used up its share of the gateway's table. | Within its rate, a cancel needs only a free slot. |
| A gateway holds up to 83,000 cancels of one session, and the primary queued 16,384. | No cancel lacks room until all new orders do. |
| Cancels and reduces expired after 1 s in the queue, and cancels on their way. | They don't. |
| Resubmitted orders filled the pool of repeats. | A quarter is kept. |

## What is still wrong

- After a flood with retries, the hot shard drains at under half its capacity while nothing waits in its lanes. That fits our guess that each late
  order waits for the disk, where its cancel reserved its ID. We haven't counted those reads.
- A millisecond at ten times 2.3 million a second is 23,000 rows. Three of those a second hold 3% of all rows, so they set the tails.
- On a slow host, three times the capacity still misses all three latency targets. A flood's first 100 ms are its worst.
- No test on the fake runtime covers the rule for a flood of cancels, because matching takes no time there.
- Only the Java client has a window. Any other must bound its own unanswered attempts.
- A gateway that is behind goes on serving its feeds.
- A reduce that is held up for over 1 s on its way to the primary is still rejected, like the orders around it, because it could swap places with a later replace.
