# Resubmissions kept an overload going after the load had ended

**Found by** the [storm with a site's loss](../storms.md), and again by the model tester of overload.

**How it showed.** A cluster on four cores was offered 600,000 actions a second for 20 s, by 50 sessions that resend what is in doubt until it is acked.
It acked 5,600 a second, and next to nothing in the 20 s after the load. There were 16.5 million `Unknown`s and seven takeovers, and a connected session lost its orders.

**Cause.** A resubmission that is turned away is still looked up, outside the credit. Up to 229,000 of those a shard queued between a gateway and the matcher, for longer than their deadlines. So each was answered too late, ended as `Unknown` and came back at once.
They also filled the gateway's table past the mark at which it admits orders. So none could be sequenced, and only that ends a doubt. Cancels, credit and leases waited behind them on the same link.

**Fix.** While a lookup has waited 100 ms, a worker keeps at most about 2,048 open on that shard, shared by firm (`LookupWindow`). The rest get `OVERLOAD` at once.

**Cost.** When the replicas are that far behind, a resubmission gets a retryable reject sooner, in place of its first outcome.

**Test.** `ResubmissionFloodTest`.
