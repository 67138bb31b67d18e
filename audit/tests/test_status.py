"""The faultless record's feed is told of halts, at position 3 between its sell and its buy."""

from audit.evidence import Promise
from audit.wire import FeedState, Outcome, SnapshotPart, SnapshotStatuses, TradingState

from .test_checks import StoryTest

_HALT = FeedState(3, 55, 1, 1, TradingState.HALTED)


class StatusTest(StoryTest):
    def setUp(self) -> None:
        super().setUp()
        self.change("feed connects", "feed returns", hears_status=True)

    def tell(self, *messages: object) -> None:
        for message in messages:
            self.story[f"added {len(self.story)}"] = self.story["added again"]._replace(message=message)

    def test_trade_that_follows_a_halt(self) -> None:
        self.assertEqual(self.broken(), set())
        self.tell(_HALT)
        self.assertEqual(self.broken(), {Promise.STATUS})

    def test_refusal_with_no_halt_on_the_feed(self) -> None:
        self.change("bought", outcome=Outcome.REFUSED_HALTED)
        self.assertIn(Promise.STATUS, self.broken())
        self.tell(_HALT)
        self.assertNotIn(Promise.STATUS, self.broken())

    def test_snapshot_that_leaves_out_a_halt(self) -> None:
        self.change("bought", outcome=Outcome.REFUSED_HALTED)
        first, last = (SnapshotPart(3, 0, is_first, not is_first, 0, (), ()) for is_first in (True, False))
        self.tell(first, SnapshotStatuses(0, ((1, 1, 1, 1, TradingState.HALTED),)), last)
        self.assertNotIn(Promise.STATUS, self.broken())
        self.tell(first, last)
        self.assertIn(Promise.STATUS, self.broken())

    def test_change_at_the_position_of_an_action(self) -> None:
        self.tell(_HALT._replace(state=TradingState.OPEN))
        self.assertEqual(self.broken(), set())
        self.tell(_HALT._replace(state=TradingState.OPEN, position=2))
        self.assertEqual(self.broken(), {Promise.STATUS})
