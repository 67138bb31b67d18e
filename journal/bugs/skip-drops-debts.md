# A gateway that began a shard anew forgot what closed connections still owed

**Found by** a model tester, on real processes, before 0.5.0 was released.

**How it showed.** In a cut, a connection asked for cancel-on-disconnect and closed. Another, of FIX, rejected a fill and closed. When the cut ended, the gateway [skipped what it had missed](../time-on-separate-machines.md#skipping-what-a-gateway-missed).
The first session's order was never cancelled, and the second's fill never came again, though no process had died. A third session lost its orders before its grace was over, since the time of its leaving was forgotten too.

**Cause.** To skip, a core replaces its whole side of the shard. That took with it the lease, which holds the owed requests, and the queue of writes to sessions' records. Neither has to do with the stream.
A replica's alarm, an operator's `resume` or `recover`, and an internal error lost them in the same way.

**Fix.** No debt lives in a core's side of a shard any more. The core keeps each `ShardLease`. A closed FIX connection already kept its own withdrawal, and its `RecordSlot` now notices a new side and reads the record afresh.

| option | result |
| --- | --- |
| Hand the queue of writes to the new side. | Built first, within an era only. A queued write may come of a record that is lost, and after an error the queue may be half changed. |
| **Keep what is wanted, and work out each write again.** | Chosen. It serves all four causes. |

A debt may name lost history, so four rules apply in a new era:

- A request for a guard keeps its generation, which the primary judges as ever. Ranks rise with each era, so a later program still passes it.
- It forgets the position of the disconnect that it had heard of. That could pass for a later one, and the guard would run out twice.
- A withdrawal takes no mark for its own, since the slot's versions are given out again. It only lowers the mark that it finds, and writes none if it finds none.
- Its write dates that mark in the new era. So it notes that the history has changed, and after a skipped era goes back to position 0, as the next logon would have.

**What 0.5.0 still dropped.** A lease that an internal error had come through, since the error might otherwise recur in every turn. A new lease now takes over its debts, but for any that no message could carry. If it fails too, they wait for 1 s, and twice as long each time.
After an override, the primary also refused a sharer's request if the holder that it named was lost. From feature level 9 [a request names positions](../seen-guards.md), which the primary lowers to the cut, and the second rule above is gone.
A FIX name's copy on another shard is no debt: if it is dropped, that name's next logon writes it.

**Tests.** `DebtsTest`, of which six cases failed with the first fix, two in `LongCutTest` and two in `FailuresTest`. The tester's three scripts passed on the first fix.
