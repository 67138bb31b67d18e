# Clients without a queue

## The problem

The Java client retried every reject for 30 s, paced those retries, and held later orders behind them. In a 3 s burst of resubmissions the
median first reject reached its caller after 10 s, and orders entered the market 16 s late. `check` passed that run, because it timed only
attempts on the wire.

## Options

| option | against it |
| --- | --- |
| Keep the pacing, and shorten the patience to 2 s | The caller still hears nothing for 2 s. It is also a third controller beside the gateway's and the primary's, which other firms' clients lack. |
| Hold orders briefly while there is no gateway | It needs an ordered queue for each shard, to spare a few rejects during a move. |
| Send at once or reject at once | Callers must retry. **Chosen.** |

One bound is left: 65,536 unanswered attempts. A session needs 14,000 for 200,000 actions a second over a 70 ms round trip. An attempt whose
caller was told "unknown" keeps its place, or a stuck gateway's socket would fill without limit.

## An order in doubt

Resending it can be what puts it in the market. So every attempt carries the first submission's deadline, and a resend after that is only a
lookup. `load` uses that to settle its doubts. A resend could also undo a later replace, so while one waits, later actions of that account and
instrument are rejected.

## One rule for resends

[A barrier](barrier.md) has since replaced this rule, and the block above.

Three patches each asked what had been *heard* of a later action, and each left a hole: an action in doubt may have been sequenced whatever is heard. So both libraries ask only
what was *sent*. Once a later request about an order has been sent, no earlier one is sent again. A mass cancel is about every order that it covers.

| option | against it |
| --- | --- |
| Hold a resend while a later action is in flight | That one may be queued in doubt, yet sequenced. |
| Look the later action up first | A miss and a reject are the same answer. |
| Hold a change until its order's last action is answered | It is a queue, and other orders' actions would pass it. |
| Resend a mass cancel after a broken connection, ahead of all else | Its reject may have been lost with the connection, and a later order sequenced. |

The cost: of several actions on one order that a lost gateway swallowed, only the last is sent again. If the first was the new order, the last finds no order.

Actions on different orders are resent [in rounds](bugs/java-resend-follows-later-one.md). That rule does ask what was heard, or only a shard's last action could be sent again.

### Why the fences don't ease it

A new connection now [fences](fences.md) the old one's input. So could a client look up each action in doubt, and resend in order those that no sequenced later action overtook? Not safely.
Take replaces A and B, both in doubt. A lookup says that B has not been sequenced, and the client resends A and then B. That is right only if B's first attempt can never be sequenced any more.

- Bytes that the network holds can escape the fence. Suppose that A's first attempt is rejected and B's is sequenced just after the lookup. Then A's resend undoes B,
  B's resend is acked as a repeat, and the order rests at A's price with both acked.
- Only B's deadline ends that danger. But A's is earlier, so by then A may not be sent.
- A lookup raises no fence, and its miss is an ordinary reject.

It would take a new kind of attempt, which the primary sequences only if some other IDs are unused. So the rule stays: an overtaken action that was never sequenced ends as unknown, where 0.1.0 could ack it out of order.

## Proving that an order was late

An ack's time is the primary's, and a submission's is the client's. The checker compares neither. If an order stands in the journal behind an
action that was first submitted over 2 s after it, it was late. That needs other traffic on the shard from the same thread, so a lone late order
goes unseen.

## What the pacing had hidden

Without it, a simulated shard acked nothing for 357 ms after a takeover. We blamed retries that came in waves, but jitter changed nothing (368 ms).
The fair rate had dipped to 1 a second, and the gateway kept charging the session for that long after the rate was back at 4 million. A
session's debt is now capped by the present rate.

## One save point

Cursors move at every report, so a program that saves them only with fills loses or repeats the rest. The library therefore says when to save:
before a shard's first order can leave, and after each run of reports. The program commits the cursors with all that it has heard since the last time.
Acks are handed over after that commit, so no program acts on one whose loss its cursors would hide. After a listener's exception nothing is saved.

A save with every report would be as safe, but costs a commit for each. A cut is committed by the program's own handler, because only that knows when the undoing is done.
