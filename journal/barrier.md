# A barrier ends doubt

## The problem

After a move, a library doesn't know which of its unanswered actions were sequenced. It resent them all, and so could put one behind a later call:
the first's reject and the second's ack die with the connection, and the first's resend is then sequenced last. Both get receipts.

## Why patching failed

Four patches each added a rule about what to hold back: a block on the same book, a table of later requests about each order, rounds, and marks for passed actions.
Each guessed from what the library had heard, and an action in doubt may be sequenced whatever is heard. The last let calls on other books pass a resend on purpose, or a busy session would have resent nothing.
That broke the manual's promise of one order on a shard.

## Options

| option | result |
| --- | --- |
| Look each action up, and resend the missing. | The old connection may deliver it just after the lookup. A model with four calls and three moves finds a "rejected" call in the journal. |
| Resend only a shard's last action. | Correct, but nearly every action in doubt ends as unknown after a failover. It is still the rule for an `Unknown` on a live connection, which no barrier can settle. |
| Reconnect after such an `Unknown`, to get a new generation. | Not built. It puts every other call in doubt, for an answer that usually comes after the call's patience has ended. |
| Hold new calls until the barrier has passed. | Not built. It rejects as many calls as it saves, and on a halted shard for longer. |
| **Journal the new generation, read the reports up to it, and resend what nothing has passed.** | Chosen. The model holds, and breaks without any one of the three parts. |

A disproved action is just a rejected one, so one line for each shard (`CallOrder`) serves resends and `Retries.ALL` alike. The line leaves as a whole once nothing else on the shard is unanswered.
That made the table by order needless, and a plain order no longer enters it. A mass cancel passes all earlier calls.

`Retries.ALL` used to resend a rejected order behind later ones, and the manual said so. It now keeps the order too, and gives back an action that a later one has passed.

A sharer has no generation, and so no barrier. It resends in the order of its calls, but never an action that a later one in doubt is about, and holds new calls back meanwhile.
Sending only its last would have left the load generator's FIX and HTTP rows unknown at each failover.

That rule twice missed a case. Of two calls with one ID it held back only the second, as seeds 311 and 533 showed. And it looked only at calls in doubt, so one that had been rejected and waited for its retry was sent behind a later one.
`ResendOrderTest` has both. Python never had either, since it resends nothing behind any later call on the shard.

## Whose ack it is

A tag counts a program's actions, so only another program's can equal it. `OwnAcks` rules those out by the journal: the ack must be no sharer's, and lie after the program's first generation on the shard.
It must also lie after every ack that was heard before the call, which covers the count's wrap.

| first plan | why it changed |
| --- | --- |
| Count from 1. | A second copy of a program then gives the same IDs the same tags, and the first may read its successor's acks before it is stopped. The count starts at random. |
| Send a barrier ahead of the first action on each shard. | Every session's first order on every shard would wait for it. An ID that is new needs none, and its ack vouches for all later positions. Only a resubmission or a call in doubt asks, and its ack waits for the answer. |
| Take a new generation before the count wraps. | The position of the last ack does the same, with no reconnect. |

An ack whose barrier never passes leaves its call unknown. Programs that overlap on a session were left. [Names](program-names.md) ended that, and changed these rules.

## Orders from before a restart

The library asked for its session's open orders once, and that query needs every shard. It now asks each by itself, with the query that already checked a shard's orders, and a silent shard counts as having some.

## Tests

`CallAudit` compares every call of the simulator's clients with the history: their order, each reject and each `repeat`. The mutants in `tools/mutants.txt` weaken each rule in turn.
