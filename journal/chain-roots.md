# The journal names the order

The books know an order by the ID of its new. FIX lets a cancel name a replace that has no answer yet, and overload sheds replaces. So a request may name an ID that no primary will ever see, and that ID is free for another order.

## The problem

0.4.0 sent each amendment with [a list of up to eight dated names](order-names.md). An ID counted if it had been sequenced before it was named, which compared a gateway's clock with a primary's.
Gateways kept notes for a whole firm, looked failed IDs up, held requests back, and stored FIX's failed IDs in the shards. That was 2,800 lines.

It left six known issues. [One](bugs/refused-copy-cancels-reused-id.md) cancelled the wrong order, and the pages of three prove that no measurement can date a name. Each patch narrowed a window and added a field.

## The design

An ID *means* an order if it is that order's new, or an amendment journaled behind that new. Any other ID means nothing.

A connection remembers, for its amendments that have no ack, the ID that began the chain: the *root* (`session/ChainRoots`). It counts its requests in their attempt tags. The primary applies `shardprotocol/NamingRule` in the step that sequences the request, and journals the first ID, as before.

1. Without a root, the request takes what its reference means. A first ID that the client gives replaces the reference, and no link applies to it.
2. With one, it takes the reference's order if this session sent that ID before this request.
3. Otherwise it takes the root's order, if this session sent the root before naming it or the journal had it by then, and the reference means no other order.
4. If neither ID means anything there is no order, and a cancel reserves the root. Any other case is invalid, and touches nothing.

An action was sent *before* if it lies ahead of the connection's generation in the journal, or has a lower count. The sequencer's ring keeps a text action's sender, and an amendment's order, so a pipeline needs no matcher.

A WebSocket client's own tags can't be counted. While its connection holds the session, though, every ordered action past the generation came through it. So one was read before a request if it lies at or under the position that the gateway knew then, or bears the very tag that the gateway had noted for its ID.
That is enough for the reference. For the root, the connection must also have seen no other use of it since it was named.

## What was tried

The rule was first searched in a model, with two connections, five requests, sheds, delays and a rival session. The model had no reservations, cancels' IDs or resends by a FIX engine. The last five rows came from adding those.

| option | result |
| --- | --- |
| No root: an ID means only what the journal says. | In the model, a FIX 4.4 client misses its order behind one shed replace. |
| Follow the root whoever sent it, or whenever. | Each reaches a wrong order in the model. |
| Let an amendment that met no order lead on to a later new, as in 0.4.0. | The same. |
| Reserve the root whenever neither ID means anything. | If the client has given the root to another order that is still on its way, that order is cancelled as it arrives. The connection now says that it has seen the root again, and the request is invalid. |
| Order a cancel's ID like any other. | A cancel can pass a change of connections, so its tag may be of another count. It never counts as earlier, and nor does a sharer's action or a quote. |
| Compare a WebSocket client's own tags while they rise. | A random tag may fall only after a rooted cancel has left. So such tags are compared only for equality, and a request may not reuse a chain's ID with a tag that the gateway has given. |
| Keep no link for a request with its own tag. | 0.4.0's Python library tags everything, and gives no first ID while a replace is in flight. Its cancel behind a rejected replace got `reserved`, and the order stayed open. An invalid request left a link all the same, which then hid an acked ID. |
| Let `first_id` merely stand in for `ref_id`. | A failed amendment that had the same ID made it ambiguous, and the answer asked for what had been given. |
| Let FIX take a first ID from its reports before it looks for a link. | The report may be of another session's use of that ID. The link now comes first. |
| Keep no link for a message that FIX resends after a logon. | A cancel behind a replace that was lost with its gateway would miss its order. It leaves a link, which ends if its root is sent again. |

At first the ring kept no sender for a new order, since a root is needed only behind a failed replace. With stock QuickFIX/J, a rate limit and a primary in West, each such request held its session's later orders for a round trip, and 552 of 684 cancels passed their own order. The answers were right, but an overload is just when replaces fail. With the sender in the ring, and a lower rate, none of 219 did.

A connection that logs on while shard 0 is away has no generation, and at first kept no links. Its replaces are all rejected, so a cancel behind one missed its order. It now keeps them.
That was not enough: it could prove nothing earlier, so a cancel was ambiguous unless a FIX report had shown the root, just when cancelling was all that it could do.
Its gateway now notes each shard's position as it answers the logon (`session/LogonPositions`). What the session had there was sent before any root that is named after the answer. Like a rank, this takes what is read after the answer to have been sent after it.

| position, in the model with such connections | result |
| --- | --- |
| None. | A cancel behind one rejected replace misses its order. |
| The latest when the chain is read. | A wrong order: the chain is held up, and its client moves on and gives the failed root to another order. |
| That of the logon's answer. | No wrong order in 740,000 states with reused IDs. A FIX 4.4 client reaches its order in all of 540,000, if the gateway had heard of that order by then. |

If it hadn't, the venue sees the same as in the second row, so only a further word of the client's can decide. The answer asks for the first ID.

We also meant to drop links for requests with a wrong symbol. A gateway that has yet to hear of a listing rejects those retryably, so they stayed. They first counted under any account, and the audit met one that stood in for another account's ID. They now keep their account, if that was right, and [count for other instruments only once the symbol is denied](bugs/unheard-symbol-links-everywhere.md).

FIX answers a failed ID of an earlier connection with an OrderCancelReject for an unknown order, as FIX 4.4 prescribes. For a replace or a second cancel, its text said "the order is finished, or was never made". Each now says that the order may still be open.

## One rule, in 0.6.0

With takeovers alone, about 1% of pipelined chains left their order open. The gateway and the Python client each took a resent order for another order, and each forgot a link at an ack that had met no order.
Both now follow one rule: **an amendment's ID means the order that it named, whatever became of it, and an order that is sent again with the same terms is the same order.** The Java client names orders by their first ID alone, so it has no chains.

| question | choice | why not the others |
| --- | --- | --- |
| What is a resend? | The same ID and terms. A connection keeps a hash of them for each order that has no ack (`session/UnackedOrders`). | PossResend or `resubmission` needs no memory, but a WebSocket client needn't set it after a clean reject, and a client that marks every used ID would reach another order. Noting only rejected orders misses one that is still unanswered. |
| How does the primary know? | It needn't. The gateway dates the naming of the root after the resend. | Giving the resend its first attempt's tag would change which attempt is called the repeat. |
| Which acked links stay? | Those that met no order while their root was this connection's unacked order. | Keeping every refusal would push out failed replaces. Letting the journal lead on to a later new reaches a wrong order, since it has no terms to compare. |
| When does another sender's root count? | If the journal had it when it was named, and the connection has not been passed. The amendment itself would have reached that very order. | The logon's position misses an order that is placed over HTTP after the logon. The position when the cancel is read reaches an order that took the ID in between. |
| How does that position travel? | As a negative number in the logon position's word, which a connection with a generation doesn't need. A replica of 0.5.0 finds nothing under it, so no feature level is needed. | Sharing `readPosition` was built first, and broke a client with its own tags, which needs both. |

The first build kept a link whenever the root's ack was still to come. The restored audit caught that at seed 147: the order was another session's, the link had met it, and a request that named the link was called ambiguous.
At seed 806 it caught a FIX order with an unsupported MinQty, whose corrected version passed for its resend. A flawed order's terms are no longer noted.

The Python client can't compare terms for an earlier program's ID. The first `new` with such an ID is taken for its resubmission, since the program has already called it an order. [Later ones are compared with that](bugs/python-named-id-matches-any-order.md).

## How it is checked

`chain-stories.txt` states the rule as stories. `ChainStoriesTest` plays them over FIX and a WebSocket, with and without the client's own tags, and `test_chain_stories.py` plays them through the Python client.

The simulator's `ChainAudit` judges each amendment by the order in which its client really sent things, through takeovers, reservations and reused IDs. Within 80 seeds it caught 7 of 10 weakened rules: no root, any session, any time, a stray that leads on, a reserved reused root, a stale link and a stale word of the matcher's.
`OrderNamesTest` catches those of the engine, and the other three: a passed connection, a sharer or cancel, and a reference that disagrees with its root. No seed loses history, so that is one story of `FailedLinksTest`.

## What it costs

- Over HTTP, or after a reconnect, a failed ID names no order. The ack says that nothing was cancelled, but the client must then give the first ID.
- If a failed amendment has the ID of another session's order, a request that names it on that connection is ambiguous without `first_id`. Either order may be meant.
- A connection keeps its client's tags for 256 new orders, in 2 KiB. A chain behind a failed replace is ambiguous if its root is older than those and has no ack yet.
- A request that itself names a reused ID reaches the order that the journal has under it. Nothing can know better.
- A binary action pays a test of a null, as before. A FIX or WebSocket order takes one more place in the ring, and a hash lookup while its connection has an amendment with no ack. It also takes a put and a remove in a table of numbers, which grows to 64 KiB for a connection with over 1,024 unacked orders. None of that has been timed.
