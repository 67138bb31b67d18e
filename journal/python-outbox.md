# One outbox in the Python client

## The problem

The client could sequence a session's actions [out of order](bugs/java-resend-follows-later-one.md), and call [its own resend](bugs/own-resend-called-repeat.md) or [another's action](bugs/attempt-tags-collide.md) the wrong thing.
Each call was a coroutine that resent itself, and three classes tried to keep those in step: rounds of resends, a table of who had overtaken whom, and cancels of invented orders that asked whether an ID was used.
Over twenty bug pages are about them. Patches couldn't end it, since after a move the client didn't know which of its calls had been sequenced, and [no lookup can tell](clients.md).

## The decision

[A barrier](../docs/protocol.md#ending-doubt) now tells it. One class, `Outbox`, sends every call, and has one rule: an order leaves only while no later call on its shard is sequenced, or may be.
A call has four states. A plain one is sent at once and ends at its ack. Only a stalled one causes a *review*, which reads all open calls in order, and sends without yielding.

| question | chosen | the other options |
| --- | --- | --- |
| Where is the order kept? | In one list for all shards, read only when a call is stalled. | A queue for each shard. A quote, a mass cancel and a new symbol each span shards, so they would stand in several. Not built. |
| A new call during a doubt? | It leaves, and the doubted call ends as a true reject. | Rejecting the new one, as before, needs a table by book, and rejects as many. |
| `retry_rejected`? | It keeps the order too. Later calls wait, and a passed call is rejected. | Letting other orders pass needs the table of chains, and breaks the promise for an option. |
| An unknown on a live connection? | Only the shard's last call is resent. | A barrier is journaled once for a generation, so it proves nothing here, and the random test shows a false reject. Reconnecting would end the doubt, but puts every other shard's calls in doubt. Not built. |
| Tags that run out? | They wrap. An ack is a call's own only above the last ack heard before the call. | A new offer needs shard 0, and every call to end first. |
| An ack whose barrier doesn't come in time? | `Unanswered`, since it may be an earlier program's. | We first called it no repeat, since tags count from a random start. That was a guess. |
| `first_id`? | Sent only while the chain's first ID may still name its order. | Always sending it repeats [the refused copy](bugs/refused-copy-cancels-reused-id.md) in the client: the venue doesn't test a first ID, so a failed one leads to whoever takes it next. |

## The evidence

`test_random_calls.py` runs the whole client in virtual time, against a model venue whose broken connections still deliver. Three programs in turn make 25 calls each, with the same tags and often the same IDs.
Its 150 seeds take about 3 s, and seeds 0 to 3,999 pass. It catches ten weakened rules, each in a test of its own: four about barriers, a generation that doesn't rise, two about passed calls, one about mass cancels, and two about whose ack it is.

It doesn't model lost history, sharers, deadlines, chains or a mass cancel of several shards. Scripted tests cover all but the last.

On real processes, twelve programs made 50,848 calls in 90 s, through 20 faults, 224 stalled or broken connections and 85 restarts. None was out of order or called a repeat, none of the 2,075 rejected ones was sequenced, and each report came once.
Of the 736 that ended unanswered, 578 were mass quotes, which are never resent.

## What remains

- A sharer, and a cancel from before the offer, go by the tag alone. Another program's equal ID then looks like their own once in 500 million times.
- As in Java, a mass cancel that has to be resent can fall behind orders that it doesn't cover. Otherwise a busy session could never resend one. Once it is due, it goes ahead of the next.
- A mass quote in doubt ends as unanswered at once, though a barrier could settle it.
- A sharer has no barrier, so after a move it resends only each shard's last call.
