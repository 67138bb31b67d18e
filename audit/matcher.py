"""The matching rules of docs/matching.md for one instrument, written to be read and not to be fast."""

from dataclasses import dataclass, field
from typing import NamedTuple

from .wire import Change, Key, Kind, Outcome, Side, Status, Submit, Tif, key_of


@dataclass(eq=False)
class Order:
    key: Key
    order_id: int
    side: int
    tif: int
    price: int
    open: int
    filled: int = 0
    status: int = Status.CANCELLED


class Trade(NamedTuple):
    maker: Order
    price: int
    quantity: int
    maker_open: int
    taker_open: int


@dataclass
class Effect:
    """All that one action did. The quantities are those of its order just afterwards."""

    outcome: int = Outcome.REFUSED_NO_OPEN_ORDER
    order: Order | None = None
    open: int = 0
    filled: int = 0
    trades: list[Trade] = field(default_factory=list)
    events: list[tuple[int, int, int, int, int]] = field(default_factory=list)

    def publish(self, change: int, order: Order, quantity: int) -> None:
        price = order.price if change in (Change.ADD, Change.TRADE) else 0
        self.events.append((order.order_id, price, quantity, change, order.side))


def is_well_formed(action: Submit) -> bool:
    priced = 1 <= action.price <= 10**15
    market = action.kind == Kind.NEW and action.price == 0 and action.tif != Tif.POST
    return (
        1 <= len(action.client_id) <= 36
        and (action.kind == Kind.NEW or 1 <= len(action.ref_id) <= 36)
        and (action.kind == Kind.CANCEL or 1 <= action.quantity <= 10**12)
        and (action.kind in (Kind.CANCEL, Kind.REDUCE) or priced or market)
    )


class Book:
    def __init__(self) -> None:
        self.sequence = 0
        self.band = range(1, 10**15 + 1)  # the prices of docs/controls.md
        self.resting: list[Order] = []  # oldest first
        self.orders: dict[Key, Order] = {}
        self._used: set[Key] = set()
        self._reserved: set[Key] = set()

    def status(self, key: Key) -> int:
        if key in self.orders:
            return self.orders[key].status
        return Status.RESERVED if key in self._reserved and key not in self._used else Status.UNKNOWN

    def apply(self, action: Submit, halted: bool = False) -> Effect:
        """Takes a well-formed action whose ID is new."""
        self.sequence += 1
        self._used.add(key_of(action))
        effect = Effect()
        effect.outcome = (self._new if action.kind == Kind.NEW else self._amend)(action, halted, effect)
        if effect.order:
            effect.open, effect.filled = effect.order.open, effect.order.filled
        return effect

    def _new(self, action: Submit, halted: bool, effect: Effect) -> int:
        order = Order(key_of(action), self.sequence, action.side, action.tif, action.price, 0)
        effect.order = self.orders[order.key] = order
        if order.key in self._reserved:
            return Outcome.CANCELLED_ON_ARRIVAL
        if halted:
            order.status = Status.REFUSED
            return Outcome.REFUSED_HALTED
        if refusal := self._refusal_at(order, order.price):
            order.status = Status.REFUSED
            return refusal
        if order.tif == Tif.FOK and self._available(order) < action.quantity:
            return Outcome.CANCELLED_UNFILLED
        return self._enter(order, action.quantity, effect)

    def _amend(self, action: Submit, halted: bool, effect: Effect) -> int:
        named = (action.account, action.instrument, action.ref_id)
        if action.kind == Kind.CANCEL and named not in self._used:
            self._reserved.add(named)
            return Outcome.RESERVED
        if self.status(named) != Status.OPEN:
            return Outcome.REFUSED_NO_OPEN_ORDER
        order = effect.order = self.orders[named]
        if halted:
            return Outcome.REFUSED_HALTED
        if action.kind == Kind.REPLACE and action.price not in self.band:
            return Outcome.REFUSED_PRICE_BAND
        left = 0
        if action.kind == Kind.REDUCE:
            left = order.open - action.quantity
        elif action.kind == Kind.REPLACE:
            left = action.quantity - order.filled
        if left <= 0:
            self._remove(order, effect)
            return Outcome.CANCELLED
        if action.kind == Kind.REDUCE or (action.price == order.price and left <= order.open):
            order.open = left
            effect.publish(Change.RESIZE, order, left)
            return Outcome.RESTED
        if refusal := self._refusal_at(order, action.price):
            return refusal
        self._remove(order, effect)
        order.price = action.price
        return self._enter(order, left, effect)

    def _refusal_at(self, order: Order, price: int) -> int | None:
        if price != 0 and price not in self.band:
            return Outcome.REFUSED_PRICE_BAND
        makers = self._reachable(order.side, price)
        if makers and order.tif == Tif.POST:
            return Outcome.REFUSED_WOULD_CROSS
        return Outcome.REFUSED_PRICE_BAND if makers and makers[0].price not in self.band else None

    def _remove(self, order: Order, effect: Effect) -> None:
        effect.publish(Change.REMOVE, order, 0)
        self.resting.remove(order)
        order.open, order.status = 0, Status.CANCELLED

    def _reachable(self, side: int, limit: int) -> list[Order]:
        """The orders that one at this limit would meet, best first. The sort is stable, which gives time priority."""
        sign = 1 if side == Side.BUY else -1
        limit = limit or self.band[-1 if side == Side.BUY else 0]
        crossing = [o for o in self.resting if o.side != side and sign * o.price <= sign * limit]
        return sorted(crossing, key=lambda o: sign * o.price)

    def _available(self, order: Order) -> int:
        total = 0
        for maker in self._reachable(order.side, order.price):
            if maker.key[0] == order.key[0]:
                break
            total += maker.open
        return total

    def _enter(self, order: Order, left: int, effect: Effect) -> int:
        for maker in self._reachable(order.side, order.price):
            if maker.key[0] == order.key[0]:
                return Outcome.CANCELLED_SELF_TRADE
            quantity = min(left, maker.open)
            left -= quantity
            order.filled += quantity
            maker.open -= quantity
            maker.filled += quantity
            effect.trades.append(Trade(maker, maker.price, quantity, maker.open, left))
            effect.publish(Change.TRADE, maker, quantity)
            if maker.open == 0:
                self.resting.remove(maker)
                maker.status = Status.FILLED
            if left == 0:
                order.status = Status.FILLED
                return Outcome.TRADED
        if order.price == 0 or order.tif == Tif.IOC:
            return Outcome.CANCELLED_UNFILLED
        order.open, order.status = left, Status.OPEN
        self.resting.append(order)
        effect.publish(Change.ADD, order, left)
        return Outcome.RESTED
