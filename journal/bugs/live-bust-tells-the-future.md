# A FIX bust told of its order's future

**Found by** the model tester of clients.

**How it showed.** A bust's report had quantities that the order reached only later. The same ExecID had other fields in a replay, or at another gateway.

**Cause.** A bust's event didn't describe its orders. A gateway used what it had followed, or else asked how the order was now.

**Fix.** From level 7 the event has each open order as the bust left it. For an ended one the gateway asks with the bust's sequence number. It gets the ending event, less the busts up to that one, with the order's price and quantity.

**Cost.** A new form of the event, and of the question. A bust of an ended order no longer repeats its terms. That also made two bugs, of [expired](expired-order-called-cancelled.md) and of [decremented](bust-after-decrement-lacks-quantity.md) orders.

**Busts from before the raise.** Their events must replay to the same bytes, and no index leads to an open order's earlier states. But a bust names its trade's position, and that trade describes the order in full.
So once level 7 is in force, the gateway reads the firm's reports from the trade to the bust, or to the order's end (`OrdersAtBusts`). One pass serves all the busts that wait.
An order that has since been cancelled still gets no restatement, since [that would revive it](replay-all-revives-busted-order.md).

**Their cost.** The session's later reports on that shard wait for the read, which is not measured. A [like one](known-07-reports-lack-history.md) did 3 million positions a second. If that history is unreadable, the session is logged out, as in any replay.
Only a replay can meet such a bust, so no live report waits. That is why a connection that logged on before the raise reports it as 0.3.0 did.

**Test.** `TextMarketTest.aBustHasItsOrderAsItLeftItHoweverLateItIsHeard`. The simulator took any later state of the order, and now checks each field at the bust.
`EarlierBustTest` tells each story at both levels, and compares what FIX reports. It took the place of a test that looked for the quantities in the old event itself.
