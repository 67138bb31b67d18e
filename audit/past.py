"""Readers of the firm's past over HTTP, which take their cursor from gateway to gateway."""

import asyncio
import json
from collections.abc import Iterator
from typing import Any
from urllib.parse import urlencode

from .clients import Venue
from .decimals import instrument_of
from .fetch import Exchange, converse
from .record import FILLS_READER, ORDERS_READER, PastCut, PastEnd, PastEvent
from .web import ack_in, fill_in
from .wire import Side


def _fill_event(told: Any) -> PastEvent:
    if told["trade_id"] != f"{instrument_of(told['instrument'])}-{told['sequence']}-{told['fill_index']}":
        raise ValueError(f"{told} has another trade's ID")
    return PastEvent(told["shard"], told["session"], fill_in(told | {"report_number": 0, "repeat": False}))


def events_in(told: Any) -> Iterator[PastEvent]:
    """Of one event of docs/clearing.md."""
    if told["type"] == "order":
        ack = ack_in({"ref_id": None} | told | {"fill_count": 0})
        yield PastEvent(told["shard"], told["session"], ack._replace(repeat=False))
        return
    taker, index = Side[told["taker_side"].upper()], int(told["trade_id"].rpartition("-")[2])
    for side in (taker, Side(1 - taker)):
        more = {"side": side.name, "maker": side != taker, "fill_index": index}
        yield _fill_event(told | told[("buyer", "seller")[side]] | more)


class _Reader:
    name: str
    path: str

    def __init__(self, venue: Venue) -> None:
        self._venue = venue
        self._cursor = ""
        self._positions = dict.fromkeys(range(venue.scope.shards), 0)
        self._asked = self._complete_as_of = 0.0

    def behind(self, time: float) -> int:
        """0 once it has been told that it has all from before that time."""
        lacking = sum(max(0, position - self._positions[shard]) for shard, position in self._venue.latest.items())
        return 0 if self._complete_as_of > time else 1 + lacking

    async def run(self) -> None:
        while True:
            await converse(self._venue, self.name, self._venue.chance.choice(self._venue.gateways), self._talk)
            await asyncio.sleep(0.1 if self._complete_as_of == self._asked else 0.01)

    async def _talk(self, exchange: Exchange) -> None:
        self._asked = self._venue.record.now()
        status, told = await exchange.ask(self.path + (f"?{urlencode({'cursor': self._cursor})}" * bool(self._cursor)))
        if status == 400 and told.get("cuts"):
            for cut in told["cuts"]:
                exchange.note(PastCut(cut["shard"], int(cut["position"])))
            self._cursor = told["cursor"]
        else:
            await self._read(exchange, exchange.accept(status, told))

    async def _read(self, exchange: Exchange, body: Any) -> None:
        raise NotImplementedError

    def _take(self, exchange: Exchange, events: list[PastEvent], batch: Any) -> None:
        for event in events:
            exchange.note(event)
            self._positions[event.shard] = event.report[0]
        self._cursor = batch["cursor"]
        if not batch["more"] and self._complete_as_of < self._asked:
            self._complete_as_of = self._asked
            exchange.note(PastEnd())


class OrderReader(_Reader):
    """It leaves each stream soon, and at times in the middle of catching up."""

    name, path = ORDERS_READER, "/v1/firm/orders"

    async def _read(self, exchange: Exchange, body: Any) -> None:
        leaves = self._asked + self._venue.chance.choice((0, 1, 3))
        while (batch := json.loads(await exchange.next_line()))["type"] == "batch":
            self._take(exchange, [event for told in batch["events"] for event in events_in(told)], batch)
            if self._venue.record.now() > leaves:
                return


class FillPager(_Reader):
    name, path = FILLS_READER, "/v1/fills"

    async def _read(self, exchange: Exchange, body: Any) -> None:
        self._take(exchange, list(map(_fill_event, body["fills"])), body)
