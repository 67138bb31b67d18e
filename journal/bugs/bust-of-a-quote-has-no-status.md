# Over FIX, the bust of a quote's side had OrdStatus B and no quantities

**Found by** a model, by reading. No release had it.

**How it showed.** If the side had traded before the logon, or more than 1,024 sides ago, its report said LeavesQty 0 and CumQty 0, even while it was open.

**Cause.** A bust's event has no quantities, so the gateway asks for the order by its ID. A quote's ID names two orders, and the answer was only `QUOTE`.

**Fix.** The question may carry an order ID, which picks the side: in the books if it is open, and else among the ID's endings in the history. A side that ends in its own step now has an entry in the index, as other endings do.

Putting the quantities in the event lost, since the books keep no ended order.

**Cost.** One more index entry for a side that trades and ends as it enters.

**Test.** `TextMarketTest`, with sides that are open, filled, requoted and cancelled.

**A second fault,** found once the text simulator had busts: in a replay, the bust of an order that another session had replaced had the quantities from before that replace. A replay now also gets
the order's present state if it has been amended, even where the amendment was the session's own and came later. That [ended with level 7](live-bust-tells-the-future.md).

**A third,** found by reading: OrdStatus B remained if the firm had lost the account, since the gateway refused its own question. A bust's lookup is now exempt, as it is about an order that the session sent. The test is `aBustHasItsOrdersStateThoughTheFirmHasLostTheAccount`.
