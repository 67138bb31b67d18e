"""A record, sorted for the checks, and the promises that they hold it to."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from enum import Enum
from itertools import accumulate
from typing import TypeVar

from .matcher import is_well_formed
from .record import Connected, Entry, FixReport, Scope, Span
from .wire import FIRST_TAG, Ack, FeedUpdate, Invalid, Key, Logon, Origin, Reject, Submit, Unknown, key_of

Message = TypeVar("Message")


class Promise(Enum):
    DURABLE = "Every accepted action and fill survives"
    SEQUENCE = "Each instrument has one gap-free sequence"
    ORDERED = "A session's actions are sequenced in the order sent"
    HELD = "The latest program that acts holds a session, and sharers displace nobody"
    BARRED = "A barrier ends the doubts of earlier connections"
    OWNED = "An ack says whose attempt was sequenced"
    STREAMS = "Reports and feeds show it in order, across resumes"
    ONCE = "A resubmitted ID gets its first outcome"
    FENCED = "Nothing from a fenced epoch is reported"
    ANSWERED = "Each submission is answered within 2 s"
    TIMELY = "No order enters the market later than that"
    AVAILABLE = "No shard stops for over 2 s with one site out"
    CANCELS = "Cancels are served first"
    FAIR = "Under overload, the quiet trade on"
    CURSORS = "Just the lost and future cursors are refused"
    REFUSED = "A rejected or invalid attempt is never sequenced"
    MATCHED = "Outcomes, fills and books follow the rules"
    SWEPT = "A mass cancel takes just the orders that it covers, once"
    HALTED = "A halt holds from its command to the next"
    STATUS = "The feed tells each halt in its place"
    GUARDED = "Cancel-on-disconnect takes the orders of just those who left"
    FIX = "FIX sessions and drop copies are told the same, with no gap"
    RECOVERED = "A restarted node catches up before it votes or answers"
    FRESH = "A query or a snapshot reflects all that was acked before it"
    STARTED = "A stream from now starts between its request and its answer"
    HISTORY = "A firm's history and pages of fills have every event once"
    MARKET = "Depth, trades, candles and tickers agree with the books"
    SOUND = "Nodes stay up and recover, and the run ends"


Violations = Iterator[tuple[Promise, str]]


@dataclass
class Connection:
    gateway: str
    site: str
    interface: str
    hears_status: bool
    is_sharer: bool
    session: int = 0
    entries: list[Entry] = field(default_factory=list)


@dataclass
class Attempt:
    sent: Entry
    action: Submit
    answer: Entry | None = None  # the first
    refused: bool = False  # told, at any time, that it will never be sequenced


@dataclass
class Sequenced:
    """An action as its first ack told it."""

    ack: Ack
    seen: Entry
    public_at: float  # when any client first heard of its sequence number
    sessions: set[int] = field(default_factory=set)  # those that got it as a report
    tagged: Attempt | None = None  # the attempt that its tag names


def as_told(ack: Ack) -> Ack:
    """The part of an ack that never changes."""
    return ack._replace(report_number=0, repeat=False)


class Evidence:
    def __init__(self, entries: list[Entry]) -> None:
        self.entries = entries
        self._by_type: dict[type, list[Entry]] = defaultdict(list)
        for entry in entries:
            self._by_type[type(entry.message)].append(entry)
        self.scope = next(self.each(Scope))[1]
        self.connections: dict[int, Connection] = {}
        self.attempts: dict[Key, list[Attempt]] = defaultdict(list)
        self.sequenced: dict[Key, Sequenced] = {}
        self._spans = list(self.each(Span))
        self._requests: dict[int, Attempt] = {}
        self._published: dict[tuple[int, int], float] = {}
        for entry in entries:
            if entry.connection:
                self._sort(entry)
        self._by_connection: dict[int, list[Attempt]] = defaultdict(list)
        for attempt in self._requests.values():
            self._by_connection[attempt.sent.connection].append(attempt)
        self.shards: dict[int, list[Sequenced]] = {shard: [] for shard in range(self.scope.shards)}
        for action in sorted(self.sequenced.values(), key=lambda action: action.ack.position):
            self.shards[self.scope.shard_of(action.ack.instrument)].append(action)
        # When the earliest of each action and those behind it was acked, which never falls.
        self._acked_from = {
            shard: list(accumulate((action.seen.time for action in reversed(actions)), min))[::-1]
            for shard, actions in self.shards.items()
        }

    def acked_before(self, shard: int, time: float) -> int:
        """The highest position for which any client had an ack by then."""
        count = bisect_left(self._acked_from[shard], time)
        return self.shards[shard][count - 1].ack.position if count else 0

    def asked_at(self, entry: Entry) -> float:
        """When the request went out that an HTTP connection answers."""
        return self.connections[entry.connection].entries[0].time

    def each(self, kind: type[Message]) -> Iterator[tuple[Entry, Message]]:
        return ((entry, entry.message) for entry in self._by_type[kind] if isinstance(entry.message, kind))

    def spans(self, kind: str) -> list[tuple[str, float, float]]:
        return [(span.subject, span.start, entry.time) for entry, span in self._spans if span.kind == kind]

    def every_attempt(self) -> list[Attempt]:
        return list(self._requests.values())

    def attempts_beside(self, attempt: Attempt) -> list[Attempt]:
        """All those of its connection, and itself among them."""
        return self._by_connection[attempt.sent.connection]

    def interface_of(self, attempt: Attempt) -> str:
        return self.connections[attempt.sent.connection].interface

    def is_valid(self, action: Submit) -> bool:
        return is_well_formed(action) and self.scope.first_account <= action.account <= self.scope.last_account

    def action(self, key: Key) -> Submit | None:
        """What the ID stands for. The audit changes an ID's fields only once it has been acked."""
        return next((a.action for a in self.attempts.get(key, ()) if self.is_valid(a.action)), None)

    def session_of(self, key: Key) -> int:
        """The session that got an action's ack as a report, or 0 if none did."""
        return min(self.sequenced[key].sessions, default=0) if key in self.sequenced else 0

    def causes(self, action: Sequenced) -> list[Attempt]:
        """The attempts that could have been the one that was sequenced."""
        return [
            attempt
            for attempt in ([action.tagged] if action.tagged else self.attempts.get(key_of(action.ack), []))
            if attempt.sent.time < action.public_at
            and not attempt.refused
            and self.is_valid(attempt.action)
            and (not action.sessions or self.connections[attempt.sent.connection].session in action.sessions)
        ]

    def during(self, time: float) -> str:
        return next((f"during {name}" for name, start, end in self.spans("fault") if start <= time <= end), "no fault")

    def _sort(self, entry: Entry) -> None:
        message = entry.message
        if isinstance(message, Connected):
            self.connections[entry.connection] = Connection(*message)
        connection = self.connections[entry.connection]
        connection.entries.append(entry)
        if isinstance(message, Logon):
            connection.session = message.session
        elif isinstance(message, Submit):
            self._requests[message.request] = Attempt(entry, message)
            self.attempts[key_of(message)].append(self._requests[message.request])
        elif isinstance(message, (Reject, Invalid, Unknown)) and message.request in self._requests:
            attempt = self._requests[message.request]
            attempt.answer = attempt.answer or entry
            attempt.refused |= not isinstance(message, Unknown)
        elif isinstance(message, FeedUpdate):
            self._published.setdefault((message.instrument, message.sequence), entry.time)
        elif isinstance(message, Ack):
            public_at = self._published.get((message.instrument, message.sequence), entry.time)
            action = self.sequenced.setdefault(key_of(message), Sequenced(as_told(message), entry, public_at))
            if not message.repeat:
                action.sessions.add(connection.session)
            self._answer(key_of(message), entry)
        elif isinstance(message, Origin):
            named = self._requests.get(message.attempt_tag - FIRST_TAG)
            if named and key_of(named.action) == message.key:
                self.sequenced[message.key].tagged = named
        elif isinstance(message, FixReport):
            self._published.setdefault((message.execution.instrument, message.execution.sequence), entry.time)
            self._answer(message.execution.key, entry)

    def _answer(self, key: Key, entry: Entry) -> None:
        for attempt in self.attempts.get(key, ()):
            # FIX answers a used ID with its first reports, even if the other fields are now invalid.
            fits = self.is_valid(attempt.action) or isinstance(entry.message, FixReport)
            if attempt.sent.connection == entry.connection and fits:
                attempt.answer = attempt.answer or entry
