# A limit of the load generator: a FIX overload leaves rows unresolved

**Found by** [a crowd of 1,992 FIX sessions](../crowd-tail.md#fix) on a cold venue, where 1,266 rows ended with no final answer.

**How it shows.** Any overload with `halyard load --via fix` that brings answers near 2 s. On five cores at 60,000 a second, 142,498 of 360,000 rows did. No row was still waiting at the end, every primary kept its shard, and the next load had no reject.

**Cause.** The generator gives such rows up itself. It sends no deadlines over the text interfaces, so an order that is still in doubt 1.5 s after its time could enter the market late if it were sent again. `Sender` ends it as unknown, which counts as unresolved.
Cancels are sent until they are acked, and all were.

In that run `check` also found 7 breaches of promise 5. The first was an order that entered over 2 s after its row's time. That is likely the same limit: a retry at 1.4 s has a new SendingTime, and so another second to live.

**Fix.** None. A firm ends such a doubt [by cancelling the order](../../docs/sessions.md#resending). The generator doesn't, since that would add actions to the flow that it measures.

**Test.** None.
