# The market over FIX, HTTP and WebSocket, and its controls

The engine had [every rule](market-engine.md), and only an operator could journal a control. The options below were weighed on paper, and only the chosen ones were built.

## A firm's change

A change is sent again after a doubt, perhaps elsewhere. Its first copy may lie in a paused gateway, and come after the firm's next change: an old `unblock` would then lift a new block.

| option | verdict |
| --- | --- |
| Send it as the operator's commands do, which are only safe to repeat at once. | That is the fault above. |
| Fence it by the session's generation. | HTTP and session 0 have none, and a risk desk is likely to use those. |
| Refuse a copy that reached its gateway before the last change. | It misses a copy that was held up before the gateway. |
| **Put it into the history's index, as a mass cancel is.** | Exact for ever. [Added from feature level 7](bugs/very-late-risk-change.md). |
| **Each shard remembers a firm's last 4,096 requests.** | Chosen. They lie in a checkpoint's list of limits, so an empty one adds no byte. |

The whole request is the key, and not its ID alone. Otherwise an ID that a script uses twice would silently drop a block.
A request's event is that of its plain control, so the checker and the reference book needed nothing.

Trips of protection are [numbered and stored](bugs/unseen-trip-leaves-quotes.md), and every gateway offers each shard those that it has yet to obey. So the first wins, and no gateway has to be chosen or to survive. Before feature level 7, each core that sees a trip sends it as a firm's request.

## Reports

| question | chosen | why, and what lost |
| --- | --- | --- |
| A mass quote's answer | One message for all entries, with each one's epoch and sequence number. | FIX lists only entries in error, but nothing is accepted here without those numbers. A report for each side would be 200 messages. |
| Does a FIX session track quotes? | Only sides that have traded. | Every other event describes its side in full. |
| A bust's quantities over FIX | The event's for an open order, and else a query as of the bust. For a bust from before level 7, a read from its trade on. | The books keep no ended order. A session's own view [gave one ExecID two contents](bugs/live-bust-tells-the-future.md). |
| ExecRefID | The bust carries its trade's epoch. | A gateway would have had to read the history for it. |
| Triggers on a WebSocket | A message of their own, on request. | Released programs take an ack without an ID for a cancel, and may count report numbers. They get the ack of someone else's replace. |
| Busts in a page of fills | An array of their own. | A released reader would book one as a second fill. |
| Python's mass quote | Sent once. | A late copy would undo the next quote. |

One guess was wrong: QuoteEntryRejectReason 99 is not in QuickFIX/J's stock dictionary, which dropped the whole ack. The tag is now left out when no code fits.

## Measured

One client with one request in flight, on a two-shard local cluster whose machine had a load average over 100. Each cell has the medians of its runs of 3 s, so only the ratios mean much.

| ms for an answer | a replace | a quote of 1 entry | of 100 |
| --- | --- | --- | --- |
| FIX | 8.3, 9.5 | 8.0, 9.6 | 9.5, 13.7 |
| HTTP | 13.8, 15.7 | 10.3, 14.2 | 15.1, 15.4 |
| the Python client | 10.0 | 9.3 | 27.9 |

The worst gap is the last, and it is still there. A WebSocket's stream has a numbered report for each new side and each one that it replaces, so 100 entries make 401 messages where FIX has one.
A message that stands for a run of report numbers is the next thing to try.

The Python client of 0.2.0 shared a session with a stop, a decrement, a bust and a self-trade cancel. It stayed connected, and heard the same fills and cancel again when it resumed at another gateway.
