"""A WebSocket client. wsproto leaves the I/O to us, so sending never waits and unsent bytes can be counted."""

import asyncio
import contextlib
import ipaddress
import ssl
from collections import deque
from dataclasses import dataclass
from urllib.parse import urlsplit

from wsproto import ConnectionType, WSConnection
from wsproto.connection import ConnectionState
from wsproto.events import AcceptConnection, CloseConnection, Event, Ping, Request, TextMessage
from wsproto.utilities import RemoteProtocolError

_MAX_REQUEST_BYTES = 0xFFFF
_MAX_MESSAGE_LENGTH = 1 << 27
_READ_BYTES = 1 << 16
# A silence is believed only after one more look, in case it was this process that stood still.
_SECOND_LOOK_S = 0.01


@dataclass(frozen=True)
class Endpoint:
    host: str
    port: int
    secure: bool

    @staticmethod
    def parse(url: str) -> "Endpoint":
        parts = urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.hostname or not parts.port:
            raise ValueError(f"a gateway is https://HOST:PORT, or http://HOST:PORT on loopback, not {url!r}")
        if parts.scheme == "http" and not _is_loopback(parts.hostname):
            raise ValueError(f"{url} would send the key in the clear; use https")
        return Endpoint(parts.hostname, parts.port, parts.scheme == "https")

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"


class WebSocket:
    """Every failure is an OSError."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        # How long receive waits for the next byte, however long the message is.
        self.silence_s: float | None = None
        self._reader = reader
        self._writer = writer
        self._waiting: asyncio.Timeout | None = None
        self._protocol = WSConnection(ConnectionType.CLIENT)
        self._events: deque[Event] = deque()

    @staticmethod
    async def connect(endpoint: Endpoint, path: str, tls: ssl.SSLContext) -> "WebSocket":
        streams = await asyncio.open_connection(endpoint.host, endpoint.port, ssl=tls if endpoint.secure else None)
        socket = WebSocket(*streams)
        try:
            await socket._shake_hands(endpoint, path)
        except BaseException:
            socket.close()
            raise
        return socket

    def send(self, text: str) -> None:
        require_sendable(text)
        self._write(TextMessage(text))

    def allow_silence(self, silence_s: float) -> None:
        """A new limit counts from now, for a read that is under way too."""
        if silence_s != self.silence_s and self._waiting and not self._waiting.expired():
            self._waiting.reschedule(asyncio.get_running_loop().time() + silence_s)
        self.silence_s = silence_s

    def unsent_bytes(self) -> int:
        return self._writer.transport.get_write_buffer_size()

    def has_message(self) -> bool:
        """Whether receive would end without waiting."""
        return any(isinstance(event, TextMessage) and event.message_finished for event in self._events)

    async def receive(self) -> str:
        message = ""
        while True:
            event = await self._next_event()
            match event:
                case CloseConnection():
                    raise ConnectionError(f"the connection closed with code {event.code}")
                case Ping():
                    self._write(event.response())
                case TextMessage():
                    message += event.data
                    if len(message) > _MAX_MESSAGE_LENGTH:
                        raise ConnectionError("a message is too long")
                    if event.message_finished:
                        return message

    def close(self) -> None:
        self._writer.transport.abort()

    async def _shake_hands(self, endpoint: Endpoint, path: str) -> None:
        self._writer.write(self._protocol.send(Request(host=str(endpoint), target=path)))
        try:
            accepted = isinstance(await self._next_event(), AcceptConnection)
        except RemoteProtocolError:
            accepted = False
        if not accepted:
            raise ConnectionError("this is not a gateway's http address")

    async def _next_event(self) -> Event:
        while not self._events:
            data = await self._read()
            if not data:
                raise ConnectionError("the gateway closed the connection")
            self._protocol.receive_data(data)
            self._events.extend(self._protocol.events())
        return self._events.popleft()

    async def _read(self) -> bytes:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self.silence_s) as self._waiting:
                try:
                    return await self._reader.read(_READ_BYTES)
                finally:
                    self._waiting = None
        async with asyncio.timeout(_SECOND_LOOK_S):
            return await self._reader.read(_READ_BYTES)

    def _write(self, event: Event) -> None:
        if self._protocol.state is ConnectionState.OPEN and not self._writer.is_closing():
            self._writer.write(self._protocol.send(event))


def require_sendable(text: str) -> None:
    if len(text.encode()) > _MAX_REQUEST_BYTES:
        raise ValueError("a request may have at most 65,535 bytes")


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
