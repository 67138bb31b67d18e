"""As much of a WebSocket client (RFC 6455) as a gateway needs, since the standard library has none."""

import asyncio
import base64
import hashlib
import ipaddress
import os
import ssl
import struct
from dataclasses import dataclass
from urllib.parse import urlsplit

_ACCEPT_SALT = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"
_TEXT, _CLOSE, _PING, _PONG = 1, 8, 9, 10
_FINAL = _MASKED = 0x80
_MAX_MESSAGE_BYTES = 1 << 27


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
    """Every failure is an OSError or an EOFError."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader = reader
        self._writer = writer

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
        self._write(_TEXT, text.encode())

    def unsent_bytes(self) -> int:
        return self._writer.transport.get_write_buffer_size()

    async def receive(self) -> bytes:
        message = b""
        while True:
            flags, length = await self._reader.readexactly(2)
            if length >= 126:
                length = int.from_bytes(await self._reader.readexactly(2 if length == 126 else 8))
            if len(message) + length > _MAX_MESSAGE_BYTES:
                raise ConnectionError("a message is too long")
            payload = await self._reader.readexactly(length)
            opcode = flags & 0x0F
            if opcode == _CLOSE:
                raise ConnectionError("the gateway closed the connection")
            if opcode == _PING:
                self._write(_PONG, payload)
            elif opcode != _PONG:
                message += payload
                if flags & _FINAL:
                    return message

    def close(self) -> None:
        self._writer.transport.abort()

    async def _shake_hands(self, endpoint: Endpoint, path: str) -> None:
        nonce = base64.b64encode(os.urandom(16)).decode()
        self._writer.write(
            f"GET {path} HTTP/1.1\r\nHost: {endpoint}\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
            f"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {nonce}\r\n\r\n".encode()
        )
        try:
            head = await self._reader.readuntil(b"\r\n\r\n")
        except asyncio.LimitOverrunError:
            head = b""
        proof = base64.b64encode(hashlib.sha1((nonce + _ACCEPT_SALT).encode(), usedforsecurity=False).digest())
        if not head.startswith(b"HTTP/1.1 101") or proof not in head:
            raise ConnectionError("this is not a gateway's http address")

    def _write(self, opcode: int, payload: bytes) -> None:
        size = len(payload)
        if size < 126:
            head = struct.pack("!BB", _FINAL | opcode, _MASKED | size)
        elif size <= 0xFFFF:
            head = struct.pack("!BBH", _FINAL | opcode, _MASKED | 126, size)
        else:
            raise ValueError("a request may have at most 65,535 bytes")
        mask = os.urandom(4)
        masked = int.from_bytes(payload) ^ int.from_bytes((mask * (size // 4 + 1))[:size])
        if not self._writer.is_closing():
            self._writer.write(head + mask + masked.to_bytes(size))


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
