"""What turns a client's messages into the bytes of one interface, and the gateway's bytes into messages."""

import asyncio
from collections.abc import Callable, Iterator
from typing import NamedTuple

from . import wire

Write = Callable[[bytes], None]


class Gateway(NamedTuple):
    name: str
    site: str
    host: str
    port: int
    http_port: int
    fix_port: int


class Dialect:
    """The binary protocol, which the others pass for. One serves all of a client's connections in turn."""

    interface = "binary"
    awaits_logon = False  # whether requests must wait for the logon's answer
    silence_s = 0.3  # after which a client should move

    def __init__(self) -> None:
        self.write: Write = lambda _: None

    async def connect(self, gateway: Gateway) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        return await asyncio.open_connection(gateway.host, gateway.port)

    def log_on(self, logon: wire.Logon, key: str, grace_ms: int) -> None:
        self.write(wire.encode(logon, key) + (wire.encode(wire.CancelOnDisconnect(grace_ms)) if grace_ms else b""))

    def send(self, request: wire.Request) -> None:
        self.write(wire.encode(request))

    def ping(self) -> None:
        self.write(wire.PING)

    def take(self, unread: bytearray) -> Iterator[object]:
        """Removes the whole messages, and gives those that the audit has a use for."""
        while len(unread) >= 4 and len(unread) >= (end := 4 + int.from_bytes(unread[:4], "little")):
            message = wire.decode(bytes(unread[4:end]))
            del unread[:end]
            if message is not None:
                yield message
