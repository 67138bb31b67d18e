# Events that describe their orders

A cancel's event had neither its order's price nor its quantity. So FIX left them out for an order that it hadn't followed, and each logon read up to 2 million positions to follow its own again.
Orders from before 0.2.0 also [lacked their trails](bugs/known-07-reports-lack-history.md).

## What a result carries

| option | more bytes a cancel, counted | why not, or why |
| --- | ---: | --- |
| A marker, then price, quantity, flags and session on every amendment | 8 to 10 | No report shows the flags or the order's session, and a replace names its own price and quantity. |
| A marker, price and quantity, on cancels and reduces | 4 to 6 | |
| **Two spare codes of the book change as the marker, and the cancelled quantity where an open quantity of 0 stood** | 2 to 4 | |

The matcher reads the price from the level that it is about to change. Its time is not measured.

## What a logon reads

Our first guess was that it need read nothing. But the old reports also told it which IDs belong to the session's open orders, so that a refusal under the wrong symbol
[doesn't call a live order rejected](bugs/known-06-live-order-rejected.md). It now asks the books, which keep a list for each session. That finds orders of any age, by their first and latest IDs. [Other IDs are looked up](bugs/own-live-order-called-rejected.md).
A session with no reports on a shard doesn't ask, and none waits over 0.4 s.

A mark still says where to read from if an earlier release wrote it, or if it was made during a replay. Only then can events of earlier formats lie ahead of it.

## Orders from before trails

| option | why not, or why |
| --- | --- |
| Look each up when a report needs it. | Built earlier: the session waited 3.9 s behind 12 million positions. |
| Read the history before the shard serves. | The upgrade's outage would grow with the history, and never end with the archive away. |
| An operator's command. | It can be forgotten. |
| **The primary reads it in the background, and journals the trails.** | Nothing waits, and every replica gets them at one position. |

An entry's value counts only if the order has filled nothing since, so passes repeat until one finds nothing. That also bounds the memory, to 262,144 orders a pass.
A pass ends at the first event with a trail, unless it still lacks some order's fills. So a venue that began with 0.2.0 reads only up to its first trade.

In one run on a busy machine, 7131027 wrote 6 million actions, and left 50,000 orders open. After the upgrade, 25,852 had their trails 12 s after the election, while the ID index was also being rebuilt.
The second pass took 4.6 s. An order from the start that had traded at 100 and been replaced then traded as much at 102, and FIX gave its latest ClOrdID and 101.00.
