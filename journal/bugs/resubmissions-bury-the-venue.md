# Resubmissions kept an overload going after the load had ended

**Found by** the [storm with a site's loss](../storms.md), and again by the model tester of overload.

**How it showed.** A cluster on four cores was offered 600,000 actions a second for 20 s, by 50 sessions that resend what is in doubt until it is acked.
It acked 5,600 a second, and next to nothing in the 20 s after the load. There were 16.5 million `Unknown`s and seven takeovers, and a connected session lost its orders.

**Cause.** A resubmission that is turned away is still looked up, outside the credit. Up to 229,000 of those a shard queued between a gateway and the matcher, for longer than their deadlines. So each was answered too late, ended as `Unknown` and came back at once.
They also filled the gateway's table past the mark at which it admits orders. So none could be sequenced, and only that ends a doubt. Cancels, credit and leases waited behind them on the same link.

**Fix.** While a lookup has waited 100 ms, a worker keeps at most about 2,048 open on that shard, shared by firm (`LookupWindow`). The rest get `OVERLOAD` at once.
The binary port no longer sheds a resubmission for its full socket, so it takes its turn for credit. But one with no deadline counts towards [closing a connection](known-25-pipelined-answers-over-2s.md) that stays behind, as it did over the text ports.

| the same load, one run each | acked in all | `Unknown`s | attempts that waited over 2 s | takeovers |
| --- | ---: | ---: | ---: | ---: |
| before | 113,000 | 16.5 million | 14.3 million | 7 |
| with the window | 765,000 | 28,000 | 2.1 million | 0 |
| and the port's change, with 20 s more to drain | 1.5 million | 328,000 | 0.6 million | 0 |

**What is left.** That client ends its load with 3 million actions open, sends all of them at each logon, and so goes on offering 2 million a second. They drained at about 30,000 a second.
Its waits include those in its own buffers. On six cores, with North killed under 400,000 a second, the same client had drained 18 s after its load, but for orders that a full book refused.

**Cost.** When the replicas are that far behind, a resubmission gets a retryable reject sooner, in place of its first outcome.

**Test.** `ResubmissionFloodTest`, and two cases of `UnboundedPipelineTest`.
