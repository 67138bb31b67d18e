"""Turns a stream's events into rows, and folds those into orders."""

import functools
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from decimal import MAX_PREC, Context, Decimal
from typing import Any
from zoneinfo import ZoneInfo

Json = dict[str, Any]
Row = Sequence[Any]

_EPOCH = datetime.fromtimestamp(0, UTC)
_EXACT = Context(prec=MAX_PREC)
_STATUSES = {"rested": "open", "parked": "parked", "traded": "filled"}
_SIDES = (("buyer", "buy"), ("seller", "sell"))


class Order:
    """What rows say of an order. None means that they leave it as it was, but for a price beside a quantity."""

    __slots__ = ("placing", "status", "open_quantity", "filled_quantity", "price", "quantity", "stop_price")

    def __init__(self) -> None:
        self.placing: Row | None = None
        self.status: str | None = None
        self.open_quantity = self.price = self.quantity = self.stop_price = None
        self.filled_quantity = Decimal(0)

    def state(self) -> Row:
        return self.status, self.open_quantity, self.filled_quantity, self.price, self.quantity, self.stop_price


class Orders(dict[tuple[str, Any], Order]):
    """By instrument and order ID."""

    def __missing__(self, key: tuple[str, Any]) -> Order:
        order = self[key] = Order()
        return order

    def apply_event(self, row: Row) -> None:
        (_, _, sequence, time, day, instrument, firm_id, account, session, order_id, client_id, side,
         kind, outcome, open_quantity, price, quantity, stop_price, time_in_force, _, _) = row
        if outcome == "reserved" or (outcome.startswith("refused") and kind != "trigger"):
            return
        order = self[instrument, order_id]
        order.status, order.open_quantity = _STATUSES.get(outcome, "cancelled"), open_quantity
        if kind == "new" or kind == "replace":
            order.price, order.quantity = price, quantity
            order.stop_price = stop_price or order.stop_price
            # A quote that keeps its order is a `new` too, but has that order's ID.
            if order_id == sequence:
                order.placing = (time, day, firm_id, account, session, client_id, side, time_in_force)

    def apply_fill(self, row: Row) -> None:
        order = self[row[5], row[9]]
        order.filled_quantity = _EXACT.add(order.filled_quantity, Decimal(row[15]))

    def placed(self) -> list[Row]:
        return [(*key, *order.placing, *order.state()) for key, order in self.items() if order.placing]

    def changed(self) -> list[Row]:
        return [(*key, *order.state()) for key, order in self.items() if not order.placing]


@functools.lru_cache(maxsize=64)
def _time_and_day(micros: str, zone: ZoneInfo) -> tuple[str, str]:
    time = _EPOCH + timedelta(microseconds=int(micros))
    return time.isoformat(), time.astimezone(zone).date().isoformat()


class Starts(list[Row]):
    """A cut may send a stream back to before --from. Each row has a shard, and its start's era and position."""

    def follow(self, event: Json) -> bool:
        return any(
            event["shard"] == shard and event["era"] <= era and int(event["position"]) <= position
            for shard, era, position in self
        )


class Rows:
    """What one transaction stores."""

    def __init__(self, zone: ZoneInfo, has_orders: bool) -> None:
        self.order_events: list[Row] = []
        self.fills: list[Row] = []
        self.orders = Orders()
        self.is_caught_up = False
        self._zone = zone
        self._has_orders = has_orders

    def __len__(self) -> int:
        return len(self.order_events) + len(self.fills)

    def add(self, event: Json) -> None:
        if event["type"] == "order":
            get = event.get
            self.add_order_event(self._head(event, event, event["side"]) + (
                event["kind"], event["outcome"], event["open_quantity"], get("price"), get("quantity"),
                get("stop_price"), get("time_in_force"), get("ref_id"), event["cancel_cause"]))
            return
        for name, side in _SIDES:
            if name in event:
                self.add_fill(event, event[name], side)

    def add_order_event(self, row: Row) -> None:
        self.order_events.append(row)
        self.orders.apply_event(row)

    def add_fill(self, event: Json, party: Json, side: str) -> None:
        head = self._head(event, party, side)
        is_bust = event["type"] == "bust"
        quantity = "-" + event["quantity"] if is_bust else event["quantity"]
        is_taker = None if is_bust else side == event["taker_side"]
        row = head + (event["type"], event["trade_id"], event["price"], quantity, is_taker, party["firm"])
        self.fills.append(row)
        if not self._has_orders:
            return
        self.orders.apply_fill(row)
        # A taker, and an auction's buyer, has had an event of its own with what it ends at.
        if not is_bust and side != (event["taker_side"] or "buy"):
            left = party["open_quantity"]
            outcome = "rested" if Decimal(left) else "traded"
            self.add_order_event(head + ("fill", outcome, left, event["price"], quantity, None, None, None, "none"))

    def _head(self, event: Json, owner: Json, side: str | None) -> tuple[Any, ...]:
        time, day = _time_and_day(event["time_micros"], self._zone)
        return (event["shard"], event["position"], event["sequence"], time, day, event["instrument"],
                owner["firm_id"], owner["account"], owner["session"], owner["order_id"], owner["client_id"], side)
