# What a session costs when it has nothing to say

## The problem

Every session got a heartbeat each 100 ms, and the Java client pinged four times a second. Each is a system call of about 10 µs on loopback, so 20,000 idle sessions took 3.5 cores
of the gateways. Every logon and every probe also got 67 KB of listing. And a slow gateway made things worse by itself: its clients left, dialled up to six others 50 ms apart, and logged on at each.

## What was built

| change | what it saves, by arithmetic |
| --- | --- |
| An ack puts the next heartbeat off, and one that is due goes with the next ack. | Nearly all lone heartbeats of sessions with over ten acks a second, released clients too: a fifth of the writes of 10,000 equal sessions at the peak. |
| Ticks are timed by a clock that counts long turns in full. | Nothing. Before, a turn of 100 ms counted as 30, so a busy gateway's heartbeats came slower just when clients were counting. |
| After 3 idle seconds the Java client sends a `Poll` about once a second, and gets one heartbeat for it. | Two packets a second in place of 14. |
| Polls are sent on a 20 ms grid of the gateway's clock. | A worker wakes 50 times a second for them, and not once for each. |
| A logon gives the digest of the listing that its client has. | 67 KB a move or probe. A program's sessions also share one set of maps. |
| New listings are encoded once for all sessions. | The stall of 1 to 2 s when a gateway with 5,000 sessions first heard a shard. |
| After a move, a gateway in another site that takes the dial gets 200 to 400 ms. Each silent gateway in a row adds to the silence that is sat out. | Up to five logons a move. |
| With over 1 s of grace, a client sits out part of a takeover before it probes other gateways. | Three logons for each session at every takeover. 10,000 sessions in one process used to run out of descriptors there. |

No change was timed alone. [Performance](../docs/performance.md) has the sum.

## Options that lost

| option | why |
| --- | --- |
| An interval that is agreed at the logon. | A session is busy and idle by turns, and a busy one must still notice a dead gateway in 300 ms. |
| Slower heartbeats that the gateway times. | The client's ping wakes the worker once more. An answer to it goes in the same turn. |
| A shorter heartbeat. | The call costs far more than its 140 bytes. |
| Thinner heartbeats for released clients. | They leave after 300 ms, so every millisecond taken comes off what a busy gateway may stall. |
| A digest that the gateway names. | One venue could then put a wrong listing into the cache that a program shares among all its clients. |

## What it costs

An idle client with no grace notices a dead gateway after up to 1.3 s, and hears of its fills that much later. One that sends a request notices as soon as ever.
