"""What the client knows of one action, mass quote or mass cancel, from the program's call to its end."""

import asyncio
import random
import time
from collections.abc import Iterator, Sequence
from enum import Enum, auto

from .chains import ActionName, Use
from .errors import HalyardError
from .messages import Ack, Json

FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.01, 0.25


def pauses() -> Iterator[float]:
    """How long to wait before each attempt after the first."""
    pause_s = FIRST_PAUSE_S
    while True:
        yield pause_s * random.uniform(0.5, 1)
        pause_s = min(2 * pause_s, LONGEST_PAUSE_S)


class State(Enum):
    WAITING = auto()  # for its turn to be sent, or for the end of its doubt
    SENT = auto()
    ACKED = auto()  # with its own tag, and a barrier has yet to show whether another program had the same
    ENDED = auto()


class Doubt(Enum):
    """Where an attempt went that had no answer, and so may be sequenced."""

    NONE = auto()
    THIS_CONNECTION = auto()
    EARLIER_CONNECTION = auto()


class Call:
    def __init__(self, count: int, request: Json, shards: Sequence[int]) -> None:
        self.count, self.request = count, request
        # All of them, if its symbol is new to the client.
        self.shards = shards
        self.kind: str = request["type"]
        self.client_id: str = request["client_id"]
        self.state, self.doubt = State.WAITING, Doubt.NONE
        # Its latest attempt's, on this connection.
        self.number: str | None = None
        self.was_sent = self.is_sharers = self.had_generation = False
        self.reject_cause, self.retry_after_s = "unreachable", 0.0
        self.pauses = pauses()
        self.due_at = self.last_retry_at = self.unanswered_at = time.monotonic()
        self.deadline_ns: int | None = None
        # An action's.
        self.name: ActionName | None = None
        self.use: Use | None = None
        self.names_order_by: Use | None = None
        self.heard_up_to = 0
        self.ack: Ack | None = None
        # Its gateway has said that its latest attempt is the one that was sequenced.
        self.is_said_own = False
        # A mass cancel's: an order that it covers has been sent behind it.
        self.is_overtaken = False
        self.outcome: Ack | Json | HalyardError | None = None
        self.ended: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    @property
    def is_cancel(self) -> bool:
        return self.kind in ("cancel", "mass_cancel")

    @property
    def may_be_sequenced(self) -> bool:
        return self.state in (State.SENT, State.ACKED) or self.doubt is not Doubt.NONE

    def is_past_deadline(self) -> bool:
        return self.deadline_ns is not None and time.monotonic_ns() >= self.deadline_ns

    def would_cancel(self, later: "Call", session: int) -> bool:
        """Whether this mass cancel would take what the later call places."""
        scope, symbol = self.request["scope"], self.request["instrument"]
        if later.kind not in (("mass_quote",) if scope == "quotes" else ("mass_quote", "new")):
            return False
        if scope == "session" and str(self.request["session"]) != str(session):
            return False
        if scope in ("account", "quotes") and str(self.request["account"]) != str(later.request["account"]):
            return False
        entries = later.request.get("quotes", [later.request])
        return not symbol or any(entry["instrument"].upper() == symbol.upper() for entry in entries)
