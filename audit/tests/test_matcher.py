import unittest

from audit.matcher import Book, Effect
from audit.wire import Kind, Outcome, Side, Submit, Tif


class MatcherTest(unittest.TestCase):
    def setUp(self) -> None:
        self.book = Book()

    def new(self, name: str, account: int, side: int, price: int, quantity: int, tif: int = Tif.GTC) -> Effect:
        return self.book.apply(Submit(0, price, quantity, account, 1, Kind.NEW, side, tif, False, name, ""))

    def amend(self, kind: int, name: str, price: int = 0, quantity: int = 0) -> Effect:
        return self.book.apply(Submit(0, price, quantity, 1, 1, kind, 0, 0, False, f"x{self.book.sequence}", name))

    def test_price_then_time_and_a_larger_replace_goes_to_the_back(self) -> None:
        for name, price in (("a", 100), ("b", 100), ("c", 99)):
            self.new(name, 1, Side.SELL, price, 5)
        self.amend(Kind.REPLACE, "a", 100, 6)
        trades = self.new("t", 2, Side.BUY, 0, 12).trades
        self.assertEqual([(t.maker.key[2], *t[1:3]) for t in trades], [("c", 99, 5), ("b", 100, 5), ("a", 100, 2)])

    def test_own_order_stops_a_taker_and_limits_a_fok(self) -> None:
        for name, account in (("a", 2), ("b", 1), ("c", 2)):
            self.new(name, account, Side.SELL, 100, 5)
        self.assertEqual(self.new("f", 1, Side.BUY, 100, 6, Tif.FOK).outcome, Outcome.CANCELLED_UNFILLED)
        effect = self.new("t", 1, Side.BUY, 100, 6)
        self.assertEqual((effect.outcome, effect.filled), (Outcome.CANCELLED_SELF_TRADE, 5))

    def test_nothing_trades_outside_a_band(self) -> None:
        for name, price in (("a", 90), ("b", 1)):
            self.new(name, 1, Side.BUY, price, 5)
        self.book.band = range(50, 90)
        self.assertEqual(self.new("s", 2, Side.SELL, 60, 1).outcome, Outcome.REFUSED_PRICE_BAND)
        self.book.band = range(90, 111)
        self.assertEqual(self.new("f", 2, Side.SELL, 0, 6, Tif.FOK).filled, 0)
        self.assertEqual([trade.price for trade in self.new("m", 2, Side.SELL, 0, 10).trades], [90])

    def test_replace_counts_what_has_filled(self) -> None:
        self.new("a", 1, Side.SELL, 100, 5)
        self.new("t", 2, Side.BUY, 100, 3)
        self.assertEqual(self.amend(Kind.REPLACE, "a", 100, 3).outcome, Outcome.CANCELLED)

    def test_cancel_overtakes_its_order(self) -> None:
        self.assertEqual(self.amend(Kind.CANCEL, "a").outcome, Outcome.RESERVED)
        self.assertEqual(self.new("a", 1, Side.BUY, 100, 5).outcome, Outcome.CANCELLED_ON_ARRIVAL)
        self.assertEqual(self.amend(Kind.CANCEL, "a").outcome, Outcome.REFUSED_NO_OPEN_ORDER)
