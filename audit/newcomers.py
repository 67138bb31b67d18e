"""Clients that start a stream from now, with no cursor. Only where it started is recorded."""

import asyncio
import json
from collections.abc import Sequence

from . import wire
from .clients import Client, Spawn, Venue
from .dialect import Dialect, Holding
from .fetch import Exchange, converse
from .record import FreshStart
from .websocket import WebSocket

_GAP_S, _STAY_S = 0.4, 1.5


class _Start:
    """Of one request."""

    def __init__(self, venue: Venue, stream: str, session: int) -> None:
        self._record, self._stream, self._session = venue.record, stream, session
        self._asked, self._granted = venue.record.now(), 0.0
        self._shards: set[int] = set()

    def on_granted(self) -> None:
        self._granted = self._record.now()

    def on_action(self, shard: int, position: int, node: str) -> None:
        if shard not in self._shards:
            self._shards.add(shard)
            granted = self._granted or self._record.now()
            self._record.add(FreshStart(self._stream, self._session, shard, position, self._asked, granted), node)


class _Newcomer(Client):
    """It follows a session's reports, or the feed as session 0."""

    def __init__(self, venue: Venue, session: int) -> None:
        dialect = venue.chance.choice((Dialect, WebSocket))(Holding.SHARES)
        super().__init__(venue.off_the_record(), "newcomer", session, venue.chance.choice(wire.SITES), False, dialect)
        self.nodes = venue.gateways if session else venue.market_nodes
        self._on_record = venue

    def on_connected(self) -> None:
        self._start = _Start(self._on_record, "reports" if self.session else "feed", self.session)
        if not self.session:
            self.send(wire.Subscribe(0, False, tuple((each,) for each in self.venue.scope.instruments), ()))

    def on_message(self, message: object) -> None:
        if isinstance(message, wire.LogonAccepted if self.session else wire.Subscribed):
            self._start.on_granted()
        elif isinstance(message, (wire.Ack, wire.FeedUpdate)):
            self._start.on_action(self.venue.scope.shard_of(message.instrument), message.position, self.gateway.name)


async def _listen(venue: Venue, session: int) -> None:
    async with _Newcomer(venue, session).running():
        await asyncio.sleep(_STAY_S)


async def _read_history(venue: Venue) -> None:
    async def talk(exchange: Exchange) -> None:
        start = _Start(venue, "history", 0)
        await exchange.get("/v1/firm/orders?from=now")
        start.on_granted()
        leaves = venue.record.now() + _STAY_S
        while venue.record.now() < leaves:
            for event in json.loads(await exchange.next_line()).get("events", ()):
                start.on_action(event["shard"], int(event["position"]), exchange.node.name)

    await converse(venue, "history-newcomer", venue.chance.choice(venue.gateways), talk)


async def come_one_by_one(venue: Venue, sessions: Sequence[int], spawn: Spawn) -> None:
    while True:
        for session in (venue.chance.choice(sessions), 0, None):
            spawn(_read_history(venue) if session is None else _listen(venue, session))
            await asyncio.sleep(_GAP_S)
