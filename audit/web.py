"""A trader whose actions go over HTTP. Its requests and answers are recorded as the binary messages that they mean."""

import asyncio
import json
from collections.abc import Iterator
from typing import Any

from . import wire
from .clients import Spawn, Trader, Venue
from .decimals import instrument_of, lots_in, price_text, quantity_text, symbol_of, ticks_in
from .dialect import Dialect, Gateway, Holding
from .naming import Naming
from .record import Connected, Disconnected, Trouble
from .wire import SITES, Ack, CancelCause, Cause, Fill, Kind, Outcome, Side, Submit, Tif

_PATIENCE_S = 4
_STATUSES = {"ack": (200,), "invalid": (400,), "reject": (429, 503), "unknown": (504,)}


def fields_of(action: Submit, naming: Naming) -> dict[str, object]:
    body: dict[str, object] = {
        "account": action.account, "instrument": symbol_of(action.instrument), "client_id": action.client_id,
        "resubmission": action.resubmission,
    }
    if action.kind != Kind.CANCEL:
        body["quantity"] = quantity_text(action.quantity)
    if action.kind in (Kind.NEW, Kind.REPLACE):
        body["price"] = price_text(action.price) if action.price else "market"
    if action.kind != Kind.NEW:
        ref_id, first_id = naming.of(action)
        return body | {"ref_id": ref_id} | ({"first_id": first_id} if first_id else {})
    return body | {"side": Side(action.side).name.lower(), "time_in_force": Tif(action.tif).name.lower()}


def request_for(action: Submit, session: int, naming: Naming) -> tuple[str, dict[str, object]]:
    """The path and the body."""
    path = "/v1/orders" if action.kind == Kind.NEW else f"/v1/orders/{Kind(action.kind).name.lower()}"
    return path, fields_of(action, naming) | {"session": session}


def refusal_in(told: Any, request: int) -> object:
    if told["type"] == "invalid":
        return wire.Invalid(request, told["reason"])
    if told["type"] == "unknown":
        return wire.Unknown(request)
    site = SITES.index(told["try_site"]) if told["try_site"] else len(SITES)
    return wire.Reject(request, told["retry_after_ms"], Cause[told["cause"].upper()], site)


def ack_in(told: Any) -> Ack:
    """As a repeat."""
    return Ack(
        int(told["position"]), 0, int(told["sequence"]), int(told["time_micros"]), int(told["order_id"]),
        lots_in(told["open_quantity"]), lots_in(told["filled_quantity"]), told["epoch"], told["account"],
        instrument_of(told["instrument"]), told["fill_count"], Kind[told["kind"].upper()],
        Outcome[told["outcome"].upper()], True, CancelCause[told["cancel_cause"].upper()], told["client_id"] or "",
        told["ref_id"] or "",
    )


def answers_in(status: int, told: Any, request: int) -> Iterator[object]:
    """An ack and its fills count as repeats, because they are outside the session's reports."""
    if status not in _STATUSES[told["type"]]:
        raise ValueError(f"status {status} doesn't go with this answer")
    if told["type"] != "ack":
        yield refusal_in(told, request)
        return
    ack = ack_in(told)
    if [fill["fill_index"] for fill in told["fills"]] != list(range(ack.fill_count)):
        raise ValueError("its fills are not those that it counts")
    yield ack
    for fill in told["fills"]:
        yield Fill(
            ack.position, 0, ack.sequence, ack.time_micros, ack.order_id, ticks_in(fill["price"]),
            lots_in(fill["quantity"]), lots_in(fill["open_quantity"]), ack.epoch, ack.account, ack.instrument,
            fill["fill_index"], Side[fill["side"].upper()], False, True, ack.ref_id or ack.client_id,
        )


class WebTrader(Trader):
    """It follows its session's reports on a binary connection, and posts to the gateway that this one is at."""

    def __init__(self, venue: Venue, name: str, session: int, site: str, roams: bool, spawn: Spawn) -> None:
        super().__init__(venue, name, session, site, roams, Dialect(Holding.SHARES))
        self._spawn, self._naming = spawn, Naming()

    def send(self, request: wire.Request) -> int:
        if not isinstance(request, Submit):
            return super().send(request)
        request = request._replace(request=next(self.venue.numbers))
        self._spawn(self._post(self.gateway, request))
        return request.request

    async def _post(self, gateway: Gateway, action: Submit) -> None:
        try:
            async with asyncio.timeout(1):
                reader, writer = await asyncio.open_connection(gateway.host, gateway.http_port)
        except OSError:
            return self.on_message(wire.Unknown(action.request))
        name, connection, why = f"{self.name}-http", next(self.venue.numbers), "closed"
        connected = Connected(gateway.name, gateway.site, "http", is_sharer=True)
        for message in (connected, wire.Logon(self.session, ()), action):
            self.venue.record.add(message, name, connection)
        try:
            async with asyncio.timeout(_PATIENCE_S):
                status, body = await self._exchange(gateway, action, reader, writer)
            for answer in self._read_answers(status, body, action):
                self.venue.record.add(answer, name, connection)
                self.on_message(answer)
        except (OSError, asyncio.IncompleteReadError) as error:
            why = type(error).__name__
            self.on_message(wire.Unknown(action.request))
        finally:
            writer.transport.abort()
            self.venue.record.add(Disconnected(why), name, connection)

    async def _exchange(
        self, gateway: Gateway, action: Submit, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> tuple[int, bytes]:
        path, fields = request_for(action, self.session, self._naming)
        body = json.dumps(fields)
        writer.write(
            f"POST {path} HTTP/1.1\r\nHost: {gateway.host}:{gateway.http_port}\r\nContent-Type: application/json\r\n"
            f"Authorization: Bearer {self.venue.key}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
        )
        first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().strip().split("\r\n")
        headers = dict(line.split(":", 1) for line in lines)
        return int(first.split()[1]), await reader.readexactly(int(headers.get("content-length", 0)))

    @staticmethod
    def _read_answers(status: int, body: bytes, action: Submit) -> list[object]:
        try:
            return list(answers_in(status, json.loads(body), action.request))
        except (ValueError, KeyError, TypeError) as error:
            return [Trouble(f"{action} got the malformed answer {status} {body!r}: {error!r}")]
