# A connected client lost its orders in a cut

**Found by** the model tester of clients.

**How it showed.** North and South were cut from each other. A client with 3 s of grace stayed in South, and North's shard cancelled its orders.

**Cause.** Both libraries compared gateways only by how many shards they reach.

**Fix.** With cancel-on-disconnect, they follow their open orders in the reports (`Stakes`). They prefer the gateway that reaches most shards with such orders, then most shards, and then most on which the session has had reports.

**Cost.** An entry in a set for each open order. If no gateway reaches all the shards with orders, some are still cancelled. A program that starts without cursors doesn't know of earlier orders.

**Test.** `GatewayChoiceTest.withCancelOnDisconnectItGoesWhereItsOpenOrdersAreReached`, and Python's `test_it_goes_where_its_open_orders_are_reached`.
