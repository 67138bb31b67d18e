"""A client for the Halyard matching venue. See docs/python.md."""

from .client import Client
from .errors import Cut, HalyardError, HistoryChanged, Invalid, Refused, Rejected, Unanswered
from .ids import new_id
from .messages import (
    Ack,
    BookOrder,
    Depth,
    Event,
    Fill,
    Instrument,
    Level,
    OpenOrder,
    OrderStatus,
    Side,
    Snapshot,
    StatusChange,
    TimeInForce,
    Trade,
    TradingState,
    TradingStatus,
    Update,
)

__all__ = [
    "Ack",
    "BookOrder",
    "Client",
    "Cut",
    "Depth",
    "Event",
    "Fill",
    "HalyardError",
    "HistoryChanged",
    "Instrument",
    "Invalid",
    "Level",
    "OpenOrder",
    "OrderStatus",
    "Refused",
    "Rejected",
    "Side",
    "Snapshot",
    "StatusChange",
    "TimeInForce",
    "Trade",
    "TradingState",
    "TradingStatus",
    "Unanswered",
    "Update",
    "new_id",
]
