# A gateway that was merely behind called a new instrument or account invalid

**Found by** the model tester of the clients, on real processes.

**How it showed.** An instrument was listed, and an order on it was acked in North. West then answered its status query and its cancel with a final "no such instrument".
With no fault, that took 9 of 12 binary queries that came at once, and none of 12 that came a second later. An account that had just been granted got "the account is not the firm's" in the same way.
Nothing was lost, but the cancel wasn't carried out, and a client doesn't retry an invalid request.

**Cause.** The gateway took its definitions for complete whenever it was in touch. The fixes for [a healed cut](rejoining-gateway-calls-acked-invalid.md) and
[a pause](paused-gateway-denies-new-listing.md) each covered one way to be behind. But a healthy stream is behind too. "There is none" answers a query, and so needs [a fresh position](../fresh-queries.md).

**Fix.** Every denial of a name goes through `directory/FreshNames`. It asks each shard that could define the name for a fresh position: one for an instrument's number, all for a symbol, and shard 0 for an account.
Once the core has heard all definitions up to there, a name that is still unknown is invalid. If it has turned up, a shard is out of touch, or the answer is due, the request gets a retryable reject.
A list of all instruments waits in the same way, because Python calls a symbol invalid that the list lacks. The guards `mayBeListed` and `mayBeOf` are gone, and so is the one for pauses.

| option | why not |
| --- | --- |
| Pause the connection, take a round, and read the message again | Each mistyped name would hold up the cancels behind it for a round trip, 70 ms in West. It also needs a way to pause and replay in each of four ports. |
| Set only that message aside, and read it again | If the name turns up, the order runs behind later ones of its session. Reading also has effects, on chains of IDs and on a mass quote's other entries. |
| Reject the first time, and deny once the name is known to be absent | It can be listed between the two, and a client that doesn't retry never learns of its mistake. |
| A lease, as for keys | Each listing would have to wait the lease out, and a denial would depend on clocks. |
| **Hold back only the refusal** | Chosen. The request is over as soon as it is read, and only the choice between two answers waits. |

The first four were judged on paper.

**Cost.** A plain order runs no new code. A mistyped name waits like a query, and later requests may be answered first.
A viewer's answers have no numbers, so its socket pauses instead. One round serves all waiting names, a turn looks at 256 of them at most, and firms share 16,384 places on a thread.

On real processes, on a busy machine, an order on a new instrument was acked in North, and then queried and cancelled at once in West, over HTTP:

| | before | after, with two shards |
| --- | --- | --- |
| queries called invalid | 5 of 6 | 0 of 10 |
| cancels called invalid | 5 of 6 | 0 of 10. Each was rejected, and then went through. |
| a mistyped symbol's median wait in North and in West, of 20 | 3 ms and 2 ms | 3 ms and 73 ms |

**Special cases.** An account that has ever been another firm's is denied at once. A binary subscription goes ahead if its instrument can't be denied, as it did at a gateway that was out of touch.
But one that has waited is rejected if it starts from now, or if a later one has passed it.

**What was left.** The Java library turns symbols into numbers itself, and [still threw at once](java-denies-new-symbol.md) for one that its gateway hadn't told it of.

**Tests.** `LaggingSourceTest` for the binary port, and `NewNamesTest` for 22 kinds of HTTP, WebSocket and FIX request, with real replicas in simulated time.
With the wait taken out, 6 of the 11 and 60 of the 62 tests fail. The random seeds don't check this, since their clients name only what they have been told of.
