"""The WebSocket of docs/http.md. Its JSON is recorded as the binary messages that it means."""

import asyncio
import base64
import hashlib
import json
import secrets
import struct
from collections.abc import Iterator
from typing import Any

from . import wire
from .decimals import instrument_of, lots_in, symbol_of, ticks_in
from .dialect import Dialect, Gateway, Holding
from .naming import Naming
from .web import ack_in, fields_of, fill_in, open_orders_in, query_of, refusal_in, side_in, status_in
from .wire import Change, Kind, Rows

_TEXT, _CLOSE, _PING, _PONG = 1, 8, 9, 10
_FINAL = _MASKED = 0x80
_ACCEPT_SUFFIX = b"258EAFA5-E914-47DA-95CA-C5AB0DC85B11"


def _frame(opcode: int, payload: bytes) -> bytes:
    size, mask = len(payload), secrets.token_bytes(4)
    length = struct.pack("B", _MASKED | size) if size < 126 else struct.pack(">BH", _MASKED | 126, size)
    masked = int.from_bytes(payload) ^ int.from_bytes((mask * size)[:size])
    return bytes([_FINAL | opcode]) + length + mask + masked.to_bytes(size)


def _cursors(rows: Rows, names: tuple[str, ...]) -> list[dict[str, int]]:
    return [dict(zip(names, row, strict=True)) for row in rows]


def json_for(request: wire.Request, naming: Naming) -> dict[str, object]:
    body: dict[str, object] = {"request": request.request}
    if isinstance(request, wire.Submit):
        return body | fields_of(request, naming) | {"type": Kind(request.kind).name.lower()}
    if isinstance(request, wire.Subscribe):
        return body | {
            "type": "subscribe", "snapshot": request.snapshot,
            "instruments": [symbol_of(instrument) for instrument, in request.instruments],
            "cursors": _cursors(request.cursors, ("shard", "position", "era", "seen")),
        }
    if isinstance(request, wire.Barrier):
        return body | {"type": "barrier", "shard": request.shard}
    assert not isinstance(request, wire.MassCancel)
    kind = "order_status" if isinstance(request, wire.StatusRequest) else "open_orders"
    return body | query_of(request) | {"type": kind}


def _sequences(told: Any) -> Rows:
    return tuple((instrument_of(row["instrument"]), int(row["sequence"])) for row in told["sequences"])


def _heartbeat(told: Any) -> wire.Heartbeat:
    return wire.Heartbeat(told["silence_ms"], tuple(
        (s["shard"], int(s["report_position"]), int(s["report_number"]), int(s["feed_position"] or -1),
         s["reachable"], s["era"], s["guarded"])
        for s in told["shards"]
    ))


def _snapshot(told: Any) -> wire.SnapshotPart:
    orders = tuple(
        (int(o["order_id"]), int(o["priority"]), ticks_in(o["price"]), lots_in(o["quantity"]),
         instrument_of(o["instrument"]), side_in(o))
        for o in told["orders"]
    )
    return wire.SnapshotPart(
        int(told["position"]), told["shard"], told["first"], told["last"], told["era"], _sequences(told), orders
    )


def _update(told: Any) -> wire.FeedUpdate:
    events = tuple(
        (int(e["order_id"]), ticks_in(e.get("price")), lots_in(e.get("quantity")), Change[e["kind"].upper()],
         side_in(e))
        for e in told["events"]
    )
    return wire.FeedUpdate(
        int(told["position"]), int(told["sequence"]), int(told["time_micros"]), told["epoch"],
        instrument_of(told["instrument"]), told["last"], events,
    )


_READERS: dict[str, Any] = {
    "ack": lambda told: ack_in(told)._replace(report_number=int(told["report_number"]), repeat=told["repeat"]),
    "fill": fill_in, "heartbeat": _heartbeat, "order_status": status_in, "open_orders_part": open_orders_in,
    "snapshot": _snapshot, "update": _update,
    "subscribed": lambda told: wire.Subscribed(int(told["request"])),
    "feed_heartbeat": lambda told: wire.FeedHeartbeat(_sequences(told)),
    "logon_accepted": lambda told: wire.LogonAccepted(
        int(told["venue_id"]), 0, 0, told["shard_count"], wire.SITES.index(told["site"])
    ),
    "generation_offer": lambda told: wire.GenerationOffer(int(told["generation"])),
    "later_generation": lambda told: wire.LaterGeneration(int(told["generation"]), told["shard"]),
    "barrier_passed": lambda told: wire.BarrierPassed(*(int(told[field]) for field in wire.BarrierPassed._fields)),
    "close": lambda told: wire.Close(wire.Closing[told["cause"].upper()], told["reason"]),
} | dict.fromkeys(("reject", "invalid", "unknown"), lambda told: refusal_in(told, int(told["request"])))


class WebSocket(Dialect):
    interface = "websocket"
    silence_s = 0.5  # a gateway's first logon may take 350 ms

    def __init__(self, holding: Holding = Holding.COUNTS) -> None:
        super().__init__(holding)
        self._naming = Naming()

    async def connect(self, gateway: Gateway) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        reader, writer = await asyncio.open_connection(gateway.host, gateway.http_port)
        nonce = base64.b64encode(secrets.token_bytes(16))
        try:
            writer.write(
                f"GET /v1/stream HTTP/1.1\r\nHost: {gateway.host}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                f"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {nonce.decode()}\r\n\r\n".encode()
            )
            head = await reader.readuntil(b"\r\n\r\n")
            if base64.b64encode(hashlib.sha1(nonce + _ACCEPT_SUFFIX).digest()) not in head:
                raise ConnectionError(f"the handshake got {head!r}")
        except BaseException:
            writer.transport.abort()
            raise
        return reader, writer

    def _send_logon(self, logon: wire.Logon, key: str, grace_ms: int, last_generation: int, wants_one: bool) -> None:
        self._naming.on_new_connection()
        cursors = _cursors(logon.cursors, ("shard", "position", "report_number", "era", "seen"))
        options = {
            "cancel_on_disconnect_ms": grace_ms, "generation": self._generation and str(self._generation),
            "wants_generation": wants_one, "shares_session": self.holding is Holding.SHARES,
        }
        given = {name: value for name, value in options.items() if value}
        self._say({"type": "logon", "key": key, "session": logon.session, "cursors": cursors, **given})

    def _send_generation(self) -> None:
        if self._is_offered:  # Otherwise the logon had it.
            self._say({"type": "generation", "generation": str(self._generation)})

    def send(self, request: wire.Request) -> None:
        self._say(json_for(request, self._naming))

    def ping(self) -> None:
        self._say({"type": "ping"})

    def _messages_in(self, unread: bytearray) -> Iterator[object]:
        while len(unread) >= 2:
            start = 2 + {126: 2, 127: 8}.get(unread[1], 0)
            end = start + (int.from_bytes(unread[2:start]) if start > 2 else unread[1])
            if len(unread) < end:
                return
            head, payload = unread[0], bytes(unread[start:end])
            del unread[:end]
            if head == _FINAL | _TEXT:
                told = json.loads(payload)
                if told["type"] in _READERS:
                    yield (message := _READERS[told["type"]](told))
                    if isinstance(message, wire.Ack):
                        sender = wire.Sender[told.get("origin", "holder").upper()]
                        yield wire.Origin(wire.key_of(message), told["attempt_tag"], sender)
                        if message.kind == Kind.NEW and not message.repeat:
                            self._naming.on_own_order(wire.key_of(message))
            elif head == _FINAL | _PING:
                self.write(_frame(_PONG, payload))
            elif head != _FINAL | _CLOSE:
                raise ValueError(f"a frame starts with {head:#x}")

    def _say(self, message: dict[str, object]) -> None:
        self.write(_frame(_TEXT, json.dumps(message).encode()))
