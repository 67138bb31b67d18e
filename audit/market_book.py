"""One instrument under the rules of docs/order-types.md and docs/auctions.md, and the reports that they call for."""

import itertools
from dataclasses import dataclass
from typing import NamedTuple

BUY, SELL = 1, -1
MARKET = 0


class Report(NamedTuple):
    """An ack of some kind, a FILL or a BUST. The last two have a price and a quantity for their details."""

    kind: str
    sequence: int
    order_id: int
    details: tuple[str | int, ...]


@dataclass(eq=False)
class Order:
    account: int
    name: str
    side: int
    price: int
    open: int
    stop: int = 0
    peak: int = 0
    mode: str = "CANCEL_INCOMING"
    for_auction: bool = False
    is_quote: bool = False
    id: int = 0
    age: int = 0
    filled: int = 0
    shown: int = 0

    def accepts(self, price: int) -> bool:
        return self.price == MARKET or self.side * (self.price - price) >= 0


class Trade(NamedTuple):
    sequence: int
    fill: int
    price: int
    quantity: int
    buyer: Order
    seller: Order


class MarketBook:
    def __init__(self, corridor_percent: int, risk_limit: int) -> None:
        self.reports: list[Report] = []
        self.trades: list[Trade] = []
        self.in_call = False
        self._corridor_percent, self._risk_limit = corridor_percent, risk_limit
        self._orders: list[Order] = []
        self._triggered: list[Order] = []
        self._ages = itertools.count()
        self._sequence = self._last_price = 0

    def open_orders(self) -> list[Order]:
        return [order for order in self._orders if order.open]

    def place(self, order: Order) -> None:
        order.id = self._next()
        refusal = (
            "REFUSED_PHASE" if order.for_auction and not self.in_call
            else "REFUSED_STOP_PRICE" if order.stop and self._reaches(order, self._last_price)
            else "REFUSED_RISK" if self._is_too_risky(order, order.open)
            else None
        )
        if refusal:
            order.open = 0
            self._ack("NEW", order, refusal)
        else:
            self._orders.append(order)
            self._enter("NEW", order)
            self._run_stops()

    def cancel(self, order: Order, outcome: str = "CANCELLED") -> None:
        self._next()
        order.open = 0
        self._ack("CANCEL", order, outcome)

    def quote(self, bid: Order, offer: Order) -> None:
        old = {o.side: o for o in self.open_orders() if o.is_quote and o.account == bid.account}
        refused = any(self._is_too_risky(o, o.open - (old[o.side].open if o.side in old else 0)) for o in (bid, offer))
        cuts = []
        for kind, order in ("BID", bid), ("OFFER", offer):
            order.id, order.is_quote = self._next(), True
            for new in (bid, offer) if kind == "BID" and not refused else ():
                if (was := old.get(new.side)) and not (new.price == was.price and 0 < new.open <= was.open):
                    cuts.append(self._cut(old.pop(new.side), was.open))
            place = len(self.reports) + 1
            if kept := old.get(order.side):
                kept.open = kept.shown = kept.open if refused else order.open
                self._ack(kind, kept, "REFUSED_RISK" if refused else "RESTED")
            elif refused or not order.open:
                self.reports.append(Report(kind, self._sequence, 0, ("REFUSED_RISK" if refused else "CANCELLED", 0, 0)))
            else:
                self._orders.append(order)
                self._enter(kind, order)
            self.reports[place:place], cuts = cuts, []
        self._run_stops()

    def uncross(self) -> None:
        price = self._auction_price()
        sells = [order for order in self._queue(SELL) if price and order.accepts(price)]
        for buy in [order for order in self._queue(BUY) if order.accepts(price)]:
            if any(sell.open for sell in sells):
                self._next()
            for sell in sells:
                if quantity := min(buy.open, sell.open):
                    self.reports += self._trade(buy, sell, price, quantity)
        for order in self.open_orders():
            if order.for_auction:
                self.cancel(order, "CANCELLED_UNFILLED")
        self.in_call = False
        self._after_trades([price] if price else [])
        self._run_stops()

    def bust(self, trade: Trade) -> None:
        self._next()
        self.trades.remove(trade)
        for order in trade.buyer, trade.seller:
            order.filled -= trade.quantity
            self.reports.append(Report("BUST", self._sequence, order.id, (trade.price, trade.quantity)))

    def _enter(self, kind: str, order: Order) -> None:
        order.shown, order.age = min(order.peak or order.open, order.open), next(self._ages)
        parts, prices, outcome = [], [], "PARKED" if order.stop else "RESTED"
        while order.open and not (order.stop or self.in_call):
            maker = next(iter(self._queue(-order.side)), None)
            if not maker or not order.accepts(maker.price):
                break
            if maker.account == order.account:
                smaller = min(order.open, maker.open)
                if order.mode != "CANCEL_INCOMING":
                    parts.append(self._cut(maker, smaller if order.mode == "DECREMENT" else maker.open))
                self._cut(order, {"CANCEL_RESTING": 0, "DECREMENT": smaller}.get(order.mode, order.open))
                outcome = "RESTED" if order.open else "CANCELLED_SELF_TRADE"
            elif abs(maker.price - self._last_price) * 100 > self._last_price * self._corridor_percent > 0:
                self.in_call = True
            else:
                prices.append(maker.price)
                parts += self._trade(order, maker, maker.price, min(order.open, maker.shown))
                outcome = "RESTED" if order.open else "TRADED"
        if order.open and order.price == MARKET and not order.stop:
            order.for_auction = True
            order.open, outcome = (order.open, outcome) if self.in_call else (0, "CANCELLED_UNFILLED")
        order.age = next(self._ages)
        self._ack(kind, order, outcome)
        self.reports += parts
        self._after_trades(prices)

    def _trade(self, taker: Order, maker: Order, price: int, quantity: int) -> list[Report]:
        fill = sum(trade.sequence == self._sequence for trade in self.trades)
        buyer, seller = (taker, maker) if taker.side == BUY else (maker, taker)
        self.trades.append(Trade(self._sequence, fill, price, quantity, buyer, seller))
        for order in taker, maker:
            order.open -= quantity
            order.filled += quantity
            order.shown -= quantity
            if order.open and order.shown <= 0:
                order.shown, order.age = min(order.open, order.peak - -order.shown % order.peak), next(self._ages)
        return [Report("FILL", self._sequence, order.id, (price, quantity, order.open)) for order in (taker, maker)]

    def _cut(self, order: Order, quantity: int) -> Report:
        order.open -= quantity
        order.shown = min(order.shown, order.open)
        outcome = "RESTED" if order.open else "CANCELLED"
        return Report("CUT", self._sequence, order.id, (outcome, order.open, order.filled))

    def _after_trades(self, prices: list[int]) -> None:
        self._last_price = prices[-1] if prices else self._last_price
        stops = [o for o in self.open_orders() if o.stop and o not in self._triggered]
        stops.sort(key=lambda o: (o.side * o.stop, o.age))
        sides = [[o for o in stops if o.side == s and any(self._reaches(o, p) for p in prices)] for s in (BUY, SELL)]
        while any(sides):
            self._triggered.append(min(filter(None, sides), key=lambda side: side[0].age).pop(0))

    def _run_stops(self) -> None:
        while self._triggered:
            order = self._triggered.pop(0)
            order.stop = 0
            self._next()
            self._enter("TRIGGER", order)

    def _auction_price(self) -> int:
        def willing(side: int, price: int) -> int:
            return sum(order.open for order in self._queue(side) if order.accepts(price))

        prices = {order.price for side in (BUY, SELL) for order in self._queue(side)} | {self._last_price}
        volume = {price: min(willing(BUY, price), willing(SELL, price)) for price in prices - {0}}
        surplus = {price: willing(BUY, price) - willing(SELL, price) for price in volume if volume[price]}
        best = min(((-volume[price], abs(surplus[price])) for price in surplus), default=None)
        kept = sorted(price for price in surplus if (-volume[price], abs(surplus[price])) == best)
        kept = [p for p in kept if surplus[p] > 0][-1:] + [p for p in kept if not surplus[p]] + [
            p for p in kept if surplus[p] < 0
        ][:1]
        return min(kept, key=lambda price: abs(price - self._last_price), default=0)

    def _queue(self, side: int) -> list[Order]:
        resting = (order for order in self.open_orders() if order.side == side and not order.stop)
        return sorted(resting, key=lambda order: (order.price != MARKET, -side * order.price, order.age))

    def _is_too_risky(self, order: Order, added: int) -> bool:
        own = [other for other in self._orders if other.account == order.account]
        use = sum(other.filled + other.open if other.side == order.side else -other.filled for other in own)
        return added > 0 and use + added > self._risk_limit

    @staticmethod
    def _reaches(stop: Order, price: int) -> bool:
        return price > 0 and stop.side * (price - stop.stop) >= 0

    def _ack(self, kind: str, order: Order, outcome: str) -> None:
        self.reports.append(Report(kind, self._sequence, order.id, (outcome, order.open, order.filled)))

    def _next(self) -> int:
        self._sequence += 1
        return self._sequence
