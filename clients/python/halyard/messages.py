"""The venue's answers, with the fields of /openapi.json. Prices and quantities are exact decimals."""

import functools
import types
import typing
from collections.abc import Callable, Hashable
from dataclasses import dataclass, is_dataclass
from decimal import Decimal
from typing import Any, Literal, TypeVar

Json = dict[str, Any]
Side = Literal["buy", "sell"]
TimeInForce = Literal["gtc", "ioc", "fok", "post", "day", "day_post", "gtd", "auction"]
SelfTrade = Literal["cancel_incoming", "cancel_resting", "cancel_both", "decrement"]
TradingState = Literal["open", "cancel_only", "halted"]
Phase = Literal["continuous", "opening", "reopening", "closing", "volatility", "held"]

_T = TypeVar("_T")


@dataclass(frozen=True)
class Instrument:
    instrument: str
    shard: int
    tick: Decimal
    lot: Decimal


@dataclass(frozen=True)
class TradingStatus:
    """What an instrument takes. None means no limit."""

    instrument: str
    state: TradingState
    max_quantity: Decimal | None
    min_price: Decimal | None
    max_price: Decimal | None
    phase: Phase = "continuous"


@dataclass(frozen=True)
class StatusChange:
    """By its kind, it has a tick and a lot, a state and a phase, or all three limits."""

    instrument: str
    kind: Literal["listed", "state", "limits"]
    position: int
    epoch: int
    time_micros: int
    tick: Decimal | None
    lot: Decimal | None
    state: TradingState | None
    max_quantity: Decimal | None
    min_price: Decimal | None
    max_price: Decimal | None
    phase: Phase | None = None


@dataclass(frozen=True)
class Fill:
    """One order's side of a trade. client_id is that of the order's new."""

    instrument: str
    account: int
    client_id: str
    order_id: int
    epoch: int
    sequence: int
    fill_index: int
    time_micros: int
    side: Side
    price: Decimal
    quantity: Decimal
    open_quantity: Decimal
    maker: bool
    shard: int = 0
    position: int = 0
    trade_id: str = ""


@dataclass(frozen=True)
class Ack:
    """An action's final outcome. A cancel that the venue made has a cancel_cause and no client_id."""

    instrument: str
    account: int
    client_id: str | None
    ref_id: str | None
    kind: str
    outcome: str
    cancel_cause: str
    order_id: int
    epoch: int
    sequence: int
    time_micros: int
    open_quantity: Decimal
    filled_quantity: Decimal
    repeat: bool
    fills: tuple[Fill, ...]
    attempt_tag: int | None = None
    shard: int = 0
    position: int = 0
    stop_price: Decimal | None = None
    peak: Decimal | None = None
    expires_micros: int | None = None
    self_trade: SelfTrade | None = None
    auction_only: bool | None = None
    quote: bool | None = None
    origin: str | None = None


@dataclass(frozen=True)
class Restated:
    """A trade has triggered a stop, whose fills follow, or self-trade prevention has taken a part of an order."""

    reason: Literal["trigger", "self_trade", "requote"]
    instrument: str
    account: int
    client_id: str
    order_id: int
    epoch: int
    sequence: int
    time_micros: int
    outcome: str
    open_quantity: Decimal
    filled_quantity: Decimal
    shard: int
    position: int


@dataclass(frozen=True)
class Bust:
    """An operator has undone the fill with this trade_sequence and fill_index. What its order has open stays."""

    instrument: str
    account: int
    client_id: str
    order_id: int
    epoch: int
    sequence: int
    time_micros: int
    trade_sequence: int
    fill_index: int
    side: Side
    price: Decimal
    quantity: Decimal
    maker: bool
    shard: int
    position: int
    trade_id: str


@dataclass(frozen=True)
class QuotedSide:
    outcome: str
    order_id: int
    open_quantity: Decimal
    filled_quantity: Decimal


@dataclass(frozen=True)
class QuoteAnswer:
    """One entry of a mass quote. Only one that is quoted is final, and has sides and a position."""

    type: Literal["quoted", "reject", "invalid", "unknown"]
    instrument: str
    epoch: int | None
    sequence: int | None
    repeat: bool | None
    bid: QuotedSide | None
    offer: QuotedSide | None
    cause: str | None
    retry_after_ms: int | None
    reason: str | None
    shard: int | None = None
    position: int | None = None


@dataclass(frozen=True)
class Restriction:
    """None means no limit."""

    max_long: Decimal | None
    max_short: Decimal | None
    blocked: bool


@dataclass(frozen=True)
class Protection:
    window_ms: int
    max_volume: Decimal | None
    max_net: Decimal | None
    freeze_ms: int


@dataclass(frozen=True)
class AccountRisk:
    position: int
    long_use: Decimal
    short_use: Decimal
    by_firm: Restriction
    by_operator: Restriction
    protection: Protection | None
    frozen: bool


@dataclass(frozen=True)
class OrderStatus:
    status: str
    position: int
    order_id: int
    side: Side | None
    price: Decimal | None
    open_quantity: Decimal
    filled_quantity: Decimal
    stop_price: Decimal | None = None
    peak: Decimal | None = None
    expires_micros: int | None = None
    self_trade: SelfTrade | None = None
    auction_only: bool | None = None
    quote: bool | None = None


@dataclass(frozen=True)
class OpenOrder:
    instrument: str
    account: int
    session: int
    client_id: str
    order_id: int
    side: Side
    price: Decimal | None
    open_quantity: Decimal
    filled_quantity: Decimal
    stop_price: Decimal | None = None
    peak: Decimal | None = None
    expires_micros: int | None = None
    self_trade: SelfTrade | None = None
    auction_only: bool | None = None
    quote: bool | None = None


@dataclass(frozen=True)
class Level:
    price: Decimal
    quantity: Decimal
    orders: int


@dataclass(frozen=True)
class Depth:
    position: int
    sequence: int
    bids: tuple[Level, ...]
    asks: tuple[Level, ...]


@dataclass(frozen=True)
class Trade:
    sequence: int
    fill_index: int
    time_micros: int
    price: Decimal
    quantity: Decimal
    taker_side: Side


@dataclass(frozen=True)
class BookOrder:
    instrument: str
    order_id: int
    priority: int
    side: Side
    price: Decimal
    quantity: Decimal


@dataclass(frozen=True)
class Snapshot:
    """The subscribed books of one shard. An instrument that statuses lacks is open, without limits."""

    shard: int
    position: int
    orders: tuple[BookOrder, ...]
    statuses: tuple[TradingStatus, ...] = ()


@dataclass(frozen=True)
class Event:
    kind: Literal["add", "remove", "resize", "trade"]
    order_id: int
    side: Side
    price: Decimal | None
    quantity: Decimal | None
    trade_id: str | None = None


@dataclass(frozen=True)
class Update:
    """All that one action changed in the public book."""

    instrument: str
    epoch: int
    sequence: int
    time_micros: int
    events: tuple[Event, ...]


@dataclass(frozen=True)
class Notice:
    """News that changes no book. Its kind says which fields it has."""

    instrument: str
    kind: Literal["indicative", "opening_price", "reopening_price", "closing_price", "bust", "delisted"]
    epoch: int
    sequence: int
    time_micros: int
    price: Decimal | None
    quantity: Decimal | None
    demand: Decimal | None
    supply: Decimal | None
    bid: Decimal | None
    ask: Decimal | None
    trade_sequence: int | None
    fill_index: int | None


def decode(kind: type[_T], message: Json) -> _T:
    """Builds one of the classes above, and ignores the fields that it doesn't have."""
    fields = _fields_of(typing.cast(Hashable, kind))
    return kind(*[None if (value := message.get(name)) is None else convert(value) for name, convert in fields])


def era_of(epoch: int) -> int:
    return epoch // 1_000_000


@functools.cache
def _fields_of(kind: Any) -> list[tuple[str, Callable[[Any], Any]]]:
    return [(name, _converter(hint)) for name, hint in kind.__annotations__.items()]


def _converter(hint: Any) -> Callable[[Any], Any]:
    origin = typing.get_origin(hint)
    if origin is Literal:
        return str
    if origin is tuple:
        item_kind = typing.get_args(hint)[0]
        return lambda items: tuple(decode(item_kind, item) for item in items)
    if origin in (typing.Union, types.UnionType):
        return _converter(typing.get_args(hint)[0])
    if isinstance(hint, type) and is_dataclass(hint):
        return functools.partial(decode, hint)
    return typing.cast(Callable[[Any], Any], hint)
