# The feed would have shown parked stops and reserves

Never released: it was found by reading, before any client could send such an order.

The feed and its snapshots took an order's open quantity as what it shows. They also passed over self-trade decrements, refills and a bust's sequence number, so a subscriber's book would have gone wrong, or met a gap.

One class, `PublicEvents`, now says what the public may know of each event. `RulebookTest` builds a subscriber's book from that on every random flow and worked case, and compares it with the reference book's shown orders.

The rulebook wanted a new event for an auction trade above what is shown. Released subscribers would not know it. So the feed first shows just the quantity that trades, with a RESIZE or an ADD, and then the TRADE.
