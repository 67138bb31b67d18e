"""Gateways that are real WebSocket servers, and say what a test tells them to."""

import asyncio
import contextlib
import json
import time
from collections.abc import Callable

from wsproto import ConnectionType, WSConnection
from wsproto.events import AcceptConnection, Request, TextMessage

from halyard.messages import Json

LISTING: list[Json] = [{"instrument": "X", "id": 1, "shard": 0, "tick": "1", "lot": "1"}]


async def until(condition: Callable[[], object], limit_s: float = 10) -> None:
    async with asyncio.timeout(limit_s):
        while not condition():
            await asyncio.sleep(0.005)


class Peer:
    def __init__(self, writer: asyncio.StreamWriter) -> None:
        self.writer = writer
        self.protocol = WSConnection(ConnectionType.SERVER)
        self.is_probe = self.accepted = self.muted = self.polls = False

    def encode(self, message: Json) -> bytes:
        return self.protocol.send(TextMessage(json.dumps(message)))

    def send(self, message: Json) -> None:
        if not self.writer.is_closing() and not self.muted:
            self.writer.write(self.encode(message))


class ScriptedGateway:
    def __init__(self, site: str) -> None:
        self.site = site
        self.requests: list[Json] = []
        self.sessions: list[Peer] = []
        self.reachable = [True, True]
        self.listing = LISTING
        self.missing_shards: list[Json] = []
        # The session's open orders, by shard.
        self.own_orders: dict[int, list[Json]] = {}
        self.before_own_orders: Callable[[], object] = lambda: None
        self.stale_ns = 0
        self.frozen = False
        self.silence_ms = 0
        self.cursors: list[Json] = []
        self.defers_start = False
        self.generations: list[int] = []
        self.logons: list[Json] = []
        self.offers = True
        self.guarded: set[int] = set()
        self.era = 0
        self.barriers: list[Json] = []
        self.on_barrier: Callable[[Json], object] = self.pass_barrier
        self._tags: dict[str, int] = {}
        self.on_logon: Callable[[Peer], object] = self.accept
        self.on_request: Callable[[Json], object] = lambda request: None
        self._peers: list[Peer] = []
        self._reports = 0

    async def __aenter__(self) -> "ScriptedGateway":
        self._server = await asyncio.start_server(self._serve, "127.0.0.1", 0)
        self.url = f"http://127.0.0.1:{self._server.sockets[0].getsockname()[1]}"
        self._beating = asyncio.create_task(self._beat())
        return self

    async def __aexit__(self, *_: object) -> None:
        self._beating.cancel()
        self._server.close()
        for peer in self._peers:
            peer.writer.close()
        await asyncio.sleep(0.01)

    def ids(self) -> list[str]:
        return [request["client_id"] for request in self.requests]

    def accept(self, peer: Peer) -> None:
        clock_ns = str(time.monotonic_ns() - self.stale_ns)
        shard_count = max(2, len(self.reachable))
        venue = {"venue_id": "1", "shard_count": shard_count, "first_logon": "first", "clock_ns": clock_ns}
        peer.send({"type": "logon_accepted", "site": self.site, **venue})
        peer.accepted = True
        if not peer.is_probe:
            self.sessions.append(peer)
        self._heartbeat(peer)

    def send(self, message: Json) -> None:
        self.sessions[-1].send(message)

    def report(self, kind: str, /, **fields: object) -> None:
        self._reports += 1
        place: Json = {"shard": 0, "era": 0, "position": self._reports, "report_number": self._reports}
        self.send(place | {"type": kind, "account": 1, "instrument": "X", "repeat": False} | fields)

    def ack(self, client_id: str, **fields: object) -> None:
        """Of the first attempt with that ID, unless the fields say otherwise."""
        ack = {"client_id": client_id, "fill_count": 0, "epoch": 1, "attempt_tag": self._tags.get(client_id, 0)}
        self.report("ack", **ack | fields)

    def pass_barrier(self, barrier: Json, program_position: int = 0) -> None:
        self.send(barrier | {"type": "barrier_passed", "era": self.era, "program_position": str(program_position)})

    def drop(self) -> None:
        self.sessions[-1].writer.close()

    def _heartbeat(self, peer: Peer) -> None:
        place: Json = {"era": self.era, "report_position": "0", "feed_position": None}
        shards = [
            {"shard": shard, "reachable": reachable, "guarded": shard in self.guarded, **place}
            for shard, reachable in enumerate(self.reachable)
        ]
        clock_ns = str(time.monotonic_ns() - self.stale_ns)
        peer.send({"type": "heartbeat", "shards": shards, "clock_ns": clock_ns, "silence_ms": self.silence_ms})

    def _list_own_orders(self, peer: Peer, request: str, instrument: str | None) -> None:
        named: list[int] = [listed["shard"] for listed in self.listing if listed["instrument"] == instrument]
        shards = named or list(range(len(self.reachable)))
        if not all(self.reachable[shard] for shard in shards):
            peer.send({"type": "reject", "request": request, "cause": "unreachable"})
            return
        self.before_own_orders()
        for shard in shards:
            part = {"shard": shard, "orders": self.own_orders.get(shard, []), "last": shard == shards[-1]}
            peer.send({"type": "open_orders_part", "request": request, **part})

    async def _beat(self) -> None:
        while True:
            await asyncio.sleep(0.1)
            for peer in self._peers:
                if peer.accepted and not self.frozen and not peer.polls:
                    self._heartbeat(peer)

    async def _serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        peer = Peer(writer)
        self._peers.append(peer)
        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
            while data := await reader.read(1 << 16):
                if self.frozen:
                    continue
                peer.protocol.receive_data(data)
                for event in peer.protocol.events():
                    if isinstance(event, Request):
                        writer.write(peer.protocol.send(AcceptConnection()))
                    elif isinstance(event, TextMessage):
                        self._on_request(peer, json.loads(event.data))

    def _on_request(self, peer: Peer, request: Json) -> None:
        peer.polls = request["type"] == "poll"
        if peer.polls:
            self._heartbeat(peer)
        elif request["type"] == "logon":
            peer.is_probe = not request["session"]
            self.cursors = request.get("cursors", [])
            self.defers_start = request.get("defers_start", False)
            self.logons += [] if peer.is_probe else [request]
            if "generation" in request:
                self.generations.append(int(request["generation"]))
            if request.get("wants_generation") and self.offers:
                peer.send({"type": "generation_offer", "generation": str(len(self._peers) << 32)})
            self.on_logon(peer)
        elif request["type"] == "generation":
            self.generations.append(int(request["generation"]))
        elif request["type"] == "barrier":
            self.barriers.append(request)
            self.on_barrier(request)
        elif request["type"] == "instruments":
            peer.send({**request, "instruments": self.listing, "missing_shards": self.missing_shards})
        elif request.get("own_session"):
            self._list_own_orders(peer, request["request"], request.get("instrument"))
        elif request["type"] != "ping":
            self.requests.append(request)
            if "attempt_tag" in request:
                self._tags.setdefault(request["client_id"], request["attempt_tag"])
            self.on_request(request)
