"""All that the audit's clients sent and got, and what was done to the cluster, on one clock."""

import json
import time
from pathlib import Path
from typing import Any, NamedTuple

from .wire import MESSAGES, Key, Rows

CANCEL_REJECT, NO_ORDER = "cancel reject", "NONE"
LEVELS, LATEST_TRADES = 5, 30  # that the audit asks for
ORDERS_READER, FILLS_READER = "order-history", "fill-pages"


class Scope(NamedTuple):
    """The first entry: what the audit trades."""

    shards: int
    instruments: tuple[int, ...]
    first_account: int
    last_account: int

    @property
    def market_instrument(self) -> int:
        """One more, for the order types."""
        return self.instruments[-1] + 1

    def shard_of(self, instrument: int) -> int:
        return (instrument - 1) % self.shards


class Connected(NamedTuple):
    gateway: str
    site: str
    interface: str = "binary"
    hears_status: bool = False  # whether its feed has trading status
    is_sharer: bool = False


class Disconnected(NamedTuple):
    why: str


class LoggedOn(NamedTuple):
    """The connection holds its session, so orders may follow."""


class Logout(NamedTuple):
    text: str


class Execution(NamedTuple):
    """What an ExecutionReport or an OrderCancelReject says wherever it is sent. Only an action's first has a kind."""

    instrument: int
    sequence: int
    position: int
    epoch: int
    time_micros: int
    account: int
    first_id: str
    exec_type: str
    exec_id: str
    order_id: str
    leaves: int = 0
    filled: int = 0
    last_price: int = 0
    last_quantity: int = 0
    client_id: str = ""
    kind: int = -1
    outcome: int = -1
    fill_count: int = 0
    cancel_cause: int = 0

    @property
    def key(self) -> Key:
        """Of the action that it answers, if any."""
        return self.account, self.instrument, self.client_id


class FixReport(NamedTuple):
    execution: Execution
    report_number: int
    resent: bool
    copy_of: int  # the session, in a drop copy


class PastEvent(NamedTuple):
    """An order event of the firm's history as its ack, or one side of a trade as its fill. Neither has a number."""

    shard: int
    session: int
    report: tuple[Any, ...]


class PastEnd(NamedTuple):
    """The history now claims to have covered all that was acked before this connection's request."""


class PastCut(NamedTuple):
    """The history's reader must forget what it was told of later positions."""

    shard: int
    position: int


class FreshStart(NamedTuple):
    """The first action that a stream from now showed of a shard, and when the stream was asked for and granted."""

    stream: str
    session: int  # whose actions it shows, or 0 for all
    shard: int
    position: int
    asked: float
    granted: float


class Depth(NamedTuple):
    """A level is a price, a quantity and a number of orders."""

    instrument: int
    sequence: int
    position: int  # 0 in a stream
    bids: Rows
    asks: Rows


class Trades(NamedTuple):
    """Oldest first. A trade is a sequence number, an index, a time, a price, a quantity and the taker's side."""

    instrument: int
    after: int
    through: int
    in_stream: bool  # The bounds are then sequence numbers, and otherwise positions.
    trades: Rows


class Candles(NamedTuple):
    """A candle is its start, open, high, low, close, volume and number of trades. A ticker is the last day's."""

    instrument: int
    sequence: int
    since_micros: int
    minutes: int
    is_whole: bool  # Otherwise it has only the latest, or those that changed.
    candles: Rows


class Span(NamedTuple):
    """A stretch of time that ends with this entry.

    trading: the traders were sending new actions
    fault:   the subject was done to the cluster and undone
    paused:  the subject, a site or a node, was frozen
    outage:  more than one site was out, so the shards might wait
    halt:    no two sites could know every final entry, so the shards had to wait
    down:    the subject's engine was not running
    flood:   far more was offered than the venue can take
    closing: the subject, an instrument, may have been halted
    closed:  it certainly was
    away:    the subject, a session, had no connection
    silent:  it had one, and said nothing
    stall:   the audit itself did not run
    ending:  every ID was resubmitted, and every stream read to its end
    """

    kind: str
    subject: str
    start: float


class Trouble(NamedTuple):
    """Something that the runner saw go wrong, such as a node that exited."""

    text: str


class Flood(NamedTuple):
    """How many actions a flood offered, and how many of them were rejected for overload."""

    offered: int
    shed: int


class Trial(NamedTuple):
    """A cursor that was offered to a gateway. A right answer is "accepted" or "refused"."""

    cursor: str
    expected: str
    answer: str


class Contest(NamedTuple):
    """What became of a program that met another on its session."""

    story: str
    expected: str
    outcome: str


class Entry(NamedTuple):
    time: float
    client: str
    connection: int
    message: object

    def __str__(self) -> str:
        return f"{self.message}, of {self.client} on connection {self.connection} at {self.time:.3f} s"


_OWN = (
    Scope, Connected, Disconnected, LoggedOn, Logout, FixReport, PastEvent, PastEnd, PastCut, FreshStart, Depth, Trades,
    Candles, Span, Trouble, Flood, Trial, Contest,
)
_TYPES = {kind.__name__: kind for kind in (*MESSAGES, *_OWN)}


class Record:
    def __init__(self) -> None:
        self.entries: list[Entry] = []
        self._start = time.monotonic()

    def now(self) -> float:
        return time.monotonic() - self._start

    def add(self, message: object, client: str = "", connection: int = 0) -> None:
        self.entries.append(Entry(self.now(), client, connection, message))


def save(entries: list[Entry], path: Path) -> None:
    with path.open("w") as out:
        for entry in entries:
            print(json.dumps([*entry[:3], type(entry.message).__name__, entry.message]), file=out)


def load(path: Path) -> list[Entry]:
    def frozen(value: Any) -> Any:
        return tuple(map(frozen, value)) if isinstance(value, list) else value

    def message(name: str, fields: Any) -> object:
        return FixReport(Execution(*fields[0]), *fields[1:]) if name == "FixReport" else _TYPES[name](*fields)

    with path.open() as lines:
        rows = map(json.loads, lines)
        return [Entry(at, client, link, message(name, frozen(fields))) for at, client, link, name, fields in rows]
