# The link relay

All figures are from a busy 32-vCPU virtual machine (load average 15 to 30 unless stated).

## The problem

The test bed needs round trips of 2 and 70 ms, and silent partitions, without netem or root. A round trip must never be
short, should be within 0.15 ms at the median, and should cost little while only heartbeats cross.

## What it imitates

A process for each pair of sites stamps each read with the time when it is due. It never subtracts a guess of its own
overhead, so no round trip can be short.

- **The window.** Bytes count against the cap until a one-way delay after the receiver's socket took them. With the
  default 4 MB, a stream carried 57 to 59 MB/s at 70 ms. A block also stops acknowledgements, so the open direction
  of a one-way cut stalls after one window, as TCP does.
- **Connecting.** The kernel accepts the caller at once, so `connect` returns early, even behind a block. The relay
  makes up for it: a dead target shows after one round trip, and the first byte arrives after one and a half.
- **Healing.** Held bytes cross afresh. If their sender has closed, they wait for TCP's next retransmission: after 200 ms, and
  then at doubling intervals of up to 1.6 s. The relay first dropped them, which hid [a reordering](bugs/link-blip-reorders-one-connection.md).

## When to sleep

The first version slept until a fixed time before each delivery. With a pinger and an echo that also sleep, the median
was 0.51 ms over at 2 ms, whether it woke 30 or 100 µs early. We had guessed that timer error was the problem. It was
waking up at all: a direct ping between two sleeping threads, with no relay, took 0.19 ms after a 2 ms gap and 0.31 ms
after 35 ms. Waking early can't hide the wake-up on arrival, and Netty doesn't pass on the kernel's receive time.

So a lane polls while any connection has 200 reads a second or more, on machines of 16 cores or more. Otherwise it
sleeps, and wakes early by a twentieth of the sleep, 0.2 ms at most. Median excess over the setting, in µs, between
ends that poll:

| traffic | always sleeping | polling when lively | no relay, similar gaps |
| --- | --- | --- | --- |
| 2 ms, pings alone | 261 | 80 | 36 |
| 2 ms, beside 150 MB/s | 226 | 68 | 36 |
| 70 ms, beside 59 MB/s | 410 | 244 | 95 |
| 70 ms, pings alone (too few to be lively) | 811 | 799 | 95 |

The target is met at 2 ms. At 70 ms it is met only under load and net of the ends' own time, and missed on a quiet link.
At load average 67 the medians were 118 and 152 µs at 2 ms, and up to 5 ms at 70 ms. No sample was ever short.

Heartbeats every 20 ms in both directions of 30 connections, evenly spread, cost 17 to 46% of a core. Each costs two
sleeps and the waking of its receiver, at 35 to 55 µs a sleep. Rounding deliveries to a coarse tick would save some of
that, but would delay a lone order too, so we didn't try it.

## How many threads

The floor's median in ms, at 400,000 records a second over four journals with no disk, two rounds:

| lanes | p50 |
| --- | --- |
| 1, polling | 3.22, 2.94 |
| 2, polling | 2.59, 2.47 |
| 4, polling | 2.58, 2.46 |
| 2, sleeping | 2.56, 2.74 |

An earlier round, while the machine's load doubled, gave 3.1 to 6.5 ms in no useful order. One lane can't keep up, and
four gain nothing over two. So a relay has two lanes on 16 cores or more, and else one. Under load each takes a core.
A link of 20 ms or more always has one, since nodes send few, large writes down it.

## Can it take fewer cores?

The relays take 2.3 to 2.5 cores under the spike, two of them in the near link's polling lanes. The nodes now send fewer packets than the floor did, so we tried one lane again:
400,000/s on 32 cores, alternately, three venues a side with three or four loads of 3 s each. The figure is the median from sequencing to finality on the primary, in µs.

| lanes | relays' cores | venues on a calm host | those that lost 0.5 to 1 core to it |
| --- | --- | --- | --- |
| **2** | 2.3 to 2.5 | 3,055 to 3,332 | 3,845 to 4,487; one gave no figure |
| 1 | 1.4 to 1.6 | 3,146 to 3,386; 3,123 to 3,279 | 5,063 to 5,135 |

That saves a core, but these runs can't show that the delay stays within 0.15 ms, and one lane has cost the floor 0.5 ms. A worse floor would flatter every ratio. So the relay is unchanged.

We didn't build the kernel's receive times. They would spare the wake-up on arrival, but deliveries come less than 100 µs apart, and a sleep costs half of that.

## Are its threads full?

Under a crowd each near lane took over 0.9 of a core, which was read as saturation. It shows nothing, since a lane that polls takes a whole core at any load.

`RelayBenchmark` sends 200 MB/s over 12 connections, our estimate for 2 million actions a second, through one lane that doesn't poll. With a write at each end every 100 µs, on an idle machine, that lane carried 219,000 writes a second and took its whole core.
On a busy machine, whose ends wrote less often, it took 0.54 of a core for 135,000 writes, and 0.40 for 65,000. At 43 MB/s and 50,000 writes it took 0.12.

So one lane can carry the bytes, and two should each be about half loaded. We have not shown that, nor measured the delay that they add. Under a fifth of a real lane's profile is Java, so the relay is unchanged: only fewer writes or more lanes would help.
