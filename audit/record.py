"""All that the audit's clients sent and got, and what was done to the cluster, on one clock."""

import json
import time
from pathlib import Path
from typing import Any, NamedTuple

from .wire import MESSAGES


class Scope(NamedTuple):
    """The first entry: what the audit trades."""

    shards: int
    instruments: tuple[int, ...]
    first_account: int
    last_account: int

    def shard_of(self, instrument: int) -> int:
        return (instrument - 1) % self.shards


class Connected(NamedTuple):
    gateway: str
    site: str


class Disconnected(NamedTuple):
    why: str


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


class Entry(NamedTuple):
    time: float
    client: str
    connection: int
    message: object

    def __str__(self) -> str:
        return f"{self.message}, of {self.client} on connection {self.connection} at {self.time:.3f} s"


_TYPES = {kind.__name__: kind for kind in (*MESSAGES, Scope, Connected, Disconnected, Span, Trouble, Flood, Trial)}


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

    with path.open() as lines:
        rows = map(json.loads, lines)
        return [Entry(at, client, link, _TYPES[name](*frozen(fields))) for at, client, link, name, fields in rows]
