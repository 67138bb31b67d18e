# Keeping a session's order across paths

A session's attempts can be on two paths at once: an old and a new link of one gateway, two connections at two gateways, or a first and a
second sending of a mass cancel. Each has its own fence. None is journaled, so the stored format and the positions are unchanged. Connections that have a [generation](generations.md) need none of the next two sections.

## Two connections

"The newest logon wins" was ruled out, because a session may have two live connections. So the question is whether a client is still using a connection.

- A connection's first attempt in an epoch names it. The primary raises the session's fence, and tells the gateways that have the session (`engine/sequencer/Fences`).
- Each message to the primary carries the number of the last fence that its gateway had read. An attempt that was sent in ignorance of its session's fence is refused.
- A gateway that has read it sends nothing more for its own connection until that has brought later input and then stayed open for 100 ms (`gateway/core/Rivals`, `Input`).
  "Later" is by the time that the socket was last found empty, so a paused gateway isn't fooled.
- A gateway is also told the last fence since the logon. For the time before the epoch, the gateway waits for its stream, and takes any action or mass cancel of the session that it didn't send for a rival's.
  Input that comes after the epoch opened doesn't wait for its start to be final: that delayed a takeover's first orders by a round trip to West. So bytes that the network
  releases in those 70 ms escape, if the rival's first action was among the old primary's last and its fence was lost with it. So input that ends a silence of 0.35 s [does wait](bugs/held-bytes-pass-at-takeover.md).

The first design stamped each attempt with the number of the primary's last status. It fenced only what had reached a gateway, and the recorded case is bytes that the
network delivers late. Telling the gateways lets the one that sees the connection hold such bytes until the close behind them shows.

**What can't be fenced.** Take two runs. In one, a client sends X, closes, and sends Y elsewhere; the network delivers X after Y, and the close later still. In the other, a second
process of the session sends X after Y on a connection that it then closes. The venue sees the same bytes at the same times, and must sequence X in the second run.
Only a mark from the client could tell them apart, and the released clients have none. So the wait for the close has a limit, and deadlines bound the rest.

## Coming back

A client may keep a standby connection, so one announcement in an epoch is not enough. When a fence or the stream shows that the session has acted elsewhere since a connection last did,
its next attempt raises a new fence. If the connection has had a rival, that attempt first waits for its own proof, since it may be the last bytes of a connection that was left.

A connection is exempt if it came back within the last 10 s and has acted within 250 ms. Otherwise connections that are [used at once](bugs/connections-used-at-once.md) would stop each other for ever.
The 250 ms are less than the silence after which a client leaves.

## What they cost

7131027 and f386b19d, which has these fences and the other fixes of 0.2.0 so far, ran alternately on an otherwise idle 32-vCPU machine:
`halyard up`, then `load --profile spike --seconds 12`. Nothing was rejected. The difference is within the runs' spread.

| commit | North's p50, ms | p99, ms | CPU of a whole run, s |
| --- | --- | --- | --- |
| 7131027 | 5.35, 3.60, 3.98 | 14.7, 7.7, 8.6 | 668, 629, 651 |
| f386b19d | 3.56, 5.11, 4.00 | 7.2, 13.3, 8.6 | 660, 623, 699 |

The books then gained a [trail](bugs/known-07-reports-lack-history.md) for each order that trades or is replaced, and [a list for each session](bugs/disconnect-late-on-large-books.md). The same runs again, with nothing rejected:

| commit | North's p50, ms | p99, ms | CPU of a whole run, s |
| --- | --- | --- | --- |
| 7131027 | 3.73, 3.51, 3.53 | 9.7, 6.3, 6.1 | 721, 657, 654 |
| 7aa2943b | 3.77, 4.03, 3.66 | 8.5, 9.6, 7.7 | 699, 675, 686 |

The medians rose by 0.24 ms, 2.2 ms and 4%. The first is just outside the release's range, and the others are inside it. No fix was timed alone.

The primary then began to [say which attempts it appends](bugs/just-acked-id-is-no-repeat.md). `bench --profiles spike --runs 1`, alternately, with nothing rejected:

| commit | p50, ms | p99, ms | waits for the host's cores in a whole run, s |
| --- | --- | --- | --- |
| 7131027 | 3.66, 5.54, 3.58 | 7.2, 19.6, 6.4 | 18, 140, 34 |
| 3ece2e7b | 19.46, 3.62, 4.61 | 79.4, 6.8, 11.3 | 308, 1, 53 |

The host was busy, and the latencies follow its waits, so these show no cost and rule out only a large one. The median CPU time was the same.

`demo --rate 400000 --seconds 18` kills North at the peak. In three alternate runs each, c0ce9325 rejected 9,100, 19,000 and 21,000 actions at the takeover, and a2cfc85e 28,500, 22,800 and 29,700. The cause was not traced.

## A mass cancel

The gateway sends one again after a reject, a new link or a takeover, which is harmless only if no later order has been sequenced without it. Holding each later order until the stream shows the
sweep's start would do that, at a round trip for each "cancel all and requote": 13 a second from West. Instead later attempts follow it at once on the same link, marked, and the primary refuses them
if it refuses the mass cancel (`engine/Convoy`). A lost link or epoch loses a tail, never the mass cancel alone. Orders wait only while it is not on its way (`gateway/core/Holds`).

So if a later order was sequenced, the mass cancel was too, unless it had already been answered with a reject or `Unknown`. A client may send it again after a broken connection.
