"""Clients that keep a connection to some gateway, resume their streams and record every message."""

import asyncio
import contextlib
import itertools
import random
import struct
from collections.abc import AsyncIterator, Callable, Coroutine, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, Self

from . import wire
from .dialect import Dialect, Gateway, Holding
from .record import Connected, Disconnected, LoggedOn, Record, Scope, Trouble
from .wire import Key, Submit, key_of

Spawn = Callable[[Coroutine[Any, Any, None]], "asyncio.Task[None]"]


@dataclass
class Venue:
    """What all clients share."""

    scope: Scope
    key: str
    gateways: Sequence[Gateway]
    feed_nodes: Sequence[Gateway]
    record: Record
    chance: random.Random
    numbers: "itertools.count[int]" = field(default_factory=lambda: itertools.count(1))
    latest: dict[int, int] = field(default_factory=dict)  # the highest acked position of each shard
    executed: dict[int, int] = field(default_factory=dict)  # the same, of what a drop copy shows

    @property
    def market_nodes(self) -> Sequence[Gateway]:
        """Each site has two gateways to a feed node, so the feed nodes count twice."""
        return (*self.gateways, *self.feed_nodes, *self.feed_nodes)

    def off_the_record(self) -> "Venue":
        """For clients whose messages the checks must not take for those of the workload."""
        return replace(self, record=Record(), latest={}, executed={})


class Client:
    """One that roams behaves as the page advises. The others stay in their site, to hear what it says when cut off."""

    def __init__(
        self, venue: Venue, name: str, session: int, site: str, roams: bool, dialect: Dialect | None = None
    ) -> None:
        self.venue, self.name, self.session, self.site, self.roams = venue, name, session, site, roams
        self.positions = dict.fromkeys(range(venue.scope.shards), 0)  # the cursor of the stream that it follows
        self.eras = dict.fromkeys(self.positions, 0)
        self.seen = dict.fromkeys(self.positions, 0)
        self.nodes = venue.gateways  # that it may connect to
        self.gateway = venue.gateways[0]  # of its latest connection
        self.grace_ms = 0  # of cancel-on-disconnect
        self.away = False  # It sends nothing, and doesn't reconnect.
        self._dialect = dialect or Dialect()
        self._may_send = False
        self._next_site = site
        self._connection = 0
        self._writer: asyncio.StreamWriter | None = None

    @property
    def connected(self) -> bool:
        return self._writer is not None and not self._writer.is_closing() and self._may_send and not self.away

    def behind(self) -> int:
        return sum(max(0, position - self.positions[shard]) for shard, position in self.venue.latest.items())

    def send(self, request: wire.Request) -> int:
        request = request._replace(request=next(self.venue.numbers))
        if self.connected:
            self._note(request)
            self._dialect.send(request)
        return request.request

    def move(self, site: str) -> None:
        self._next_site = site
        if self._writer:
            self._writer.transport.abort()

    def report_cursors(self) -> wire.Rows:
        return ()

    def on_connected(self) -> None:
        """Called once requests may follow the logon."""

    def on_message(self, message: object) -> None:
        """Called with each message from the gateway."""

    async def run(self) -> None:
        while True:
            while self.away:
                await asyncio.sleep(0.02)
            gateway = self.venue.chance.choice([g for g in self.nodes if g.site == self._next_site])
            self._next_site = self.venue.chance.choice(wire.SITES) if self.roams else self.site
            try:
                async with asyncio.timeout(1):
                    reader, writer = await self._dialect.connect(gateway)
            except (OSError, EOFError):
                await asyncio.sleep(0.05)
                continue
            await self._converse(gateway, reader, writer)

    @contextlib.asynccontextmanager
    async def running(self) -> AsyncIterator[None]:
        task = asyncio.create_task(self.run())
        try:
            yield
        finally:
            task.cancel()
            await asyncio.wait([task])

    def _saw(self, shard: int, era: int, position: int, repeat: bool = False) -> None:
        if not repeat:
            self.eras[shard] = max(self.eras[shard], era)
        if era <= self.eras[shard]:
            self.seen[shard] = max(self.seen[shard], position)

    def _note(self, message: object) -> None:
        self.venue.record.add(message, self.name, self._connection)

    async def _converse(self, gateway: Gateway, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.gateway, self._writer, self._connection = gateway, writer, next(self.venue.numbers)
        self._dialect.write = lambda data: None if self.away or writer.is_closing() else writer.write(data)
        interface, is_sharer = self._dialect.interface, self._dialect.holding is Holding.SHARES
        self._note(Connected(gateway.name, gateway.site, interface, self._dialect.hears_status, is_sharer))
        self._log_on()
        pinger = asyncio.create_task(self._ping(writer))
        why = "closed"
        try:
            await self._read(reader, writer)
        except OSError as error:
            why = type(error).__name__
        except (struct.error, ValueError, KeyError, TypeError) as error:
            self._note(Trouble(f"{gateway.name} sent {self.name} a malformed message: {error!r}"))
        finally:
            pinger.cancel()
            writer.transport.abort()
            self._note(Disconnected(why))

    def _log_on(self) -> None:
        logon = wire.Logon(self.session, self.report_cursors())
        self._note(logon)
        if self.grace_ms:
            self._note(wire.CancelOnDisconnect(self.grace_ms))
        self._dialect.log_on(logon, self.venue.key, self.grace_ms)
        self._may_send = not self._dialect.awaits_logon
        if self._may_send:
            self.on_connected()

    async def _ping(self, writer: asyncio.StreamWriter) -> None:
        while not writer.is_closing():
            if self._may_send:
                self._dialect.ping()
            await asyncio.sleep(0.2)

    async def _read(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        unread = bytearray()
        while not writer.is_closing():
            async with asyncio.timeout(self._dialect.silence_s if self.roams else 4):
                chunk = await reader.read(1 << 16)
            if not chunk:
                return
            unread += chunk
            for message in self._dialect.take(unread):
                self._note(message)
                if isinstance(message, LoggedOn):
                    self._may_send = True
                    self.on_connected()
                self.on_message(message)


@dataclass
class Pending:
    action: Submit
    gives_up: bool  # after a reject, so that a rejected attempt that is sequenced anyway will show
    due: float = 0
    request: int = 0


class Trader(Client):
    """Sends each action until it has an answer, and follows its session's reports from their start."""

    def __init__(
        self, venue: Venue, name: str, session: int, site: str, roams: bool, dialect: Dialect | None = None
    ) -> None:
        super().__init__(venue, name, session, site, roams, dialect)
        self.pending: dict[Key, Pending] = {}
        self.acked: list[Key] = []
        self.report_numbers = dict.fromkeys(self.positions, 0)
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
        return tuple((s, at, self.report_numbers[s], self.eras[s], self.seen[s]) for s, at in self.positions.items())

    def on_connected(self) -> None:
        self._requests.clear()
        if self._dialect.holding is Holding.COUNTS and self.pending:
            for shard in self.positions:
                self.send(wire.Barrier(0, shard))
        for pending in self.pending.values():
            self._attempt(pending)

    def on_message(self, message: object) -> None:
        if isinstance(message, wire.Heartbeat):
            for shard, position, number, _, _, era, _ in message.shards:
                self._saw(shard, era, 0)
                self._advance(shard, position, number)
        elif isinstance(message, (wire.Ack, wire.Fill)):
            shard = self.venue.scope.shard_of(message.instrument)
            self.venue.latest[shard] = max(self.venue.latest.get(shard, 0), message.position)
            self._saw(shard, wire.era_of(message.epoch), message.position, message.repeat)
            if not message.repeat:
                self._advance(shard, message.position - 1, message.report_number)
            if isinstance(message, wire.Ack):
                self._settle(key_of(message))
                if not wire.is_refused_amendment(message):
                    self.venue.executed[shard] = max(self.venue.executed.get(shard, 0), message.position)
        elif isinstance(message, (wire.Reject, wire.Unknown, wire.Invalid)):
            key = self._requests.pop(message.request, None)
            if key in self.pending and self.pending[key].request == message.request:
                self._on_refusal(self.pending[key], message)

    def _settle(self, key: Key) -> None:
        if self.pending.pop(key, None):
            self.acked.append(key)

    def _advance(self, shard: int, position: int, number: int) -> None:
        self.positions[shard] = max(self.positions[shard], position)
        self.report_numbers[shard] = max(self.report_numbers[shard], number)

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

    def __init__(
        self, venue: Venue, name: str, site: str, roams: bool, snapshot: bool, dialect: Dialect | None = None
    ) -> None:
        super().__init__(venue, name, 0, site, roams, dialect)
        self._unstarted = set(self.positions) if snapshot else set()

    def at_feed_nodes_too(self) -> Self:
        self.nodes = self.venue.market_nodes
        return self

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
            for shard, _, _, position, _, era, _ in message.shards:
                if position >= 0:
                    self._saw(shard, era, 0)
                    self._advance(shard, position)
        elif isinstance(message, wire.FeedUpdate):
            shard = self.venue.scope.shard_of(message.instrument)
            self._saw(shard, wire.era_of(message.epoch), message.position)
            self._advance(shard, message.position - 1)
        elif isinstance(message, wire.FeedState):
            shard = self.venue.scope.shard_of(message.instrument)
            self._saw(shard, wire.era_of(message.epoch), message.position)
            self._advance(shard, message.position)
        elif isinstance(message, wire.SnapshotPart) and message.last:
            self._unstarted.discard(message.shard)
            self._saw(message.shard, message.era, 0)
            self._advance(message.shard, message.position)

    def _advance(self, shard: int, position: int) -> None:
        self.positions[shard] = max(self.positions[shard], position)
