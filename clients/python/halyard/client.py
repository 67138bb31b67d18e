"""The client that programs use."""

import asyncio
import contextlib
import json
import os
import ssl
from collections.abc import AsyncIterator, Callable, Sequence
from pathlib import Path
from typing import Literal

from .amounts import Amount, Quote, text, texts
from .errors import HalyardError, Invalid, Unanswered
from .ids import new_id, wide_tag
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
from .streams import Feed, stop_at_a_bust
from .websocket import Endpoint

# A shard that is down must not hold up the rest.
_READINESS_WAIT_S = 1
# A program that keeps naming a symbol which doesn't exist must not fetch the listing each time.
_RELISTING_PAUSE_S = 1


class Client:
    """One session of one firm. Use it with `async with`. It moves between gateways by itself."""

    def __init__(
        self,
        gateways: Sequence[str],
        key: str,
        session: int = 0,
        *,
        ca_file: str | os.PathLike[str] | None = None,
        on_report: Callable[[Ack | Fill], object] | None = None,
        on_restatement: Callable[[Restated | Bust], object] | None = None,
        on_save: Callable[[str], object] | None = None,
        resume_from: str | None = None,
        cancel_on_disconnect_ms: int | None = None,
        patience_s: float = 1.9,
        query_patience_s: float = 10,
        retry_rejected: bool = False,
        silence_s: float = 0.5,
        share_session: bool = False,
        starts_late: bool = False,
    ) -> None:
        if isinstance(gateways, str) or not gateways:
            raise ValueError("give a list of the gateways' URLs, nearest first")
        if not session and any(each is not None for each in (on_report, on_restatement, on_save)):
            raise ValueError("session 0 has no reports, so its listeners would hear nothing; give a session")
        logon = {"type": "logon", "key": key, "session": session, "cancel_on_disconnect_ms": cancel_on_disconnect_ms}
        logon["program_name"] = wide_tag()
        logon |= {name: True for name, on in (("shares_session", share_session), ("starts_late", starts_late)) if on}
        endpoints = [Endpoint.parse(url) for url in gateways]
        tls = ssl.create_default_context(cadata=Path(ca_file).read_text("utf-8-sig") if ca_file else None)
        self._session = Session(endpoints, tls, logon, silence_s, patience_s, retry_rejected)
        reports, saves = self._session.reports, self._session.save_points
        if on_report is not None:
            reports.on_report = checked("on_report", on_report, saves, must_finish=on_save is not None)
        if on_restatement is None and on_save is not None:
            on_restatement = stop_at_a_bust
        if on_restatement is not None:
            reports.on_restatement = checked("on_restatement", on_restatement, saves, must_finish=on_save is not None)
        if on_save is not None:
            save = checked("on_save", on_save, saves, must_finish=True)
            saves.on_save = lambda: save(self._session.save(reports))
        if resume_from:
            saved = json.loads(resume_from)
            logon["venue_id"] = saved["venue_id"]
            reports.resume(saved)
        self.risk = Risk(self._send)
        self._listing = self._session.listing
        self._query_patience_s = query_patience_s
        self._relisting: asyncio.Task[None] | None = None

    async def __aenter__(self) -> "Client":
        self._task = asyncio.create_task(self._session.run())
        try:
            await self._await_readiness({listed.shard for listed in await self.instruments()})
        except BaseException:
            await self.__aexit__()
            raise
        self._session.hand_over()
        return self

    async def __aexit__(self, *_: object) -> None:
        tasks = [task for task in (self._task, self._relisting) if task]
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)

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
        request: Json = {"type": "mass_quote", "account": account, "quotes": [quote.to_json() for quote in quotes]}
        answer = await self._call(request, client_id, [entry["instrument"] for entry in request["quotes"]])
        assert not isinstance(answer, Ack)
        return [decode(QuoteAnswer, entry) for entry in answer["quotes"]]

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
        request = dict(type="mass_cancel", scope=scope, account=account, session=session, instrument=instrument)
        answer = await self._call(request, client_id, [instrument] if instrument else [])
        assert not isinstance(answer, Ack)
        return int(answer["cancelled"])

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
        async with self._query_limit():
            return await self._listing.fetch()

    async def instrument(self, symbol: str) -> Instrument:
        async with self._query_limit():
            return await self._listing.find(symbol)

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
        saves = self._session.save_points
        on_status = None if on_status is None else checked("on_status", on_status, saves)
        on_notice = None if on_notice is None else checked("on_notice", on_notice, saves)
        feed = Feed(instruments, checked("listener", listener, saves), on_status, on_notice)
        for symbol in instruments:
            if self._listing.shard_of(symbol) is None:
                await self.instrument(symbol)
        self._session.follow(feed)

    def guarded_shards(self) -> frozenset[int]:
        """The shards that have journaled the request for cancel-on-disconnect, as of the latest heartbeat."""
        return self._session.guarded_shards

    async def wait_until_stopped(self) -> None:
        """For a program that only listens. Raises Refused once the client has stopped."""
        await self._session.wait_until(lambda: False)

    async def _await_readiness(self, shards: set[int]) -> None:
        """Orders are rejected until the client has its generation, and their shard's cursor."""
        if self._session.number:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_READINESS_WAIT_S):
                    await self._session.wait_until(lambda: not self._session.obstacle(list(shards), is_cancel=False))

    async def _act(self, kind: str, account: int, symbol: str, client_id: str | None, terms: Json) -> Ack:
        ack = await self._call(terms | dict(type=kind, account=account, instrument=symbol), client_id, [symbol])
        assert isinstance(ack, Ack)
        return ack

    async def _call(self, request: Json, client_id: str | None, symbols: Sequence[str]) -> Ack | Json:
        """The gateway judges a symbol that is new to us, since later calls would pass this one during a lookup."""
        if not self._session.number and request["type"] != "mass_cancel":
            raise Invalid("only a client with a session can send actions")
        request["client_id"] = new_id() if client_id is None else str(client_id)
        shards = [shard for symbol in symbols if (shard := self._listing.shard_of(symbol)) is not None]
        if len(shards) < len(symbols) and (not self._relisting or self._relisting.done()):
            self._relisting = asyncio.create_task(self._relist())
        are_known = shards and len(shards) == len(symbols)
        answer = await self._session.outbox.call(request, sorted(set(shards)) if are_known else self._session.shards)
        self._session.save_points.require_saved()
        return answer

    async def _relist(self) -> None:
        with contextlib.suppress(HalyardError):
            await self.instruments()
            await asyncio.sleep(_RELISTING_PAUSE_S)

    async def _ask(self, kind: str, **fields: str | int | None) -> list[Json]:
        return await self._send({"type": kind, **fields})

    async def _send(self, request: Json, before_send: Callable[[], None] = lambda: None) -> list[Json]:
        async with self._query_limit(request["client_id"] if request["type"] == "change_risk" else None):
            return await self._session.ask(request, before_send)

    @contextlib.asynccontextmanager
    async def _query_limit(self, client_id: str | None = None) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout(self._query_patience_s):
                yield
        except TimeoutError:
            reason = f"no answer in {self._query_patience_s} s ({self._session.last_problem})"
            raise Unanswered(reason, client_id) from None
