"""Checks depth, trades, candles and tickers against the audit's own books, at the place that each of them states."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from itertools import groupby
from operator import itemgetter
from typing import Any

from .check_matching import Replay
from .evidence import Evidence, Promise, Violations
from .matcher import Book
from .record import LATEST_TRADES, LEVELS, Candles, Depth, Entry, Trades
from .wire import Rows, Side

_SEQUENCE, _TIME, _PRICE, _QUANTITY = itemgetter(0), itemgetter(2), itemgetter(3), itemgetter(4)


def _levels(book: Book, side: int) -> Rows:
    quantities: dict[int, list[int]] = defaultdict(list)
    for order in book.resting:
        if order.side == side:
            quantities[order.price].append(order.open)
    best = sorted(quantities, reverse=side == Side.BUY)[:LEVELS]
    return tuple((price, sum(quantities[price]), len(quantities[price])) for price in best)


class _Market:
    """One instrument's past."""

    def __init__(self, evidence: Evidence, instrument: int, shown_at: set[int]) -> None:
        self._positions: list[int] = []  # by sequence number
        self._trades: list[tuple[Any, ...]] = []
        self._depths: dict[int, tuple[Rows, Rows]] = {0: ((), ())}
        replay = Replay(evidence)
        for action in evidence.shards[evidence.scope.shard_of(instrument)]:
            if (ack := action.ack).instrument == instrument:
                self._positions.append(ack.position)
                takers = (fill for fill in replay.step(action) if not fill.maker)
                self._trades += ((f.sequence, f.fill_index, f.time_micros, f.price, f.quantity, f.side) for f in takers)
                if ack.sequence in shown_at:
                    book = replay.books[instrument]
                    self._depths[ack.sequence] = _levels(book, Side.BUY), _levels(book, Side.SELL)

    def _sequence_at(self, position: int) -> int:
        return bisect_right(self._positions, position)

    def _trades_in(self, after: int, through: int) -> Rows:
        first, end = (bisect_right(self._trades, bound, key=_SEQUENCE) for bound in (after, through))
        return tuple(self._trades[first:end])

    def judge_depth(self, told: Depth) -> Iterator[str]:
        if told.position and told.sequence != self._sequence_at(told.position):
            yield f"the sequence number {self._sequence_at(told.position)}"
        if (told.bids, told.asks) != (due := self._depths.get(told.sequence)):
            yield f"the levels {due}"

    def judge_trades(self, told: Trades, may_start_late: bool) -> Iterator[str]:
        if told.in_stream:
            due = self._trades_in(told.after, told.through)
            if may_start_late and len(told.trades) > len(due):  # With the last fills of the number before.
                due = self._trades_in(told.after - 1, told.through)[-len(told.trades):]
        else:
            due = self._trades_in(self._sequence_at(told.after), self._sequence_at(told.through))[-LATEST_TRADES:]
        if told.trades != due:
            yield f"the trades {due}"

    def judge_candles(self, told: Candles) -> Iterator[str]:
        """A candle with a trade from before since_micros may be short, or missing."""
        width, trades, shown = told.minutes * 60_000_000, self._trades_in(0, told.sequence), set(told.candles)
        first = 0
        while first < len(trades):
            start = _TIME(trades[first]) // width * width
            end = bisect_left(trades, start + width, key=_TIME)
            prices, volume = list(map(_PRICE, trades[first:end])), sum(map(_QUANTITY, trades[first:end]))
            due = start, prices[0], max(prices), min(prices), prices[-1], volume, len(prices)
            same_start = {candle for candle in shown if candle[0] == start}
            is_owed = told.is_whole or end == len(trades) or same_start
            if is_owed and _TIME(trades[first]) >= told.since_micros and same_start != {due}:
                yield f"the candle {due}"
            shown, first = shown - same_start, end
        if shown:
            yield f"none of {shown}"


def _claims(evidence: Evidence) -> Iterator[tuple[int, list[Entry]]]:
    claims = [(e.message.instrument, e) for e in evidence.entries if isinstance(e.message, (Depth, Trades, Candles))]
    for instrument, group in groupby(sorted(claims, key=itemgetter(0)), itemgetter(0)):
        yield instrument, [entry for _, entry in group]


def market_data_is_true(evidence: Evidence) -> Violations:
    """Only a record with an ending knows every action."""
    for instrument, entries in _claims(evidence) if evidence.spans("ending") else ():
        market = _Market(evidence, instrument, {e.message.sequence for e in entries if isinstance(e.message, Depth)})
        streamed: dict[int, int] = {}  # how far each connection's trades have come
        for entry in entries:
            dues: list[str] = []
            if isinstance(told := entry.message, Depth):
                dues += market.judge_depth(told)
            elif isinstance(told, Candles):
                dues += market.judge_candles(told)
            elif isinstance(told, Trades):
                dues += market.judge_trades(told, entry.connection not in streamed)
                if told.after < streamed.get(entry.connection, told.after):
                    dues.append(f"only what follows {streamed[entry.connection]}")
                streamed[entry.connection] = told.through
            yield from ((Promise.MARKET, f"{entry} should have {due}") for due in dues)


def market_queries_are_fresh(evidence: Evidence) -> Violations:
    answers = [(entry, told.instrument, told.position) for entry, told in evidence.each(Depth) if told.position]
    answers += [(entry, told.instrument, told.through) for entry, told in evidence.each(Trades) if not told.in_stream]
    for entry, instrument, position in answers:
        if position < (floor := evidence.acked_before(evidence.scope.shard_of(instrument), evidence.asked_at(entry))):
            yield Promise.FRESH, f"{entry} is before {floor}, which was acked before it was asked for"


CHECKS = (market_data_is_true, market_queries_are_fresh)
