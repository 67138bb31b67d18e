# Losing a site in a storm, among sweeps

## The problem

On 0.5.0, a site that died as 3 s of cancels began at 800,000 a second left rejects for 5 s, and a p99 of 1.4 to 2 s. [The earlier storms](storms.md) showed none of that.
The aim is no reject from 1 s after the loss, and a p99 of 300 ms over the next 5 s, and then of 150.

"The next 5 s" can count from the loss or from 1 s after it, so `scenario storm-loss` and `resubmit-loss` print both. The limit from 1 s on is West's 70 ms, plus the longest sweep's 50 to 60.
From the loss it is about 220: the takeover's 190 and West's 70, less the 40 ms in which the slowest 1% of the rows are sent.

Unless it says otherwise, each figure is **one run** on 32 vCPUs that ran nothing else, under a profiler, with a new seed. `check` passed on a sample in each. A seed decides which shard is hot, so runs differ by much.

## Making the case hard

`cancels-and-sweeps` and `resubmits-and-sweeps` add a sweep every 1.5 s, each second one of 100,000 fills, and over a million resting orders.

| cancels, before any change to the venue | disk lookups | last reject, s | p99 from the loss, ms | from 1 s on |
| --- | ---: | ---: | ---: | ---: |
| a tenth name ended orders, after 9 s of load | 21 | 0.5 | 541 | 129 |
| *the hot book:* three tenths, after 21 s, with all IDs UUIDs and half of the flow in one book | 28,000 | 2.3 | 868 | 750 |

We had guessed that the sweeps make the case hard. They only show as one slice of 110 to 170 ms each. What matters is how many cancels the sequencer must ask its matcher about, on one shard. The profile now has three tenths.

## Where the time went

| who waits | for what | now |
| --- | --- | --- |
| The lost site's clients, who send 45% of the rows | 305 ms of silence, and 50 for that site's other gateway | [200 ms](#leaving-a-lost-site-sooner) |
| The shards that were taken over | A question to the matcher for each older ID | [The backups keep the IDs](ids-across-a-takeover.md). |
| The other site's own clients | A third of the credit for half of the sessions | [Shared by firm](#credit-among-a-gateways-cores) |
| Everybody | The generator | [Its own page](load-generator.md#lag-when-a-site-dies-in-a-storm) |
| The hot book's shard | Its sequencer | [Open](#what-stands-in-the-way) |

## Leaving a lost site sooner

| option | verdict |
| --- | --- |
| A silence of 200 ms for all | Not built. One slow gateway would lose its whole crowd, [which feeds itself](heartbeats.md). |
| Dial both sites at once, after the silence | Not built. It saves 50 ms, and sends clients away when only one gateway has failed. |
| The other site's gateway says that it has lost the first | Not built. It saves about 45 ms more than the next, for a new field that older gateways lack. |
| **Ask the neighbour and the next site while waiting** (`client/SiteCheck`) | Chosen. After 140 ms of silence the client logs on at both, with no session. If only the other site has answered at 200, it moves. |

200 ms is the time between two heartbeats, a pause of 80, and some slack. A logon without a session changes nothing at the venue, so a false alarm costs only two connections.
Only sessions with over 250 calls a second ask, or a crowd's logons would double. The others, the Python client, and a site with one gateway wait as before.

| `resubmit-loss` | attempts in doubt | rejected | last reject, s | p99 from the loss, ms | from 1 s on |
| --- | ---: | ---: | ---: | ---: | ---: |
| before all | 172,000 | 137,000 | 1.9 | 1,032 | 336 |
| a quicker generator, and a hot shard that was not taken over | 186,000 | 68,000 | 0.6 | 733 | 139 |
| this, and the kept IDs | 124,000 | 39,000 | 0.4 | 455 | 87 |

The move was not timed apart from the kept IDs. By itself it shows in when the moved sessions first reach South's gateways: about 0.3 s after the kill, where it was 0.4. In `LostSiteTest` it is 200 ms.

## Credit

**What the window carries with a commit of 70 ms.** We suspected it first, and wrongly. [Credit](credit.md) goes back ahead of the commit at 2 million a second, so 140,000 attempts may be under way. The hot shard had 20,000 to 53,000.
The nearer bound is the 3 MB of unmatched journal at which credit stops. At 45 bytes for a cancel with UUIDs, that is 930,000 a second, or 520,000 across a sweep of 60 ms. We saw 2.4 MB at most.

### Credit among a gateway's cores

A gateway's first sessions share one core, and a lost site's go to the other two. Each core was sure of a third of the window, so the first had half of the flow and a third of the credit.
It is now sure of one share for each firm that waits in it, which is how a single core shares among its firms.

| the hot book, 1.4 s after the loss | cancels waiting in the first core, and in the other two | orders shed | p99 from the loss, ms | from 1 s on |
| --- | --- | ---: | ---: | ---: |
| equal shares | 55,800; 3,600; 3,500 | 40,000 | 1,483 | 831 |
| **by firm** | 33,900; 17,700; 18,000 | 12,000 | 766 | 647 |

The first core's sessions send twice as much, so in the second row all wait about as long. The hot shard was a different one in the two runs.

## Against 0.5.0

0.6.0 (ae005a38) alternates with 0.5.0 on a machine of 32 vCPUs, three runs each and with no profiler. [The backups' IDs](ids-across-a-takeover.md#timed-by-itself) are off, as nodes ship.
0.5.0's nodes had 0.6.0's generator and client library, so the quicker move is on both sides. The host withheld 0.8 cores in 0.5.0's first run, and 0.02 at most in the others.
`check` found no broken promise in any sample. [The manual](../docs/performance.md#losing-a-site) has the other rows.

| scenario | nodes | rejected | last reject, s | p99 from the loss, ms | from 1 s on | the generator's lag, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `storm-loss` | 0.5.0 | 78,469; 124,029; 11,556 | 3.3; 3.8; 0.8 | 1,122; 2,007; 438 | 872; 1,589; 167 | 164; 64; 92 |
| | 0.6.0 | 27,847; 8,538; 9,154 | 1.2; 0.3; 1.5 | 524; 354; 395 | 177; 148; 173 | 113; 55; 81 |
| `resubmit-loss` | 0.5.0 | 123,744; 509,978; 64,827 | 3.1; 3.4; 3.1 | 725; 2,007; 569 | 371; 2,007; 198 | 74; 97; 54 |
| | 0.6.0 | 445,296; 29,140; 255,667 | 3.6; 0.8; 3.3 | 2,007; 623; 2,007 | 2,007; 199; 1,319 | 81; 101; 70 |

The worst storm of cancels is much milder, though the ranges overlap. Resubmissions show no gain, and their two bad runs were not traced. 0.6.0 met the aim of no reject from 1 s on in one run of three of each, and never the p99 of 300 ms.

## What stands in the way

- **The hot book's sequencer.** With the kept IDs it was still 93% busy at about 430,000 actions a second, and its matcher 52%. Holding attempts and reading their answers were 45% of its time, sockets 20% and the filters 12%.
  It is offered about as much, so the takeover's backlog stands until the load falls. An order waits behind its session's cancels, and is shed after 300 ms. So rejects went on until 2.1 s. The shedding neither began too soon nor outlasted that.
- **A p99 of 300 ms from the loss.** A lost site's order that was in doubt needs 200 ms of silence, a barrier through West, and then its own trip there. That is 350 ms, and a busy session's later calls have passed it by then, so its caller must send it again.
- **A takeover costs a gateway's first core a turn of about 40 ms,** in which it sorts its attempts and sends the cancels again. We left that.
- **The link to West** was no limit that we could see: the oldest batch had waited 89 ms at most in our readings.
