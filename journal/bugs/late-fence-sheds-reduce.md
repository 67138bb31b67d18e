# A reduce was shed if the news of its session's old connection was slow

**Fixed** in 0.5.0: [one number now holds a session](../one-holder.md), and no time decides. The rest of this page is from before that.

**Found by** the audit beside a spike, with seed 344495. It is what the fix for [fence-sheds-new-connections-reduce](fence-sheds-new-connections-reduce.md) left.

**How it showed.** While two shards were being resumed without North, two sessions logged on again and sent hundreds of actions. All but their cancels on one shard got `OVERLOAD` after 0.12 to 0.15 s, three reduces among them. They were sequenced on the retry.

**Cause.** Inferred from that record, and shown in the simulator with a slow link: a fence that comes over 100 ms after a logon is taken for a newer connection's.

**Fix.** A fence says when it was raised, in the gateway's clock, by the best offset that the link has measured. It used to be dated by its arrival. Between connections with [generations](../generations.md) no fence counts at all.

A longer window was the other way. It would let the reduce of a client that has really moved on, and has left its old connection open, undo a later action.

**Cost.** The date is still late by the link's quickest trip. Where that is over 100 ms one way, a client without generations can still get this retryable reject.

**Still open.** Round trips can't show how a link's delay is shared between its directions. So a fence just before the logon and one a trip after it can look the same, and in the second case the reduce must not go. A generation tells them apart.

**Test.** `ReconnectOrderTest.norIfThatFenceIsSlowToCome`. With 160 ms one way, `norIfItIsSlowerStill` is expected to fail.
