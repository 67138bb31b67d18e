"""One HTTP request on a connection of its own."""

import asyncio
import json
from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple

from .clients import Venue
from .dialect import Gateway
from .record import Connected, Disconnected, Trouble

_PATIENCE_S = 4
_RETRYABLE = (429, 503)
_LONGEST_LINE = 1 << 24


class Exchange(NamedTuple):
    note: Callable[[object], None]  # records a message of this connection
    key: str
    node: Gateway
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter

    async def ask(self, path: str, fields: object = None) -> tuple[int, Any]:
        """Posts the fields, if any. Gives the status and the body, which is None if it is a stream."""
        body = json.dumps(fields) if fields else ""
        self.writer.write(
            f"{'POST' if body else 'GET'} {path} HTTP/1.1\r\nHost: {self.node.host}:{self.node.http_port}\r\n"
            f"Content-Type: application/json\r\nAuthorization: Bearer {self.key}\r\n"
            f"Content-Length: {len(body)}\r\n\r\n{body}".encode()
        )
        async with asyncio.timeout(_PATIENCE_S):
            first, *lines = (await self.reader.readuntil(b"\r\n\r\n")).decode().lower().strip().split("\r\n")
            length = dict(line.split(":", 1) for line in lines).get("content-length")
            return int(first.split()[1]), length and json.loads(await self.reader.readexactly(int(length)))

    async def get(self, path: str) -> Any:
        """Gives the body of a good answer. A retryable reject ends the exchange."""
        return self.accept(*await self.ask(path))

    @staticmethod
    def accept(status: int, told: Any) -> Any:
        if status in _RETRYABLE:
            raise ConnectionRefusedError
        if status != 200:
            raise ValueError(f"status {status} with {told}")
        return told

    async def next_line(self) -> bytes:
        async with asyncio.timeout(_PATIENCE_S):
            return await self.reader.readuntil(b"\n")


async def converse(venue: Venue, name: str, node: Gateway, talk: Callable[[Exchange], Awaitable[None]]) -> bool:
    """Says whether the talk came to its end."""
    try:
        async with asyncio.timeout(1):
            reader, writer = await asyncio.open_connection(node.host, node.http_port, limit=_LONGEST_LINE)
    except OSError:
        return False
    connection, why = next(venue.numbers), "closed"

    def note(message: object) -> None:
        venue.record.add(message, name, connection)

    note(Connected(node.name, node.site, "http", is_sharer=True))
    try:
        await talk(Exchange(note, venue.key, node, reader, writer))
        return True
    except (OSError, EOFError) as error:
        why = type(error).__name__
    except (ValueError, KeyError, TypeError) as error:
        note(Trouble(f"{node.name} gave {name} a malformed answer: {error!r}"))
    finally:
        writer.transport.abort()
        note(Disconnected(why))
    return False
