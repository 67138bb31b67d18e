# Order terms, from the gateway to the checker

The [engine](market-engine.md) had stops, icebergs, quotes and busts, and no client could use them. Gateways, libraries and `check` all took a position for one action, and an answer for one ack and its fills.
Cuts and busts took report numbers that nobody sent, so the first would have been a gap. Plain orders were to cost no more, and released clients had to go on beside these orders, even in their session.

## The wire

| question | chosen | what lost |
| --- | --- | --- |
| Where do terms go? | `SubmitWithTerms`, which begins as a `Submit` does. | Five more fields would add 26 bytes to every order. |
| A quote's sides, triggers, cuts | More values of an `Ack`'s kind. | A field costs every ack a byte, and three messages would repeat its fields. |
| A mass quote | The gateway splits it, and each entry is an attempt with its own request. The library joins neighbours into one frame. | One answer for all would wait for the slowest shard, and need its own doubt, repeats and credit. |
| Are cuts in a repeat? | No. | They may be another session's reports, so the first answer wouldn't have had them. |
| A quote's order status | `QUOTE`. | It was `UNKNOWN`, which tells a client in doubt that it was never sequenced. |

## Protocol 3

The engine's plan was to tell a trigger as a replace with no ID. But the released manual says that an ack with no ID is a cancel. So triggers and decrements get a made-up ID, and look like another client's amendments.
The released library also fails if an ack comes among another's fills, where a cut may lie. Holding cuts back would reorder report numbers, so such an ack announces no fills.
The library of 0.2.0 read a session with 2,380 reports of every kind from a real cluster, and had the same 664 fills and 341 cancels as the new one. It can't be told of a bust.

## The checker

`check` reads no journal, so it doesn't know corridors, limits or a call's end. Giving it the whole reference market would need those, and would fail on any record that lacks one action.
So it still asks the rules about one step at a time. The phase comes from the feed. It works out each uncross, and which stops are due, by itself.

A book is *whole* until one step has no explanation. After that, any step that didn't fit was at first excused, and so a planted lost order passed. Now it must meet or name an order of unknown terms, and keep to its own price and quantity (`HiddenOrders`).
The record's own stops are followed through other clients' trades, and each thing that no record shows has its own switch (`Allowance`). `MarketCheckTest` plants a violation of each.
To look for false alarms, we left one client out of the record in 616 seeds with the whole market. Three raised one, from [two causes](bugs/check-misjudges-among-others.md).
Two tests of the feed alone had to go, since other firms' stops and icebergs now do both: an ADD under an old order ID, and two unacked steps at one position.

The simulator does have the history, and gives every entry to the reference book.

| check | result |
| --- | --- |
| 413 seeds with the whole market, under faults | One fault: a delisting's halt was announced at a later position, so a snapshot in between was ahead of the feed. The reference book also lacked a quote whose ID a cancel had reserved. |
| The audit's own model in Python, on real processes with a site killed | 934 reports as foretold. |

## Speed

A default local cluster on an idle 32-core EPYC, in three alternating runs each. The loads were `halyard load --profile NAME --rate R --seconds S`, and the times are North's.

| load | p50, ms | p99, ms | engines' and gateways' CPU, s |
| --- | --- | --- | --- |
| `spike`, 400,000 a second for 6 s | 4.0 to 4.3 | 9.8, 10.0, 28.2 | 93 to 101 |
| `stops-and-icebergs`, the same with corridors and risk limits on | 4.2 to 4.7 | 19.6, 20.1, 74.8 | 100 to 103 |
| `market-makers`, 800,000 actions in 4 s, nearly all replaces | 3.5 to 3.6 | 5.0 to 5.8 | 59 to 63 |
| `mass-quotes`, 800,000 sides in 4 s | 9.0 to 9.8 | 57 to 63 | 56 to 59 |

**Both targets are missed.** The market's p99 is twice the plain spike's, not 1.2 times, and its worst run rejected 0.7% of first attempts. The generator's own lag had a p99 of 1 to 5 ms.
The runs are short and the nodes' warm-up sent no terms, so the guess was cold code: see below.

A quote's side costs about as much CPU as a replace, not a third. That counts idle polling too, and capacity was not ramped. A requote that moves both sides is four reports, where two replaces are two.
Folding its cuts into the acks would be the next thing to try.

The quotes' latency was a fault in the library, found by this run: in a `ClientGroup`, a batch of quotes waited for the client's next timer. It now leaves in the same turn, and has not been timed again.

`scenario trading-day` passed at 4,000 actions a second. At 17,000, with a site killed just after an uncross was journaled (500,000 orders were sent, and some were shed), and again after a cascade of 100,000 stops, `check` found the same
trades, each reported once. But that run failed the limit of 2 s for answers, from before any fault, and its ack gaps were 1.5 and 2.4 s. Its machine had over four times as many busy threads as cores.

## The market in the warm-up

A quarter of the warm-up's instruments now have stops, icebergs, quotes, risk limits, corridors and a call in each round. Each run below began a default cluster on 32 cores, sent 4 s of `spike`, set corridors and limits,
and sent 4 s of `stops-and-icebergs`, both at 400,000 a second. The builds took turns. The times are North's p99, in ms.

| warm-up | `spike` | `stops-and-icebergs` | its rejects | core-seconds stolen in the run |
| --- | --- | --- | --- | --- |
| plain | 117, 38, 81 | 633, 59, 474 | 61,588, 0, 54,461 | 283, 116, 246 |
| with the market | 296, 95, 24 | 76, 61, 14 | 3,597, 0, 0 | 194, 194, 11 |

The market was slower than the plain spike in every run before, and in none after. The warm-up is no longer. But the host was very busy and the plain spike always came first, so this supports the guess
without showing the ratio of 1.2, or what the extra branches cost plain flow.

One run each on a quiet host, with a second instrument of the shard sent 1,000 orders a second:

| what | its longest wait | target |
| --- | --- | --- |
| an uncross of 500,000 orders | 528 ms (860 on an earlier build) | 250 ms: missed |
| a cascade of 100,000 stops | 205 ms | 250 ms |

`scenario trading-day` at 400,000 a second, with three cores stolen, played to its close in 108 s through both kills, and 1.2 million of 44 million attempts were rejected. **It has no verdict,** since the run was stopped at 165 s, during the check.
