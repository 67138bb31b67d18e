"""Readers of the story's history and market data, who ask once both actions are acked. Each test plants a violation."""

import tempfile
from pathlib import Path

from audit import record
from audit.evidence import Promise
from audit.onlookers import market_data_in
from audit.past import events_in
from audit.record import (
    FILLS_READER, ORDERS_READER, Candles, Connected, Depth, Disconnected, Entry, FreshStart, PastCut, PastEnd,
    PastEvent, Span, Trades,
)
from audit.verdict import judge
from audit.wire import Barrier, Side

from .story import BOUGHT, MADE, SOLD, TAKEN
from .test_checks import StoryTest

_SOLD = PastEvent(0, 1, SOLD._replace(report_number=0))
_BOUGHT = PastEvent(0, 2, BOUGHT._replace(report_number=0, fill_count=0))
_TAKEN = PastEvent(0, 2, TAKEN._replace(report_number=0))
_MADE = PastEvent(0, 1, MADE._replace(report_number=0))
_TRADE = 2, 0, 60, 100, 4, Side.BUY
_CANDLE = 0, 100, 100, 100, 100, 4, 1


class ReaderTest(StoryTest):
    def read(self, client: str, **messages: object) -> None:
        """On a new connection, after all that the story has so far."""
        connection = 100 + len(self.story)
        for name, message in ((f"request {connection}", Connected("west-feed-1", "west", "http")), *messages.items()):
            self.story[name] = Entry(len(self.story) / 100, client, connection, message)


class HistoryTest(ReaderTest):
    def setUp(self) -> None:
        super().setUp()
        self.read(ORDERS_READER, first=_SOLD)
        self.read(ORDERS_READER, second=_BOUGHT, taker=_TAKEN, maker=_MADE, end=PastEnd())
        self.read(FILLS_READER, paged_maker=_MADE, paged_taker=_TAKEN, last_page=PastEnd())

    def test_whole_history_passes_also_from_a_file(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            record.save(list(self.story.values()), Path(folder, "record"))
            self.assertEqual(judge(record.load(Path(folder, "record")))[1], {})

    def test_cursor_skips_an_event(self) -> None:
        self.drop("second")
        self.assertEqual(self.broken(), {Promise.HISTORY})

    def test_trade_comes_before_its_order(self) -> None:
        self.story["second"] = self.story["second"]._replace(time=self.story["taker"].time + 0.001)
        self.assertEqual(self.broken(), {Promise.HISTORY})

    def test_cursor_repeats_a_fill(self) -> None:
        self.read(FILLS_READER, again=_MADE)
        self.assertEqual(self.broken(), {Promise.HISTORY})

    def test_last_page_lacks_an_acked_fill(self) -> None:
        self.drop("paged_taker", "paged_maker")
        self.assertEqual(self.broken(), {Promise.HISTORY})

    def test_fill_has_the_wrong_price(self) -> None:
        self.change("maker", report=MADE._replace(report_number=0, price=101))
        self.assertEqual(self.broken(), {Promise.HISTORY})

    def test_fill_has_the_wrong_session(self) -> None:
        self.change("paged_maker", session=2)
        self.assertEqual(self.broken(), {Promise.HISTORY})

    def test_only_an_override_cuts_and_what_was_kept_comes_again(self) -> None:
        self.read(FILLS_READER, cut=PastCut(0, 3), taker_again=_TAKEN, maker_again=_MADE, complete=PastEnd())
        self.assertEqual(self.broken(), {Promise.HISTORY})
        self.add(0.5, Span("fault", "resume north west", 0.4))
        self.assertEqual(self.broken(), set())
        self.drop("taker_again", "maker_again")
        self.assertEqual(self.broken(), {Promise.HISTORY})

    def test_a_trade_becomes_the_takers_fill_and_then_the_makers(self) -> None:
        trade = {
            "type": "trade", "instrument": "AUDIT1", "shard": 0, "position": "4", "epoch": 2, "sequence": "2",
            "time_micros": "60", "trade_id": "1-2-0", "price": "5.00", "quantity": "40", "taker_side": "buy",
            "buyer": {"account": 8, "session": 2, "client_id": "b", "order_id": "2", "open_quantity": "0"},
            "seller": {"account": 7, "session": 1, "client_id": "s", "order_id": "1", "open_quantity": "60"},
        }
        self.assertEqual(list(events_in(trade)), [_TAKEN, _MADE])
        with self.assertRaises(ValueError):
            list(events_in(trade | {"trade_id": "1-3-0"}))


class MarketDataTest(ReaderTest):
    def setUp(self) -> None:
        super().setUp()
        self.read("asker", depth=Depth(1, 2, 4, (), ((100, 6, 1),)))
        self.read("asker", trades=Trades(1, 0, 4, False, (_TRADE,)))
        self.read("asker", candles=Candles(1, 2, 0, 1, True, (_CANDLE,)))
        self.read(
            "watcher", old_depth=Depth(1, 1, 0, (), ((100, 10, 1),)), no_trades=Trades(1, 0, 1, True, ()),
            new_trades=Trades(1, 1, 2, True, (_TRADE,)), ticker=Candles(1, 2, 0, 1440, False, (_CANDLE,)),
        )

    def test_true_data_passes(self) -> None:
        self.assertEqual(self.broken(), set())

    def test_depth_misses_a_trade(self) -> None:
        self.change("depth", asks=((100, 10, 1),))
        self.assertEqual(self.broken(), {Promise.MARKET})

    def test_old_depth_claims_a_new_position(self) -> None:
        self.change("depth", sequence=1, asks=((100, 10, 1),))
        self.assertEqual(self.broken(), {Promise.MARKET})

    def test_depth_is_true_and_stale(self) -> None:
        self.change("depth", sequence=1, position=3, asks=((100, 10, 1),))
        self.assertEqual(self.broken(), {Promise.FRESH})

    def test_trades_are_true_and_stale(self) -> None:
        self.change("trades", through=3, trades=())
        self.assertEqual(self.broken(), {Promise.FRESH})

    def test_list_lacks_a_trade(self) -> None:
        self.change("trades", trades=())
        self.assertEqual(self.broken(), {Promise.MARKET})

    def test_stream_lacks_a_trade(self) -> None:
        self.change("new_trades", trades=())
        self.assertEqual(self.broken(), {Promise.MARKET})

    def test_stream_repeats_a_trade(self) -> None:
        self.change("no_trades", through=2, trades=(_TRADE,))
        self.assertEqual(self.broken(), {Promise.MARKET})

    def test_ticker_counts_a_trade_twice(self) -> None:
        self.change("ticker", candles=((*_CANDLE[:5], 8, 2),))
        self.assertEqual(self.broken(), {Promise.MARKET})

    def test_candle_of_a_minute_without_trades(self) -> None:
        self.change("candles", candles=(_CANDLE, (60_000_000, *_CANDLE[1:])))
        self.assertEqual(self.broken(), {Promise.MARKET})

    def test_only_a_node_that_says_so_may_lack_a_candle(self) -> None:
        self.change("candles", candles=())
        self.assertEqual(self.broken(), {Promise.MARKET})
        self.change("candles", since_micros=61)
        self.assertEqual(self.broken(), set())

    def test_both_forms_of_depth_are_read(self) -> None:
        both = {"instrument": "AUDIT1", "sequence": "2", "bids": []}
        told = both | {"type": "market_depth", "asks": [["5.00", "60", 1]]}
        answer = both | {"type": "depth", "position": "4", "asks": [{"price": "5.00", "quantity": "60", "orders": 1}]}
        self.assertEqual(market_data_in(told), Depth(1, 2, 0, (), ((100, 6, 1),)))
        self.assertEqual(market_data_in(answer), self.story["depth"].message)


class StartTest(StoryTest):
    def start(self, session: int, position: int, asked_before: str, granted_before: str) -> set[Promise]:
        asked, granted = (self.story[name].time - 0.001 for name in (asked_before, granted_before))
        self.story["start"] = Entry(1, "west-gateway-1", 0, FreshStart("feed", session, 0, position, asked, granted))
        return self.broken()

    def test_action_between_request_and_answer_may_be_shown_or_not(self) -> None:
        self.assertEqual(self.start(0, 2, "sell", "buy"), set())
        self.assertEqual(self.start(0, 4, "sell", "buy"), set())

    def test_action_sent_after_the_answer_is_skipped(self) -> None:
        self.assertEqual(self.start(0, 4, "subscribe", "sell"), {Promise.STARTED})

    def test_another_sessions_action_is_rightly_skipped(self) -> None:
        self.assertEqual(self.start(2, 4, "subscribe", "sell"), set())

    def test_action_acked_before_the_request_is_shown(self) -> None:
        self.assertEqual(self.start(0, 2, "added", "buy"), {Promise.STARTED})


class FreshAndPromptTest(StoryTest):
    def test_snapshot_lacks_what_was_acked_before_its_subscription(self) -> None:
        self.change("book", position=3, sequences=((1, 1),), orders=((1, 1, 100, 10, 1, Side.SELL),))
        self.assertIn(Promise.FRESH, self.broken())

    def test_barrier_has_no_answer(self) -> None:
        self.add(1, Barrier(50, 0), 1)
        self.add(3.1, Disconnected("closed"), 1)
        self.assertEqual(self.broken(), {Promise.ANSWERED})
