# What FIX and WebSocket cost

## The problem

The aim was 2,000 FIX sessions at 200,000 actions a second with a p99 of 25 ms, and then the whole peak. At e344f5f2, on a calm machine of 32 vCPUs, that load had a p99 of 2.0 to 2.6 s.
It drew 145,000 rejects, and left 33,000 rows unresolved. The gateways and the generator, which share their FIX code, were both short of cores.

A profile of a gateway in that run, in percent of its order cores' 33 µs an action:

| part | share | what it was |
| --- | ---: | --- |
| Making a report | 27 | Philadelphia took each field a character at a time, and copied it to a direct buffer with a call for each tag and value. Prices were `BigDecimal`s. |
| Reading a request | 26 | Each field was copied out of the frame, and found by a linear search. Prices went through a `String` and a `BigDecimal`, SendingTime through a `String` and two `Instant`s. |
| The kernel | 19 | |
| The hash maps of requests, names and orders | 9 | They lie within the first two. |

Its threads also took 72,000 page faults a second, as garbage grew the heap. [That is fixed apart](heap-growth.md).

## The instrument

`halyard costs --text` runs a venue on one thread, with 1,024 sessions whose sockets are in memory. It sends 200 actions of one kind at once, checks their outcomes, and reads the gateways' CPU time or allocated bytes.
It has no system calls and no FIX marks, and its writes go through Netty's queue. So it shows less than a cluster gains.

Two runs of c8822d8b and two of the new code, side by side on a busy machine. Trust the ratios: a cluster's action takes about three times as long.

| | CPU µs, before | after | KB, before | after |
| --- | --- | --- | ---: | ---: |
| FIX new | 10.6, 11.2 | 8.2, 8.2 | 1.8 | 1.2 |
| FIX replace | 10.4, 10.8 | 8.0, 8.1 | 3.3 | 2.3 |
| FIX cancel | 9.6, 9.8 | 7.5, 7.4 | 2.3 | 1.9 |
| FIX trade, with two fills | 21.0, 21.6 | 15.6, 15.4 | 3.7 | 2.3 |
| WebSocket new | 7.0, 7.1 | 6.2, 6.1 | 3.6 | 2.8 |
| WebSocket replace | 6.8, 6.9 | 6.0, 6.0 | 4.4 | 3.6 |
| WebSocket cancel | 6.6, 6.6 | 5.9, 5.8 | 4.0 | 3.4 |
| WebSocket trade | 12.4, 12.5 | 10.7, 10.5 | 4.5 | 2.9 |

## What changed

| was | is |
| --- | --- |
| Philadelphia's message held a copy of each field. | `Message` has their places in the frame, and a table from tag to field. Delimiters and checksums take a word at a time. |
| Philadelphia encoded a report. | `Draft` writes the bytes that are sent. `WireTest` holds them to Philadelphia's, which is now only a test's. |
| `Step` divided and multiplied `BigDecimal`s, and each instrument had its own. | It divides digit by digit, and writes into the buffer. Equal steps are one object. AvgPx needs a `BigDecimal` only if it is no whole number of ticks. |
| A replace kept six strings, in case its terms didn't fit. | It keeps its frame, and reads that again if they don't. |
| A turn's reports on a connection were already one write, but of a 32 KB buffer, through Netty's pipeline and with a promise. | The buffer starts at 1 KB, and goes straight to a plain socket (`PlainSocket`). A WebSocket's does too. |
| Each order took a lock of all the gateway's cores three times. | A session takes places for eight orders at once. |
| Jackson's generator wrote JSON, with a lookup for each name. | `JsonOut` writes in place, and leaves Jackson the values that need escapes. |
| The warm-up's FIX and WebSocket clients had one session number, so one could be logged out at its first answer. The other had a seventh of each round. | Each has its own, and a gateway ends its warm-up with rounds of text alone. |

The changes to reading and writing were timed only together. The warm-up was timed by itself, below.

Artio's codecs are as lean, but are generated for each message type and have their own rules for bad input. Every refusal had to stay as it was, and the fields were already split here. It was not tried.

## In a cluster

`halyard load --via V --profile spike --rate R --sessions 83`, which is 1,992 sessions, for 10 or 12 s on a default local venue of 32 vCPUs that ran nothing else. The host withheld under 0.2 cores. Times are in ms, for the worse near site.

| FIX | rate | p50 | p99 | rejected, unresolved | lag, p99 | cores: near gateways, generator, gateways' compilers |
| --- | ---: | ---: | ---: | --- | ---: | --- |
| e344f5f2, first load, profiled | 200,000 | 76 | 2,574 | 144,643 and 33,017 | 558 | 6.7, 5.0, 1.5 |
| FIX in place, first load, profiled | 200,000 | 3.4 | 38 | 0 | 5.2 | 5.1, 3.3, 0.35 |
| 1162775c, with a touched heap and [a warm-up by counts](first-load.md), first load, `--record` | 200,000 | 4.9 | 107 | 9 and 0 | 3.6 | 5.7, 4.6, 2.2 |
| its next load | 400,000 | 9.0 | 53 | 0 | 8.0 | 7.5, 5.7, 0.4 |
| with four text rounds amid the warm-up, first load | 200,000 | 3.5 | 17 | 0 | 1.7 | 5.9, 4.0, 0.3 |

Each is one run. In the third, the first three seconds were the tail. For the second half of the last, the order cores could use every core, as below.
The text rounds were then cut to three, and moved behind the binary ones, since a slow machine reaches the warm-up's limit. There FIX has only its share of those. The shared session was found after these runs, by the new rounds' test.

The run with `--record` passed `check`. Its two subscribers of the whole feed took another 1.4 cores of the gateways.

**Marks cost little.** A busy session writes one a second on each shard, so 2,000 make 8,000 entries a second. All code of sessions' records, report numbers included, was 3% of an engine's samples, and the marks about 2% of a gateway's.

**A wrong guess:** order cores wait for a core a third as long as they run, while they are kept to half of the machine. We let them use all of it from the middle of a load of 400,000. The worst 100 ms of each second then had a p99 of 56 to 139 ms, against 19 to 29 before.

## What stops it

| part | share of a gateway's order cores | |
| --- | ---: | --- |
| The kernel | 37 | A session sends 100 or 200 times a second, so nearly every action has a `recv` and a `send` of its own. The generator's share is the same. |
| Reading a request, and sending it on | 17 | Flat. |
| Making a report | 15 | Flat. |
| The hash maps | 9 | Within those two. Nearly every step in them is a cache miss. |
| Netty's pool of buffers | 5 | |

At 400,000 the machine is full: the gateways take 9 cores, the generator 5.6, and the polling sequencers and relay 5.6. The generator's six threads are 95% busy, so part of that tail is its own.
**It misses its aim of three cores,** with 3.3 to 4 at 200,000.

**Garbage is not gone.** Reading and writing make none, but a request, its deadline, its names, its chain's link and its order are still objects: with compressed pointers, 0.9 KB for a new order and 1.6 to 1.9 KB for an amendment. `FixGarbageTest` keeps it from growing.
Pools would need to know when the last of a request's queues and lookups lets go of it, and a mistake would answer with another's fields. Flat tables of orders and names are the next step, and would take most of the maps' 9%.
WebSocket's requests are still read by Jackson, which makes a parser for each.

**One core still serves all of a firm's text connections at a gateway,** since a request may name one of another connection. With eight firms on three cores the busiest had 15% more than the mean. A firm that needs more than a core must use more gateways.
