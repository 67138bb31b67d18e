# An order that another session had cancelled kept a library from its open one

**Found by** the model tester of clients.

**How it showed.** A program's order on North's shard was cancelled on another session. North and South were then cut. Both libraries stayed in North, and cancel-on-disconnect took their only open order, on South's shard.

**Cause.** `Stakes` dropped an order only on the session's own reports, and none tells of another session's cancel. A quote's side that was kept from another session counted too. Such entries also piled up for ever.

**Fix.** The libraries check a shard's entries against the venue's list of the session's orders, and drop those that were known before the question and aren't listed.
A cut leaves no gateway that can list every shard, so the query for a session's orders now takes an instrument, which stands for its shard. A shard is checked:

- when its entries keep the client from a gateway that reaches other shards with entries. That is after 200 ms, in which a gateway that reaches both is usually found, and then after pauses that double from 1 s;
- when it has 4,096 entries, and twice as many as after its last check.

Asking on a timer would load every venue, and still miss a recent cancel. Reporting the cancel to the order's session would change the report streams.

**Cost.** About six queries for each such shard in the first minute of such a cut, and one for each doubling. The move comes 200 ms and a query later than it would with true entries, which a grace period near 1 s may not allow. A gateway of 0.3.0 refuses the query, and the entries then stay.

**Test.** `GatewayChoiceTest.anOrderThatAnotherSessionCancelledDoesNotKeepIt` and the three after it, `SocketTest.aSessionCanListItsOrdersOnTheShardOfAnInstrument`, and Python's `test_an_order_that_another_session_cancelled_does_not_keep_it` and `test_stakes.py`.
