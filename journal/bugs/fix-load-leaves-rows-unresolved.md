# A limit of the load generator: a FIX overload leaves rows unresolved

**Found by** [a crowd of 1,992 FIX sessions](../crowd-tail.md#fix) on a cold venue, where 1,266 rows ended with no final answer.

**How it shows.** Any overload with `halyard load --via fix` that brings answers near 2 s. On five cores at 60,000 a second, 142,498 of 360,000 rows did. No row was still waiting at the end, every primary kept its shard, and the next load had no reject.

**Cause.** The generator gives such rows up itself. It sends no deadlines over the text interfaces, so an order that is still in doubt 0.9 s after its time could enter the market late if it were sent again. `Sender` ends it as unknown, which counts as unresolved.
Cancels are sent until they are acked, and all were.

In that run `check` also found 7 breaches of promise 5, and printed only the first: an order that entered over 2 s after its row's time. A far heavier run of 0.4.0, counted by kind, had these:

| breaches | kind | whose |
| ---: | --- | --- |
| 1,816 | An order entered late. | The generator's, and fixed. It retried for 1.5 s, and each retry has a new SendingTime, and so another second to live. It now stops at 0.9 s, and the next such run had none. |
| 16,620 | An attempt had no answer for 2 s. The first was a cancel. | Presumably [requests that wait in a full socket](known-25-pipelined-answers-over-2s.md), which is listed. |
| 73 | The caller had no answer for 2 s. | Presumably the generator's [long turns](../load-generator.md#lag-over-fix), since its library gives up at 1.9 s. |

**Fix.** None for the unresolved rows. A firm ends such a doubt [by cancelling the order](../../docs/sessions.md#resending). The generator doesn't, since that would add actions to the flow that it measures.

**Test.** None.
