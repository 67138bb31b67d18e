# A chain that began with a refused cancel is called ambiguous

**Open.** It touches no order, and the first ID works.

**Found by** the audit, seed 683246. The first guess was a logon without shard 0, but that connection's replaces were sequenced, so it had its generation.

**How it shows.** On one FIX connection or WebSocket, a cancel is acked as refused. A replace names that cancel and is rejected, and a third request names the replace. That one is invalid.
The order is still open only if the cancel was `REFUSED_HALTED`. The manual of 0.4.0 lets a request name any such ID, and that of 0.5.0 lists this among the [ambiguous chains](../firms-manual.md#ambiguous-chains).

**Cause.** The cancel's ack ended its link, so the replace took the cancel's ID for its [root](../chain-roots.md). A root counts only if the session sent it before naming it, and a cancel never does, because it may pass a change of connections.

| option | why not |
| --- | --- |
| Order a cancel like any other action. | Its tag may be of another connection's count, so it proves nothing. |
| Keep a link to the first ID for each refused cancel. | Not tried. Refused cancels are common, and their links would push out those of failed replaces. |
| Do so only for `REFUSED_HALTED`. | Not tried. It would cover the orders that are still open, and is the next thing to build. |

`FailedLinksTest` shows the answer. The audit names chains in this way, so it can still fail on one when a replace is shed.
