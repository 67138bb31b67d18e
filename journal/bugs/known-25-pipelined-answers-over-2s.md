# A client that pipelined without a bound waited over 2 s

**Found by** the [load tests](../noisy-firms.md), and again the model tester who checked a record of requests.

**How it showed.** On real processes, 128 such sessions waited 3 to 4 s. A simulated gateway was sent 40,000 orders at once, and 17,474 had no answer after 2 s.

**Cause.** The queue is in the sockets, where nothing can be answered. `SocketQueue` sheds what it reads, but nothing limited how long the reading takes.

**Fix.** Every port ends a connection when it sheds an order and has not found the socket empty for 1.5 s. The rest is unknown to the client, and is never read. The gateway's own pauses don't count, but its long turns do: at first they didn't, and a starved gateway closed too late.
A connection is spared if its queue is shown to be short: by an order that is read before its deadline, a recent SendingTime, or a WebSocket's echo of a ping.
At first HTTP also closed a client whose reading had paused because it took no answers, which lost a cancel. That time doesn't count now.
The first such excuse forgave all that was owed before the pause too, so a client that read a little slower than it wrote was never closed. The web's `OverrunTest` then failed in the build, and in 3 of 3 runs alone. A pause now forgives only its own length, and the same test passed 5 of 5.

**Cost.** A client that gives no such sign and stays behind for 1.5 s is closed, however short its queue. Cancels in the unread rest must be sent again.
A pipeline with no new order or replace in it is [never closed](known-29-cancels-not-always-first.md).

**Test.** `UnboundedPipelineTest`, `SocketQueueTest`, and `OverrunTest` in the web and FIX modules.

**Partly open.** On b85b30ca the finder's script failed twice: with a slowest answer of 2.7 s on a busy machine, and of 3.1 s on an idle one, where the script itself stalled for 0.9 s.
One run on 6ff5b363 passed, with 2.3 s and a stall of 0.5 s. Whether the host or a change between them is the cause is not known, and no test shows it.
With [one deadline for each request](../deadlines.md) it failed once more, at a load average of about 100 on 32 cores: 9 of 1,440 orders were late, the slowest took 3.0 s, and the script stalled for 0.7 s.
On a machine that ran nothing else it passed, with 2.5 s and a stall of 0.9 s.
