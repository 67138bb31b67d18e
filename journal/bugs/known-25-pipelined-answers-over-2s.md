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

**The finder's script still reports a few answers of about 3 s.** That wait is its own. It has 256 Python threads, times an answer when its reader has come to it, and allows only for its main thread's longest stall, of about 1 s.
The same load from three processes that poll their sockets, and never lagged by over 30 ms, had no late answer in three runs. The slowest of 8,011 took 1.48 s, and the slowest close 1.49 s. On the same build, the finder's script reported 3 of 1,224 as late.
