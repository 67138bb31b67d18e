# A takeover in one round trip

## The problem

When North went silent, South waited 120 ms, spent 70 on West's promise and 70 more on the first final entry. The measured ack gap
was 229 ms and not 260, which flattered us: West's clients were acked for inherited entries in between. New orders waited the whole
260, and the p99 of a takeover's rows was 300 to 590 ms.

The timeout must outlast an 80 ms pause, and one trip to West is needed for any ack. So the floor is 190 ms.

## Options

| option | verdict |
| --- | --- |
| A shorter timeout | It spends the slack over 80 ms, on machines that stall for 40 by themselves. |
| West promises unasked, when its own timeout ends | No gain by arithmetic. West hears of the silence 35 ms late, and that is when the request arrives anyway. |
| South writes the start record, and sends it with the request | Unsafe. If South lacks a final entry, its record still has the latest epoch and wins the next takeover. The mutant `proposalStaysOffDisk` is this. |
| Send only the start record early, from memory | Safe, but no new order is acked sooner. |
| **A proposal: South leads at once, in memory only** | Chosen. |

## Why a proposal is safe

South syncs its promise. It then appends the start record and new actions, but keeps them off its disk, counts none as synced, and shows
them only to West. Its request says where its journal ended. West takes the batches only if it promises, both are sound, and its own
journal is no better.

Those are exactly the facts that elect South in an ordinary vote, with South's journal as the winner. They are only established at West,
35 ms before South could know them. From then on South is an ordinary primary whose disk is slow, and West's sync of the start record tells
it so. If South gives up first, it drops the tail, as a power cut might have, and never uses that epoch again.

The abstract model was not extended. The simulator makes about one proposal a seed and withdraws one in nine, and five mutants remove one
rule each. Random seeds catch only three of them; scenarios catch all.

A refused proposal costs one more trip, since gateways have already sent attempts in its epoch and only a later one can end those. So
South proposes only when West's last status shows no longer journal, and never twice from the same place.

## What the first version missed

| found by | what | now |
| --- | --- | --- |
| a gap of 315 ms in the first kill of a run | The test bed had cut North's link to South 18 ms before that to West. West had the better journal, which took three trips. Real links won't fail together either. | A backup that has lost the primary passes its extra batches on, unasked. They are the same primary's, so no new rule is needed. |
| 6 ms between two log lines | A record's `equals`, and each joining of strings, link code when they first run. | Neither does on this path. |
| a p99 of 470 ms, with a gap of 229 | Clients' retry windows doubled once an ack, and an ack now took 70 ms. We had suspected the shedding rules. | After an outage the window also opens with time. |
| an independent review | Behind a broken North-South link, a 70 ms pause of North made South propose. West ignored it, but its gateways sent there, and orders took 1.6 s. | South proposes only within 360 ms of last hearing North. Our own fix, comparing the two silences, failed five scenarios: a promise resets South's. |
| the same review | Our edit of a scenario had let the mutant `backupStartRule` survive. | The scenario reaches that rule again. |
| real machines | That release sent 1.5 million rows at one gateway after a long outage, and answers took over 2.5 s. | It is only for outages under 2 s; see [machines](machines.md). |
| real machines | A standby 65 MB behind asked at once. West's promise queued behind the batches, and the campaign gave up. | It finishes copying first, and West waits for it. |

## Result

Three runs a side of three kills at 400,000/s, timed alternately on a noisy 32-vCPU Zen 3 machine, in ms. This was before the passing on.

| | ack gaps | p99 of a takeover's rows, each run's median | of its cancels |
| --- | --- | --- | --- |
| before (`f96bd20`) | 305, 232, 232; 203, 232, 236; 234, 235, 233 | 586, 307, 297 | 289, 240, 247 |
| proposals, and the timed release | 248, 198, 212; 222, 202, 199; 292, 188, 268 | 309, 208, 42,205 | 201, 185, 987 |

In the last run the host withheld 1,217 s of CPU, against 40 to 140 in the others, and the venue fell a minute behind the load.
[Performance](../docs/performance.md#losing-a-site) has the present figures.
