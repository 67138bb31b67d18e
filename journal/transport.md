# The transport, and where acks come from

Each option was built and timed alternately with the present design, at 400,000/s of bursty flow. Unless a line says otherwise, the
machine was a noisy 32-vCPU Zen 3, a cell gives North's clients in each round, in ms, and a run of the product lasted 8 s, on a new
venue, with `check` on a sample afterwards. The runs predate the commit log. The commits named hold the same variants, moved onto
later code and compiled there but not timed again.

## Aeron or TCP

Aeron (commit `0f5f003`) carried the bare path's links between nodes, with an embedded driver for each thread. A relay of datagrams held
each for the same 1 ms. Runs lasted 4 s, and every record was acked. Cores are for the whole machine, and bytes for all links, for each record.

| transport | p50 | p99 | p99.9 | cores | bytes |
| --- | --- | --- | --- | --- | --- |
| **epoll, sleeping** | 3.11, 3.12, 2.94 | 5.5, 5.8, 4.2 | 7.9, 8.5, 7.2 | 8.9 | 537 |
| Aeron in the loop's turn, with naps of 20 µs | 3.01, 3.05, 2.94 | 6.0, 5.6, 5.7 | 11, 8.7, 10 | 11.0 | 516 |
| epoll, spinning | 2.87, 2.94, 2.87 | 3.9, 4.2, 4.1 | 6.7, 6.7, 6.7 | 10.9 | 568 |
| Aeron in the loop's turn, spinning | 2.83, 2.89, 2.77 | 5.3, 4.7, 5.4 | 13, 19, 16 | 13.0 | 536 |
| Aeron with a driver thread, spinning | 2.86, 3.00, 2.84 | 6.6, 6.7, 6.9 | 20, 19, 20 | 19.0 | 550 |

Two of Aeron's extra cores are its relay's, so in the loop's turn the nodes cost about the same. It gains up to 0.1 ms at the median and
loses in the tail, for a reason that we didn't find. It also can't wake a reader, and its open edition has no encryption. TCP stays. Loopback
loses no packets, so this says nothing about a lossy link.

Our first runs had Aeron at 7 to 140 ms. That was the rig: no hop merges datagrams as TCP merges small writes, and one relay thread
drowned. It took a thread for each route, and 25 µs between a stream's messages.

## io_uring or epoll

An early run (commit `b14fd17`) had io_uring at 8.9 cores against 11.6, with a worse tail. We took it for the way to the CPU target, and
guessed that it read too little in a turn.

| engines and gateways on | p50 | p99 | cores |
| --- | --- | --- | --- |
| **epoll** | 6.3, 5.0, 4.8 | 19, 12, 11 | 12.5 to 12.8 |
| io_uring as Netty comes | 10.3, 6.0, 5.7 | 32, 23, 20 | 11.4 to 13.0 |
| with multishot reads into a ring of buffers | 7.5, 5.5, 5.4 | 25, 35, 25 | 12.0 to 13.0 |
| the same, with plain sends | 6.2, 5.6, 5.3 | 22, 23, 22 | 12.2 to 12.7 |

It reads too much. Netty takes completions for up to 128 rounds while more keep coming, so in a burst a shard sequences on and on without
shipping or matching. The last variant (commit `1156bdf`) only queues buffers there, and reads them in the turn. Six pairs, in both orders:

| | p50 | p99 | cores |
| --- | --- | --- | --- |
| **epoll** | 5.3, 5.1, 4.5, 4.6, 4.6, 4.5 | 17, 12, 10.9, 9.7, 9.9, 9.2 | 12.6 to 13.0 |
| io_uring, tuned | 6.4, 4.8, 4.5, 4.6, 4.7, 4.5 | 17, 12, 9.9, 10.9, 10.1, 10.3 | 12.4 to 13.0 |

Six earlier pairs had favoured io_uring four times. But epoll always went first in those, and the host was busy.

The saving of CPU never came back, probably because cheaper turns only become more and smaller turns. And
io_uring costs something: nothing bounds what one link delivers in a turn, and Netty's own sends on it made 1 to 3 MB of garbage a second
in each gateway. epoll stays.

## Acks from the local replica or from the primary

Commit `43bc99c` has each gateway follow the shard's primary. It ran second on the same venue.

| events from | North p50 | South p50 | North p99 | South p99 | cores |
| --- | --- | --- | --- | --- | --- |
| **the local replica** | 6.3, 5.0, 4.8 | 5.9, 4.8, 4.6 | 19, 12, 11 | 18, 10, 9.2 | 12.5 to 12.8 |
| the primary | 9.0, 6.5, 5.4 | 9.7, 5.6, 6.5 | 23, 13, 9.8 | 23, 12, 12 | 11.7 to 12.8 |

An action for the other site's shard pays a second round trip, so the site that doesn't lead the hot shard loses most. The noise hides that
in this p99. At 5,000/s on a Zen 5, the same site's median went from 2.5 to 4.5 ms. The links between sites also carry each event, about 32 bytes,
once for every remote gateway. West gains up to 0.5 ms, since it skips its own replica's rests. The local replica stays.

## A crowd of sessions

The target for 5,000 order sessions, 50 whole-venue feeds and 950 filtered ones is a p99 within 1.5 times the floor's. **It is missed by far.**
All six gateways' threads are saturated, West's too. A profile of one, at 400,000/s on a Zen 5:

| share | work |
| ---: | --- |
| 40% | sending, in the kernel; on loopback that includes the receiver's TCP and its wake-up |
| 11% | receiving, in the kernel |
| 16% | copying feed updates to each subscriber, over 3 million a second |
| 33% | the rest, with nothing over 2% |

After [helper threads](latency.md#thousands-of-sessions), we tried four more ways. These runs lasted 3 to 5 s. A cell gives p50 / p99.

| change | 400,000/s, Zen 5 | the same, without feeds | 150,000/s, Zen 3, two rounds |
| --- | --- | --- | --- |
| **none** | 37 / 93, 31 / 67, 20 / 55 | 7.6 / 32 | 45 / 126, 51 / 115 |
| at most 32 clients written in a turn (`37edadd`) | 38 / 101 | 5.6 / 40 | 77 / 1,524, 82 / 868 |
| io_uring, with sends submitted together | | | 53 / 112, 44 / 104 |
| a first buffer of 1 KB and not 32 (`577a7ed`) | 19 / 52 † | | 53 / 116, 41 / 110 |
| four gateways a site; three on the Zen 3 | 14 / 363 † | 5.3 / 17 † | 9.3 / 141, 13 / 121 |

† With small buffers, and sends that pass Netty's queue by.

- Short turns lose the batching that a saturated thread lives on, and the feeds fell seconds behind.
- io_uring saves the entry to the kernel, and the cost is in TCP.
- Small buffers gained a tenth in North and a third in South, but the loop then failed its test for garbage.
- More gateways cut the median to a quarter on the Zen 3. With feeds the machine then runs out of cores, and the generator lags by 15 to 200 ms.

Near saturation a run can also collapse into rejects and retries. `halyard bench --only sessions --runs 1 --seconds 6`, on later code with
the small buffers, had a p99 of 8.2 s against a floor of 3.1 ms, and was stopped before its check ended. Two runs at 150,000/s on the earlier code
overran their time limit. We didn't find what tips a run over. On the later code at 150,000/s the p99 was 91 ms, 26 times the floor's, and the check passed.

It is not new, but it has become worse. With `--seconds 5` on a Zen 5 whose host was busy, one run each:

| code | acked in the first 10 s | rejected | p99 |
| --- | ---: | ---: | ---: |
| `f1fd4d9`, before the client's send window | 3.7 million | 6% | 3.1 s |
| `a6d6356` | 2.6 million | 21% | 17 s |

The gateways' threads were full in both. A gateway that is behind still serves its feeds ahead of new orders; pausing them is untried.

The next step is gateways on machines of their own, with separate ones for the feeds. Copying a whole block's
updates at once, and not one by one, is untried and could save at most the 16%.
