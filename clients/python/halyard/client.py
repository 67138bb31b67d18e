"""The client that programs use."""

import asyncio
import contextlib
import json
import os
import ssl
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Literal

from .amounts import Amount, Quote, text, texts
from .errors import Invalid, Rejected, Unanswered
from .ids import new_id
from .listeners import checked
from .messages import (
    Ack,
    Bust,
    Depth,
    Fill,
    Instrument,
    Json,
    Notice,
    OpenOrder,
    OrderStatus,
    QuoteAnswer,
    Restated,
    SelfTrade,
    Side,
    Snapshot,
    StatusChange,
    TimeInForce,
    Trade,
    TradingStatus,
    Update,
    decode,
)
from .risk import Risk
from .session import Session
from .streams import Feed
from .submission import Submission, mass_cancel, mass_quote
from .websocket import Endpoint

# A shard that is down must not hold up the rest.
_CURSOR_WAIT_S = 1


class Client:
    """One session of one firm. Use it with `async with`. It moves between gateways by itself."""

    def __init__(
        self,
        gateways: Sequence[str],
        key: str,
        session: int = 0,
        *,
        ca_file: str | os.PathLike[str] | None = None,
        on_report: Callable[[Ack | Fill], object] = lambda report: None,
        on_restatement: Callable[[Restated | Bust], object] | None = None,
        on_save: Callable[[str], object] | None = None,
        resume_from: str | None = None,
        cancel_on_disconnect_ms: int | None = None,
        patience_s: float = 1.9,
        query_patience_s: float = 10,
        retry_rejected: bool = False,
        silence_s: float = 0.5,
        share_session: bool = False,
    ) -> None:
        if isinstance(gateways, str) or not gateways:
            raise ValueError("give a list of the gateways' URLs, nearest first")
        logon = {"type": "logon", "key": key, "session": session, "cancel_on_disconnect_ms": cancel_on_disconnect_ms}
        logon["started_micros"] = time.time_ns() // 1000
        logon["restatements"] = True
        endpoints = [Endpoint.parse(url) for url in gateways]
        tls = ssl.create_default_context(cadata=Path(ca_file).read_text("utf-8-sig") if ca_file else None)
        saves = on_save is not None
        self._session = Session(endpoints, tls, logon, silence_s, checked("on_report", on_report, saves), share_session)
        if on_restatement is not None:
            self._session.reports.on_restatement = checked("on_restatement", on_restatement, saves)
        if on_save is not None:
            save = checked("on_save", on_save, must_finish=True)
            self._session.save_points.on_save = lambda: save(self._session.save(self._session.reports))
        self.risk = Risk(self._send)
        self._patience_s = patience_s
        self._query_patience_s = query_patience_s
        self._retry_rejected = retry_rejected
        self._listing: dict[str, Instrument] = {}
        self._listing_is_whole = False
        # As acks have shown them, for the symbols that the listing lacks.
        self._new_symbols_shards: dict[str, int] = {}
        # The latest answer alone, and the logon that gave it. A resume may lose a listing, and ends every logon.
        self._latest_listing: dict[str, Instrument] = {}
        self._listed_in_logon = 0
        if resume_from:
            saved = json.loads(resume_from)
            self._session.logon["venue_id"] = saved["venue_id"]
            self._session.reports.resume(saved)
            self._session.stakes.on_resume()

    async def __aenter__(self) -> "Client":
        self._task = asyncio.create_task(self._session.run())
        try:
            await self._await_cursors({listed.shard for listed in await self.instruments()})
        except BaseException:
            await self.__aexit__()
            raise
        self._session.hand_over()
        return self

    async def __aexit__(self, *_: object) -> None:
        self._task.cancel()
        await asyncio.wait([self._task])

    async def new(
        self,
        account: int,
        instrument: str,
        side: Side,
        quantity: Amount,
        price: Amount | Literal["market"],
        time_in_force: TimeInForce = "gtc",
        *,
        client_id: str | None = None,
        stop_price: Amount | None = None,
        peak: Amount | None = None,
        expires_micros: int | None = None,
        self_trade: SelfTrade | None = None,
    ) -> Ack:
        terms = {"side": side, "quantity": text(quantity), "price": text(price), "time_in_force": time_in_force}
        terms |= texts(stop_price=stop_price, peak=peak, expires_micros=expires_micros, self_trade=self_trade)
        return await self._act("new", account, instrument, client_id, terms)

    async def cancel(self, account: int, instrument: str, ref_id: str, *, client_id: str | None = None) -> Ack:
        return await self._act("cancel", account, instrument, client_id, {"ref_id": ref_id})

    async def reduce(
        self, account: int, instrument: str, ref_id: str, by: Amount, *, client_id: str | None = None
    ) -> Ack:
        return await self._act("reduce", account, instrument, client_id, {"ref_id": ref_id, "quantity": text(by)})

    async def replace(
        self,
        account: int,
        instrument: str,
        ref_id: str,
        total: Amount,
        price: Amount,
        *,
        client_id: str | None = None,
        stop_price: Amount | None = None,
    ) -> Ack:
        """The total counts what has filled."""
        terms = {"ref_id": ref_id, "quantity": text(total), "price": text(price)} | texts(stop_price=stop_price)
        return await self._act("replace", account, instrument, client_id, terms)

    async def mass_quote(
        self, account: int, quotes: Sequence[Quote], *, client_id: str | None = None
    ) -> list[QuoteAnswer]:
        """Sets up to 100 instruments' quotes. Each succeeds or fails by itself, and none is sent again."""
        if not self._session.logon["session"]:
            raise Invalid("only a client with a session can send actions")
        request: Json = {"type": "mass_quote", "account": account, "quotes": [quote.to_json() for quote in quotes]}
        parts = await self._send(request | {"client_id": _id_or_fresh(client_id)})
        return [decode(QuoteAnswer, answer) for answer in parts[0]["quotes"]]

    async def mass_cancel(
        self,
        scope: Literal["account", "session", "firm", "quotes"],
        *,
        account: int | None = None,
        session: int | None = None,
        instrument: str | None = None,
        client_id: str | None = None,
    ) -> int:
        """Returns how many orders it cancelled."""
        client_id = _id_or_fresh(client_id)
        parts = await self._ask(
            "mass_cancel", scope=scope, account=account, session=session, instrument=instrument, client_id=client_id
        )
        return int(parts[0]["cancelled"])

    async def status(self, account: int, instrument: str, client_id: str) -> OrderStatus:
        parts = await self._ask("order_status", account=account, instrument=instrument, client_id=client_id)
        return decode(OrderStatus, parts[0])

    async def open_orders(self, account: int | None = None, instrument: str | None = None) -> list[OpenOrder]:
        parts = await self._ask("open_orders", account=account, instrument=instrument)
        orders: list[OpenOrder] = []
        for part in parts:
            orders += [decode(OpenOrder, order) for order in part.pop("orders")]
            await asyncio.sleep(0)  # A long list must not hold up the pings.
        return orders

    async def depth(self, instrument: str, levels: int = 10) -> Depth:
        return decode(Depth, (await self._ask("depth", instrument=instrument, levels=levels))[0])

    async def trades(self, instrument: str, limit: int = 100) -> list[Trade]:
        parts = await self._ask("trades", instrument=instrument, limit=limit)
        return [decode(Trade, trade) for trade in parts[0]["trades"]]

    async def instruments(self) -> list[Instrument]:
        answer = (await self._ask("instruments"))[0]
        listed = [decode(Instrument, entry) for entry in answer["instruments"]]
        self._listing_is_whole = not answer.get("missing_shards")
        self._latest_listing = {entry.instrument.upper(): entry for entry in listed}
        self._listed_in_logon = self._session.logon_count
        self._listing.update(self._latest_listing)
        return listed

    async def instrument(self, symbol: str) -> Instrument:
        if self._listed_in_logon != self._session.logon_count or symbol.upper() not in self._latest_listing:
            await self.instruments()
        return self._find(self._latest_listing, symbol)

    async def trading_status(self, instrument: str | None = None) -> list[TradingStatus]:
        """The state and limits of one instrument, or of all."""
        parts = await self._ask("trading_status", instrument=instrument)
        return [decode(TradingStatus, status) for status in parts[0]["statuses"]]

    async def subscribe(
        self,
        instruments: Sequence[str],
        listener: Callable[[Snapshot | Update], object],
        on_status: Callable[[StatusChange], object] | None = None,
        on_notice: Callable[[Notice], object] | None = None,
    ) -> None:
        """Follows the public feed, in place of any earlier subscription. No instruments means all."""
        on_status = None if on_status is None else checked("on_status", on_status)
        on_notice = None if on_notice is None else checked("on_notice", on_notice)
        feed = Feed(instruments, checked("listener", listener), on_status, on_notice)
        for symbol in instruments:
            await self._look_up(symbol)
        self._session.follow(feed)

    async def wait_until_stopped(self) -> None:
        """For a program that only listens. Raises Refused once the client has stopped."""
        await self._session.wait_until(lambda: False)

    async def _await_cursors(self, shards: set[int]) -> None:
        """Orders for a shard are rejected until its cursor has come."""
        if self._session.logon["session"]:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_CURSOR_WAIT_S):
                    await self._session.wait_until(lambda: shards <= self._session.reports.cursors.keys())

    async def _look_up(self, symbol: str) -> Instrument:
        if symbol.upper() not in self._listing:
            await self.instruments()  # It may have been listed since.
        return self._find(self._listing, symbol)

    def _find(self, listing: dict[str, Instrument], symbol: str) -> Instrument:
        if symbol.upper() in listing:
            return listing[symbol.upper()]
        if self._listing_is_whole:
            raise Invalid(f"there is no instrument {symbol!r}")
        raise Rejected("unreachable", "")

    async def _act(self, kind: str, account: int, symbol: str, client_id: str | None, terms: Json) -> Ack:
        if not self._session.logon["session"]:
            raise Invalid("only a client with a session can send actions")
        request = terms | dict(type=kind, account=account, instrument=symbol, client_id=_id_or_fresh(client_id))
        with self._session.overtaking.place_for(request) as place:
            # The gateway judges a symbol that is new to us, since later calls would pass this one during a lookup.
            listed = self._listing.get(symbol.upper())
            shard = listed.shard if listed else self._new_symbols_shards.get(symbol.upper())
            submission = Submission(self._session, request, place, shard, self._patience_s, self._retry_rejected)
            try:
                async with asyncio.timeout(self._session.lateness.shorten(self._patience_s)):
                    ack = await submission.run()
            except TimeoutError:
                raise submission.failure() from None
            self._session.overtaking.on_ack(request, place, ack)
            if not listed:
                self._new_symbols_shards[symbol.upper()] = ack.shard
            return ack

    async def _ask(self, kind: str, **fields: str | int | None) -> list[Json]:
        return await self._send({"type": kind, **fields})

    async def _send(self, request: Json) -> list[Json]:
        kind = request["type"]
        is_action = kind in ("mass_cancel", "mass_quote")
        client_id = str(request["client_id"]) if is_action or kind == "change_risk" else None
        patience_s = self._patience_s if is_action else self._query_patience_s
        try:
            async with asyncio.timeout(self._session.lateness.shorten(patience_s) if is_action else patience_s):
                if kind == "mass_quote":
                    return await mass_quote(self._session, request, patience_s)
                return await (mass_cancel(self._session, request) if is_action else self._session.ask(request))
        except TimeoutError:
            raise Unanswered(f"no answer in {patience_s} s ({self._session.last_problem})", client_id) from None


def _id_or_fresh(client_id: str | None) -> str:
    return new_id() if client_id is None else str(client_id)
