"""What turns a client's messages into the bytes of one interface, and the gateway's bytes into messages."""

import asyncio
from collections.abc import Callable, Iterator
from enum import Enum, auto
from typing import NamedTuple

from . import wire
from .record import LoggedOn

Write = Callable[[bytes], None]


class Gateway(NamedTuple):
    name: str
    site: str
    host: str
    port: int
    http_port: int
    fix_port: int


class Holding(Enum):
    """How a client's connections hold their session."""

    COUNTS = auto()  # It is one program, and counts its generations up from the venue's offer.
    ANEW = auto()  # The venue ranks each logon as a new program.
    SHARES = auto()


class Dialect:
    """The binary protocol, which the others pass for. One serves all of a client's connections in turn."""

    interface = "binary"
    silence_s = 0.3  # after which a client should move

    def __init__(self, holding: Holding = Holding.COUNTS, version: int = wire.VERSION) -> None:
        self.holding = holding
        self.awaits_logon = True  # whether requests must wait for a LoggedOn
        self.write: Write = lambda _: None
        self._version = version
        self._generation = 0  # the latest
        self._is_offered = self._is_accepted = False

    @property
    def hears_status(self) -> bool:
        return self.interface == "binary"

    async def connect(self, gateway: Gateway) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        return await asyncio.open_connection(gateway.host, gateway.port)

    def log_on(self, logon: wire.Logon, key: str, grace_ms: int) -> None:
        self.awaits_logon = bool(logon.session) and self.holding is not Holding.SHARES
        self._is_offered = self._is_accepted = False
        last = self._generation
        self._generation += bool(last)
        self._send_logon(logon, key, grace_ms, last, self.awaits_logon and self.holding is Holding.COUNTS and not last)

    def send(self, request: wire.Request) -> None:
        self.write(wire.encode(request, version=self._version))

    def ping(self) -> None:
        self.write(wire.ping(self._version))

    def take(self, unread: bytearray) -> Iterator[object]:
        """Removes the whole messages, and gives those that the audit has a use for."""
        for message in self._messages_in(unread):
            yield message
            if isinstance(message, wire.GenerationOffer):
                self._generation, self._is_offered = message.generation, True
            elif isinstance(message, wire.LogonAccepted):
                self._is_accepted = True
            else:
                continue
            if self.awaits_logon and self._is_accepted and (self._generation or self.holding is Holding.ANEW):
                if self._generation:
                    self._send_generation()
                yield LoggedOn()

    def _send_logon(self, logon: wire.Logon, key: str, grace_ms: int, last_generation: int, wants_one: bool) -> None:
        holding = wire.holding(last_generation, wants_one, self.holding is Holding.SHARES)
        self.write(wire.encode(logon, key, more_block=holding, version=self._version))
        if grace_ms:
            self.write(wire.encode(wire.CancelOnDisconnect(grace_ms), version=self._version))

    def _send_generation(self) -> None:
        self.write(wire.encode(wire.Generation(self._generation), version=self._version))

    def _messages_in(self, unread: bytearray) -> Iterator[object]:
        while len(unread) >= 4 and len(unread) >= (end := 4 + int.from_bytes(unread[:4], "little")):
            message = wire.decode(body := bytes(unread[4:end]))
            del unread[:end]
            if message is not None:
                yield message
            if isinstance(message, wire.Ack) and self._version >= 5:
                yield wire.origin_of(message, body)
