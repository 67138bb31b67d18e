# The loop, the disk and the floor

All figures are from a busy 32-vCPU virtual machine (load average 15 to 30 unless stated) with one virtual disk.
Differences under about 0.3 ms at the median, and most in the tails, are within its noise.

## The problem

An ack passes through a gateway, two replicas and two disks, and the same logic must run in a simulator. So a node
needs one thread that owns its sockets, timers and completions, with no garbage and no lock.

## The loop

`NettyLoop` drives Netty's `ManualIoEventLoop` itself, so the turn (input, duty, one write per link) is ours, and the
pipeline is still there for TLS. NIO is only the fallback.

- Frames are read where they lie. Only one that straddles two reads is copied, into a buffer that grows with what has
  arrived, so a header alone can't make us reserve memory.
- Behind a stalled socket, frames stay in our own buffers. Handing Netty a 32 KB buffer for each turn's few bytes would
  let a slow reader hold hundreds of times its backlog.
- A sender that stops on its backlog gets no socket event when the end-of-turn write takes everything. So the loop
  takes another turn when a backlog that someone looked at has gone.
- `close` sends the end of the stream and discards input for up to a second. Closing with input unread is a reset,
  which can cost the peer the error that explains it.

Echoing 64-byte frames between two loops, at load average 67, gave 5.6 million a second with 2,000 in flight and 5,000
idle links open. The server's thread allocated 24 bytes in those 2 s (the probe's own answer), and used 0.03% of a core
once idle. The first loop of a JVM starts in 0.25 s, and later ones in 1 to 3 ms.

[io_uring and Aeron](transport.md) were both tried, and epoll stays.

### What a thread allocates

From each thread's own count, at 400,000/s, in KB a second. A range covers all such threads in three runs of 8 s on a new venue.

| thread | plain | with TLS | with Netty's TLS handler |
| --- | --- | --- | --- |
| a shard's | 0 to 229 | 0 to 392 | 435 to 2,619 |
| a gateway's | 11 to 99 | 57 to 205 | 3,152 to 7,620 |

A flight recording, from 12 s into a plain load, showed what is left. Pools and queues grow to their high-water mark after a stall. Otherwise
a shard's thread made 0 to 17 KB a second, and a gateway's 11 to 17, nearly all of it one object for each slice of its recent history. Nothing is
allocated for an action.

## Sleeping is dear here

We expected Linux's 50 µs of timer slack to be the main error in a deadline, so each loop thread turns it off. Waking a
virtual CPU costs more than that, and a timerfd was no better than Netty's default:

| sleep | late by, median: default | timerfd | CPU for each sleep |
| --- | --- | --- | --- |
| 0.1 ms | 43 µs | 38 µs | 35 µs |
| 1 ms | 95 µs | 106 µs | 55 µs |
| 35 ms | 172 µs | 168 µs | 100 µs |

## The disk

One thread, the four ways in turn, 600 writes each; median and p99 in µs:

| way | 4 KB | 32 KB |
| --- | --- | --- |
| O_DIRECT and O_DSYNC, pre-written file | 249, 756 | 215, 1,211 |
| the same, growing file | 471, 1,099 | 382, 1,150 |
| page cache and fdatasync, pre-written in 1 MB writes | 274, 908 | 242, 1,022 |
| the same, pre-written in 4 KB writes | 262, 944 | 266, 1,273 |

Pre-writing matters, and the flags barely do. We guessed that pre-writing in large pieces would make each fdatasync
flush a large piece; it didn't show. Write-through stays the journal's way: one system call, and nothing in the page
cache. A file system that refuses O_DIRECT gets O_DSYNC alone, which is as durable.

## What the floor taught

`halyard floor --seconds 4`, North's clients, in ms, from two rounds that took the settings in turn:

| rate | journals | spin, µs | writes in flight | sync | p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 400,000 | 2 | 0 | 1 | write-through | 3.8, 3.3 | 12.2, 8.1 |
| 400,000 | 2 | 0 | 1 | fdatasync | 5.9, 3.3 | 14.9, 8.9 |
| 400,000 | 2 | 0 | 2 | write-through | 4.4, 5.1 | 13.1, 18.8 |
| 400,000 | 2 | 50 | 1 | write-through | 2.8, 2.9 | 15.3, 10.9 |
| 400,000 | 2 | 500 | 1 | write-through | 2.9, 2.8 | 19.1, 5.4 |
| 400,000 | 4 | 0 | 1 | write-through | 3.9, 4.0 | 10.0, 10.2 |
| 400,000 | 4 | 0 | 2 | write-through | 5.1, 4.5 | 17.8, 10.4 |
| 40,000 | 2 | 0 | 1 | write-through | 3.9, 3.4 | 10.2, 8.3 |
| 40,000 | 2 | 500 | 1 | write-through | 2.7, 2.8 | 6.5, 3.7 |

With no disk, four journals and no spin, the median was 2.5 to 2.6 ms. South's clients saw much the same as North's.

- A second write in flight was slower in all four pairs. Keep one.
- Spinning took 0.4 to 1.2 ms off the median. At the peak, 50 µs did as well as 500.
- Spinning needs spare cores. At load average 67, two loops that spun for 100 µs managed as few as 4,800 round trips a
  second.
- These runs say little about tails.
