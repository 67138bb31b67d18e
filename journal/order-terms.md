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

A book is *whole* until one step has no explanation. After that a stranger's iceberg may hide anything, so in a record with terms or calls a step that doesn't fit is counted, and is no violation.
Two tests of the feed alone had to go, since other firms' stops and icebergs now do both: an ADD under an old order ID, and two unacked steps at one position.

The simulator does have the history, and gives every entry to the reference book.

| check | result |
| --- | --- |
| 413 seeds with the whole market, under faults | One fault: a delisting's halt was announced at a later position, so a snapshot in between was ahead of the feed. The reference book also lacked a quote whose ID a cancel had reserved. |
| The audit's own model in Python, on real processes with a site killed | 934 reports as foretold. |
