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

    def __init__(self, version: int = wire.VERSION) -> None:
        self.write: Write = lambda _: None
        self._version = version

    @property
    def hears_status(self) -> bool:
        return self.interface == "binary"

    async def connect(self, gateway: Gateway) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        return await asyncio.open_connection(gateway.host, gateway.port)

    def log_on(self, logon: wire.Logon, key: str, grace_ms: int) -> None:
        option = wire.encode(wire.CancelOnDisconnect(grace_ms), version=self._version) if grace_ms else b""
        self.write(wire.encode(logon, key, version=self._version) + option)

    def send(self, request: wire.Request) -> None:
        self.write(wire.encode(request, version=self._version))

    def ping(self) -> None:
        self.write(wire.ping(self._version))

    def take(self, unread: bytearray) -> Iterator[object]:
        """Removes the whole messages, and gives those that the audit has a use for."""
        while len(unread) >= 4 and len(unread) >= (end := 4 + int.from_bytes(unread[:4], "little")):
            message = wire.decode(bytes(unread[4:end]))
            del unread[:end]
            if message is not None:
                yield message
