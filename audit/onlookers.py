"""People who look at the market data of docs/market-data.md, at gateways and at feed nodes."""

import asyncio
import functools
import json
from collections.abc import Callable
from typing import Any

from .clients import Spawn, Venue
from .decimals import instrument_of, lots_in, symbol_of, ticks_in
from .fetch import Exchange, converse
from .record import LATEST_TRADES, LEVELS, Candles, Depth, Trades
from .wire import Rows, Side

_DAY_MINUTES = 1440
_ASKING_GAP_S = 0.05
_ROUTES = (f"depth?levels={LEVELS}&", f"trades?limit={LATEST_TRADES}&", "candles?", "ticker?")
_CHANNELS = ("depth", "trades", "candles", "ticker")


def _levels(levels: Any) -> Rows:
    rows = (row if isinstance(row, list) else (row["price"], row["quantity"], row["orders"]) for row in levels)
    return tuple((ticks_in(price), lots_in(quantity), orders) for price, quantity, orders in rows)


def _depth(instrument: int, told: Any) -> Depth:
    position = int(told.get("position", 0))
    return Depth(instrument, int(told["sequence"]), position, _levels(told["bids"]), _levels(told["asks"]))


def _trades(instrument: int, told: Any) -> Trades:
    trades = tuple(
        (int(t["sequence"]), t["fill_index"], int(t["time_micros"]), ticks_in(t["price"]), lots_in(t["quantity"]),
         Side[t["taker_side"].upper()])
        for t in told["trades"]
    )
    if "position" in told:
        return Trades(instrument, int(told["after_position"]), int(told["position"]), False, trades[::-1])
    return Trades(instrument, int(told["first_sequence"]) - 1, int(told["sequence"]), True, trades)


def _candles(instrument: int, told: Any) -> Candles:
    minutes, candles = 1, told.get("candles")
    if candles is None:
        minutes, candles = _DAY_MINUTES, [told["day"]] if told["day"] else []
        if candles and told["last_price"] != told["day"]["close"]:
            raise ValueError(f"the last price of {told} is not its day's close")
    rows = tuple(
        (int(c["start_micros"]), *(ticks_in(c[price]) for price in ("open", "high", "low", "close")),
         lots_in(c["volume"]), int(c["trades"]))
        for c in candles
    )
    is_whole = told["type"] == "candles"
    return Candles(instrument, int(told["sequence"]), int(told["since_micros"]), minutes, is_whole, rows)


_READERS: dict[str, Callable[[int, Any], object]] = {
    "depth": _depth, "trades": _trades, "candles": _candles, "ticker": _candles,
}


def market_data_in(told: Any) -> object:
    """Of an answer or a stream's message."""
    return _READERS[told["type"].removeprefix("market_")](instrument_of(told["instrument"]), told)


async def ask_around(venue: Venue, spawn: Spawn) -> None:
    async def ask(path: str, exchange: Exchange) -> None:
        exchange.note(market_data_in(await exchange.get(path)))

    async def visit() -> None:
        route, instrument = venue.chance.choice(_ROUTES), venue.chance.choice(venue.scope.instruments)
        talk = functools.partial(ask, f"/v1/{route}instrument={symbol_of(instrument)}")
        await converse(venue, "asker", venue.chance.choice(venue.market_nodes), talk)

    while True:
        spawn(visit())
        await asyncio.sleep(_ASKING_GAP_S)


async def watch_streams(venue: Venue) -> None:
    query = [f"instruments={symbol_of(i)}" for i in venue.scope.instruments] + [f"channels={c}" for c in _CHANNELS]

    async def watch(exchange: Exchange) -> None:
        await exchange.get(f"/v1/market?levels={LEVELS}&interval_ms=500&{'&'.join(query)}")
        leaves = venue.record.now() + venue.chance.uniform(1, 10)
        while venue.record.now() < leaves:
            if (line := await exchange.next_line()).startswith(b"data:"):
                if "instrument" in (told := json.loads(line.removeprefix(b"data:"))):
                    exchange.note(market_data_in(told))

    while True:
        await converse(venue, "watcher", venue.chance.choice(venue.market_nodes), watch)
        await asyncio.sleep(0.05)
