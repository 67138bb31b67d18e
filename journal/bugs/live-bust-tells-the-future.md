# A FIX bust told of its order's future

**Found by** the model tester of clients.

**How it showed.** A bust's report had quantities that the order reached only later. The same ExecID had other fields in a replay, or at another gateway.

**Cause.** A bust's event didn't describe its orders. A gateway used what it had followed, or else asked how the order was now.

**Fix.** From level 7 the event has each open order as the bust left it. For an ended one the gateway asks with the bust's sequence number. It gets the ending event, less the busts up to that one, with the order's price and quantity.

**Cost.** A new form of the event, and of the question. A bust of an ended order no longer repeats its terms. That also made two bugs, of [expired](expired-order-called-cancelled.md) and of [decremented](bust-after-decrement-lacks-quantity.md) orders.

**Still open.** A bust that was journaled before the raise is reported as before. Its event must replay to the same bytes, and no index leads to an open order's earlier states.
Each such report would need a read of the history from its order's entry to the bust. That has not been tried.

**Test.** `TextMarketTest.aBustHasItsOrderAsItLeftItHoweverLateItIsHeard`. The simulator took any later state of the order, and now checks each field at the bust.
`EarlierEventsTest.soHasOneFromBeforeTheRaise` is expected to fail. It looks at the event, since a simulated venue starts at the latest level.
