# A chain that began with a refused cancel was called ambiguous

**Found by** the audit, seed 683246. The first guess was a logon without shard 0, but that connection's replaces were sequenced, so it had its generation.

**How it showed.** On one FIX connection or WebSocket, a cancel was acked as refused. A replace named that cancel and was rejected, and a third request named the replace. That one was invalid, and after `REFUSED_HALTED` the order stayed open.

**Cause.** The cancel's ack ended its link, so the replace took the cancel's ID for its [root](../chain-roots.md). A root counted only if the session had sent it before naming it, and a cancel never does, because it may pass a change of connections.

**Fix.** A root also counts if the journal had it when it was named. That needs no link for a refused cancel, and ends [the same bug for an order from HTTP](http-order-chain-is-ambiguous.md).

**Cost.** None. A replica of 0.5.0 gives the old answer.

**Test.** `ChainStoriesTest`, and `FailedLinksTest`, which used to assert the wrong answer. The simulator's `ChainAudit` had excused it, and no longer does.
