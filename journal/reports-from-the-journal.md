# A report is a function of the journal

A FIX report was made from its event and from what the connection had seen: open orders, their earlier IDs, running averages, and a search of other symbols. So a replay, another gateway
or a drop copy could say something else. Four known issues came of that, and each fix had added a cache, a search or a time limit that failed in its own way.

Now `fix/reports/Reports` keeps nothing beyond one step. `HeldReports` finds what an event lacks, as of that event, and `Orders` caches only facts that never change.

## What an event lacks

| lack | source | why that is as of the event |
| --- | --- | --- |
| How a refusal's order had ended | The ID index, or the cache | An order's ID is its new's sequence number. A lower one than the refusal's had ended, and a higher one didn't exist. |
| The ended order of a bust | The ID index | The question names the bust. |
| An old event's price, quantity, average price or latest ID | `PastOrders` reads the history from the order's new | It stops at the event. |

That read was [tried and undone](bugs/known-07-reports-lack-history.md) when live fills needed it, since it held them for 3.9 s behind 12 million positions. Trails have since been restored in the background,
so it now serves replays. It is not timed again here.

An event doesn't show that it lacks the ID of an amendment under 0.1.0. We first doubted those whose block is from before level 7. But a repeat has no block, and events just after an upgrade
straight from 0.1.0 have a modern one, so [both gave the first ID](bugs/known-07-reports-lack-history.md).

| option | why not, or why |
| --- | --- |
| `upgrade --finish` waits for the trails. | Trading needn't wait for that command, and it does nothing for repeats or for what is already stored. |
| A flag in each block. | Replicas don't agree on when trails became whole, so their blocks could differ. Stored blocks lack it. |
| Doubt every repeat. | Each resend of a first replace would read the history, for ever. |
| **Each replica's status says from which position trails are whole.** | Any later position is true too, so nothing has to agree. A report pays one comparison. |

Before that position, an event without an ID is in doubt, and so is an ended order whose new lies there. The read stops at the first trail that it meets. A checkpoint of an earlier format
doesn't say when the trails became whole, so its own position stands for that, and replays of what precedes it read more than they need. That is not timed.

## Unknown orders

| option | why not, or why |
| --- | --- |
| Search the session's other symbols. | It needed every ID of every open order, a query at each logon and a 0.4 s limit. It still failed for another session's order, and a replay could get a later order's status. |
| **An ID belongs to its account and symbol.** | FIX 4.4 prescribes that answer, and the manual already said that it ends no order. |

## The one exception

We first meant every field to be the same. But an OrderCancelReject has no ExecID. A client that drops the ExecIDs that it has had would take a replayed "still New" as news,
and drop the fill behind it: [an earlier bug](bugs/fix-replayed-cancel-reject-revives-order.md). So a copy of that refusal keeps the order's present OrdStatus.
Following the exact copy with a status report was weighed, and fails a client that ignores status reports which it didn't ask for.

## Withdrawn accounts

At level 7 an order on a withdrawn account went on trading, and its reports got no number. If the account was given back, its session lacked those fills and saw no gap. That was suspected, and `WithdrawnAccountTest` showed it.

| option | why not, or why |
| --- | --- |
| Give drop copies and pages just what sessions were told. | It pairs fills with busts, but then no reader ever gets the fills between. |
| Send the withheld fills when the account comes back. | The matcher would have to keep them all. |
| Cancel the orders at the withdrawal. | A slip in a file would empty a firm's books, and fills during the sweep still need reports. |
| **From level 8, a firm hears what becomes of the orders that it sent.** | No other firm can ever have the account, and the trade is this firm's. It can still neither trade nor list orders there. |

## Rejected reports

One rejected report held a session's marks on every shard. An application that always rejected it had 300,000 reports replayed at each logon, and its new orders were rejected for 8 s.

| option | why not, or why |
| --- | --- |
| Give up after a second reject, or after so many later reports. | A failover before the application is mended would lose a fill. |
| **The mark names the rejected positions, and the replay skips the rest.** | Nothing is lost. About 20 fit, and then the nearest are joined, so an application that keeps rejecting new ones still has long replays. |

## Older forms and notes

Sessions without ExactCodes got the forms of 0.2.0, in which a bust was a status report. A program of 0.3.0 that left the tag out therefore kept the trade. Those forms are gone, as are JSON's.

Releases before 0.3.0 kept marks and names in cancels of nothing, which gateways searched for at logons. `upgrade --finish` now copies them into the [sessions' records](session-records.md), each with its own
position and era, so that a cut since then is still told. A logon that may need one is refused until then, since taking its session for new would lose fills.

## Checks

Each text seed ends with a replay of every session at another gateway, and `SAME_REPORTS` compares all copies of a report. In 90 seeds that was 172,052 comparisons.
`EarlierReportsTest` runs one story at levels 4, 5, 6 and 8, and `OldOrdersTest` goes straight from 4 to 8. `tools/mutants.txt` has eleven weakened rules.
