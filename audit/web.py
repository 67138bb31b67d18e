"""A trader whose requests go over HTTP. They and their answers are recorded as the binary messages that they mean."""

from collections.abc import Iterator
from typing import Any
from urllib.parse import urlencode

from . import wire
from .clients import Spawn, Trader, Venue
from .decimals import instrument_of, lots_in, price_text, quantity_text, symbol_of, ticks_in
from .dialect import Dialect, Holding
from .fetch import Exchange, converse
from .naming import Naming
from .wire import SITES, Ack, CancelCause, Cause, Fill, Kind, Outcome, Side, Submit, Tif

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


def query_of(request: wire.StatusRequest | wire.OpenOrdersRequest) -> dict[str, object]:
    fields: dict[str, object] = {"instrument": symbol_of(request.instrument)}
    fields |= {"account": request.account} if request.account else {}
    return fields | ({"client_id": request.client_id} if isinstance(request, wire.StatusRequest) else {})


def side_in(told: Any) -> int:
    return Side[(told["side"] or "buy").upper()]


def fill_in(told: Any) -> wire.Fill:
    return wire.Fill(
        int(told["position"]), int(told["report_number"]), int(told["sequence"]), int(told["time_micros"]),
        int(told["order_id"]), ticks_in(told["price"]), lots_in(told["quantity"]), lots_in(told["open_quantity"]),
        told["epoch"], told["account"], instrument_of(told["instrument"]), told["fill_index"], side_in(told),
        told["maker"], told["repeat"], told["client_id"],
    )


def status_in(told: Any) -> wire.StatusReply:
    return wire.StatusReply(
        int(told["request"]), int(told["position"]), int(told["order_id"]), ticks_in(told["price"]),
        lots_in(told["open_quantity"]), lots_in(told["filled_quantity"]), side_in(told),
        wire.Status[told["status"].upper()],
    )


def open_orders_in(told: Any) -> wire.OpenOrders:
    return wire.OpenOrders(int(told["request"]), int(told["position"]), told["shard"], told["last"], tuple(
        (int(o["order_id"]), ticks_in(o["price"]), lots_in(o["open_quantity"]), lots_in(o["filled_quantity"]),
         o["account"], instrument_of(o["instrument"]), o["session"], side_in(o), o["client_id"])
        for o in told["orders"]
    ))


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
        request = request._replace(request=next(self.venue.numbers))
        self._spawn(self._send_over_http(request))
        return request.request

    async def _send_over_http(self, request: wire.Request) -> None:
        async def talk(exchange: Exchange) -> None:
            exchange.note(wire.Logon(self.session, ()))
            exchange.note(request)
            for answer in await self._answers(exchange, request):
                exchange.note(answer)
                self.on_message(answer)

        if not await converse(self.venue, f"{self.name}-http", self.gateway, talk):
            self.on_message(wire.Unknown(request.request))

    async def _answers(self, exchange: Exchange, request: wire.Request) -> list[object]:
        if isinstance(request, Submit):
            status, told = await exchange.ask(*request_for(request, self.session, self._naming))
            return list(answers_in(status, told, request.request))
        assert isinstance(request, (wire.StatusRequest, wire.OpenOrdersRequest))
        query, number = urlencode(query_of(request)), {"request": request.request}
        if isinstance(request, wire.StatusRequest):
            return [status_in(await exchange.get(f"/v1/orders/status?{query}") | number)]
        told = await exchange.get(f"/v1/orders?{query}")
        (shard,) = told["positions"]
        return [open_orders_in(told | shard | number | {"last": True})]
