# Monitoring

## Where the numbers come from

Nothing may be added to an order's path for the sake of a plot. A gateway already counted its answers in `Meters`, with plain
stores from one thread, so a scrape turns those cells into the Prometheus library's snapshots and no library counter is ever
incremented. The one addition is a count of reachable primaries, ten times a second. It carries its time, so a gateway whose
thread is stuck turns unready by itself.

An engine's monitor could have read its replicas' fields. It dials them instead, as a gateway does: no field has to become
shared, `halyard status` has the same decoder, and a stuck replica shows as `unreachable` rather than frozen at good values.
Dialling anew for each scrape would put a TLS handshake on the replica's thread each time, so links stay open, at 33 statuses a
second, until nobody has asked for 75 s.

The library's thread metrics are left out, because their search for deadlocks needs a safepoint.

## The first look

With a console open and every node scraped, p99 is within about 0.1 ms of an unwatched venue's
([figures](earlier-figures.md#monitoring)). But the one run in which both began in mid-load had a p99 of 5.8 ms and a maximum of 38.
We guessed that the first query or the first new class threw a node's compiled code away, and took the steps one at a time on a
fresh cluster, each in the middle of its own 10 s at 40,000/s:

| first | p99 ms | max ms |
| --- | --- | --- |
| nothing | 3.29 | 6.9 |
| scrape of the engines | 3.23 | 8.6 |
| scrape of the gateways | 3.21 | 5.4 |
| console's view, from every gateway | 3.28 | 16.6 |
| depth over HTTP | 3.40 | 8.2 |
| page in Chromium | 3.23 | 12.4 |

No step explains it. Nine JVMs loading classes at once beside a starting page, on one machine, may; we haven't shown that.

## The browser adds the venue up

One gateway could have gathered the others' counts. That needs links between gateways, and gives a wrong picture just when it
matters: a gateway in a site that is cut off would report the other two as dead. The page instead asks every gateway for its
counts, and one in each site for its view of the replicas. Failing over is then nothing special, and three views tell a dead site
from a cut one. The price is that the browser must reach all three sites.

The key travels in a header, never a cookie, so any origin may be allowed to ask and no request can be forged.

A link's round trip is timed with a question about an order that can't exist, since a `Ping` has no answer. It reads 2.2 and 70 ms
on links of 2 and 70.

## Readiness

A gateway is ready if it reaches any primary. Requiring all would let one halted shard pull every gateway out of its load
balancer. An engine's readiness is strict, because its use is to hold a rolling restart back.

## What the screenshots changed

- A replica that was cut off showed a lag of 0 KB, since it knew of nothing newer. It now shows how far its position is behind
  the primary's.
- A planned handover listed West as degraded for half a second, and a dead site first appeared as one cut link. Those two must
  now last 2 s to be listed.
- On a narrow screen, prices wrapped in the middle of their digits.

A gateway that is cut off keeps its last book, so the page takes market data only from one that is ready.

The plots are SVG, drawn by `plot.js` in about 110 lines. Maven Central has no WebJar of uPlot 1.6.32, and we copy no source.

## Logs

After North died, South's log had `asks for epoch 4`, `proposes` and `leads` for a shard that North had led: no cause, and no
time. For a shard that South already led it had nothing, although acks had gone from 3 ms to 73. `Chronicle` now logs the loss,
the first final entry with the length of the gap, and the return. It decides nothing.

Gateways logged a dead site a second time when a redial failed in another way, and not at all if it later died in the same way
again. They now log each loss once.

## Checked once, outside the tests

- Prometheus 2.42, with the documented configuration and rules, counted 30,000 acks for a load that reported 30,000. With North
  dead it fired `NodeIsDown` and `ShardHasNoCopyToSpare`; with South dead too, `ShardHasNoPrimary` and `GatewayIsCutOff`.
- West, resumed after 17 s of pause at 100,000/s, showed `takeover_at_risk` for the hot shard until it caught up, within a second.
- Chromium, trusting only the venue's `ca.pem` beyond its own authorities, kept the console live over HTTPS through the death of
  the site that served it, on a venue from `halyard init`.
