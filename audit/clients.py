"""Clients that keep a connection to some gateway, resume their streams and record every message."""

import asyncio
import itertools
import random
import struct
from collections.abc import Callable, Coroutine, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from . import wire
from .record import Connected, Disconnected, Record, Scope, Trouble
from .wire import Key, Submit, key_of

Spawn = Callable[[Coroutine[Any, Any, None]], "asyncio.Task[None]"]


class Gateway(NamedTuple):
    name: str
    site: str
    host: str
    port: int
    http_port: int


@dataclass
class Venue:
    """What all clients share."""

    scope: Scope
    key: str
    gateways: Sequence[Gateway]
    record: Record
    chance: random.Random
    numbers: "itertools.count[int]" = field(default_factory=lambda: itertools.count(1))
    latest: dict[int, int] = field(default_factory=dict)  # the highest acked position of each shard


class Client:
    """One that roams behaves as the page advises. The others stay in their site, to hear what it says when cut off."""

    def __init__(self, venue: Venue, name: str, session: int, site: str, roams: bool) -> None:
        self.venue, self.name, self.session, self.site, self.roams = venue, name, session, site, roams
        self.positions = dict.fromkeys(range(venue.scope.shards), 0)  # the cursor of the stream that it follows
        self.eras = dict.fromkeys(self.positions, 0)
        self.seen = dict.fromkeys(self.positions, 0)
        self.gateway = venue.gateways[0]  # of its latest connection
        self._next_site = site
        self._connection = 0
        self._writer: asyncio.StreamWriter | None = None

    @property
    def connected(self) -> bool:
        return self._writer is not None and not self._writer.is_closing()

    def behind(self) -> int:
        return sum(max(0, position - self.positions[shard]) for shard, position in self.venue.latest.items())

    def send(self, request: wire.Request) -> int:
        request = request._replace(request=next(self.venue.numbers))
        self._write(request)
        return request.request

    def move(self, site: str) -> None:
        self._next_site = site
        if self._writer:
            self._writer.transport.abort()

    def report_cursors(self) -> wire.Rows:
        return ()

    def on_connected(self) -> None:
        """Called once the logon has been sent."""

    def on_message(self, message: object) -> None:
        """Called with each message from the gateway."""

    async def run(self) -> None:
        while True:
            gateway = self.venue.chance.choice([g for g in self.venue.gateways if g.site == self._next_site])
            self._next_site = self.venue.chance.choice(wire.SITES) if self.roams else self.site
            try:
                async with asyncio.timeout(1):
                    reader, writer = await asyncio.open_connection(gateway.host, gateway.port)
            except OSError:
                await asyncio.sleep(0.05)
                continue
            await self._converse(gateway, reader, writer)

    def _saw(self, shard: int, era: int, position: int, repeat: bool = False) -> None:
        if not repeat:
            self.eras[shard] = max(self.eras[shard], era)
        if era <= self.eras[shard]:
            self.seen[shard] = max(self.seen[shard], position)

    def _note(self, message: object) -> None:
        self.venue.record.add(message, self.name, self._connection)

    def _write(self, message: wire.Logon | wire.Request, *more_fields: str) -> None:
        if self._writer and self.connected:
            self._note(message)
            self._writer.write(wire.encode(message, *more_fields))

    async def _converse(self, gateway: Gateway, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.gateway, self._writer, self._connection = gateway, writer, next(self.venue.numbers)
        self._note(Connected(gateway.name, gateway.site))
        self._write(wire.Logon(self.session, self.report_cursors()), self.venue.key)
        self.on_connected()
        pinger = asyncio.create_task(self._ping(writer))
        why = "closed"
        try:
            await self._read(reader)
        except OSError as error:
            why = type(error).__name__
        except (struct.error, UnicodeError) as error:
            self._note(Trouble(f"{gateway.name} sent a malformed frame: {error}"))
        finally:
            pinger.cancel()
            writer.transport.abort()
            self._note(Disconnected(why))

    async def _ping(self, writer: asyncio.StreamWriter) -> None:
        while not writer.is_closing():
            writer.write(wire.PING)
            await asyncio.sleep(0.2)

    async def _read(self, reader: asyncio.StreamReader) -> None:
        unread = bytearray()
        while self.connected:
            async with asyncio.timeout(0.3 if self.roams else 4):
                chunk = await reader.read(1 << 16)
            if not chunk:
                return
            unread += chunk
            while len(unread) >= 4 and len(unread) >= (end := 4 + int.from_bytes(unread[:4], "little")):
                message = wire.decode(bytes(unread[4:end]))
                del unread[:end]
                if message is not None:
                    self._note(message)
                    self.on_message(message)


@dataclass
class Pending:
    action: Submit
    gives_up: bool  # after a reject, so that a rejected attempt that is sequenced anyway will show
    due: float = 0
    request: int = 0


class Trader(Client):
    """Sends each action until it has an answer, and follows its session's reports from their start."""

    def __init__(self, venue: Venue, name: str, session: int, site: str, roams: bool) -> None:
        super().__init__(venue, name, session, site, roams)
        self.pending: dict[Key, Pending] = {}
        self.acked: list[Key] = []
        self._report_numbers = dict.fromkeys(self.positions, 0)
        self._requests: dict[int, Key] = {}

    def submit(self, action: Submit, gives_up: bool = False) -> None:
        self.pending[key_of(action)] = pending = Pending(action, gives_up)
        self._attempt(pending)

    def retry_due(self) -> None:
        now = self.venue.record.now()
        for pending in self.pending.values():
            if pending.due <= now:
                self._attempt(pending)

    def _attempt(self, pending: Pending) -> None:
        if self.connected:
            pending.request = self.send(pending.action)
            pending.due = self.venue.record.now() + 4
            pending.action = pending.action._replace(resubmission=True)
            self._requests[pending.request] = key_of(pending.action)

    def report_cursors(self) -> wire.Rows:
        return tuple((s, at, self._report_numbers[s], self.eras[s], self.seen[s]) for s, at in self.positions.items())

    def on_connected(self) -> None:
        self._requests.clear()
        for pending in self.pending.values():
            self._attempt(pending)

    def on_message(self, message: object) -> None:
        if isinstance(message, wire.Heartbeat):
            for shard, position, number, _, _, era in message.shards:
                self._saw(shard, era, 0)
                self._advance(shard, position, number)
        elif isinstance(message, (wire.Ack, wire.Fill)):
            shard = self.venue.scope.shard_of(message.instrument)
            self.venue.latest[shard] = max(self.venue.latest.get(shard, 0), message.position)
            self._saw(shard, wire.era_of(message.epoch), message.position, message.repeat)
            if not message.repeat:
                self._advance(shard, message.position - 1, message.report_number)
            if isinstance(message, wire.Ack) and key_of(message) in self.pending:
                del self.pending[key_of(message)]
                self.acked.append(key_of(message))
        elif isinstance(message, (wire.Reject, wire.Unknown, wire.Invalid)):
            key = self._requests.pop(message.request, None)
            if key in self.pending and self.pending[key].request == message.request:
                self._on_refusal(self.pending[key], message)

    def _advance(self, shard: int, position: int, number: int) -> None:
        self.positions[shard] = max(self.positions[shard], position)
        self._report_numbers[shard] = max(self._report_numbers[shard], number)

    def _on_refusal(self, pending: Pending, answer: wire.Reject | wire.Unknown | wire.Invalid) -> None:
        pending.due = self.venue.record.now() + 0.1
        if isinstance(answer, wire.Invalid) or (isinstance(answer, wire.Reject) and pending.gives_up):
            del self.pending[key_of(pending.action)]
        elif isinstance(answer, wire.Reject):
            pending.due += answer.retry_after_ms / 1000
            if self.roams and answer.try_site < len(wire.SITES):
                self.move(wire.SITES[answer.try_site])


class Subscriber(Client):
    """Follows the feed of the audit's instruments, from a snapshot or from the very start."""

    def __init__(self, venue: Venue, name: str, site: str, roams: bool, snapshot: bool) -> None:
        super().__init__(venue, name, 0, site, roams)
        self._unstarted = set(self.positions) if snapshot else set()

    def behind(self) -> int:
        return super().behind() + len(self._unstarted)

    def on_connected(self) -> None:
        cursors = tuple(
            (s, at, self.eras[s], self.seen[s]) for s, at in self.positions.items() if s not in self._unstarted
        )
        instruments = tuple((instrument,) for instrument in self.venue.scope.instruments)
        self.send(wire.Subscribe(0, bool(self._unstarted), instruments, cursors))

    def on_message(self, message: object) -> None:
        if isinstance(message, wire.Heartbeat):
            for shard, _, _, position, _, era in message.shards:
                if position >= 0:
                    self._saw(shard, era, 0)
                    self._advance(shard, position)
        elif isinstance(message, wire.FeedUpdate):
            shard = self.venue.scope.shard_of(message.instrument)
            self._saw(shard, wire.era_of(message.epoch), message.position)
            self._advance(shard, message.position - 1)
        elif isinstance(message, wire.SnapshotPart) and message.last:
            self._unstarted.discard(message.shard)
            self._saw(message.shard, message.era, 0)
            self._advance(message.shard, message.position)

    def _advance(self, shard: int, position: int) -> None:
        self.positions[shard] = max(self.positions[shard], position)
