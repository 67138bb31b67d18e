"""A mass cancel and a halt are added to the faultless record, and then spoiled."""

from audit.evidence import Promise
from audit.record import Span
from audit.wire import CancelCause, Kind, MassCancel, MassCancelled, Outcome, Reach, Unknown

from .story import SOLD
from .test_checks import StoryTest


class ControlsTest(StoryTest):
    def sweep(self, account: int, count: int, cancels: bool) -> None:
        """At positions 5 to 7, while account 7's sell rests."""
        self.drop("feed ends")  # so that the feed needn't show the cancel
        self.add(9.0, MassCancel(50, account, 1, Reach.ACCOUNT, "m"), 1)
        self.add(9.2, MassCancelled(50, False, ((5, 7, count, 2, 0),)), 1)
        if cancels:
            cancel = SOLD._replace(
                position=6, report_number=3, sequence=3, epoch=2, kind=Kind.CANCEL, outcome=Outcome.CANCELLED,
                open_quantity=0, filled_quantity=4, client_id="", ref_id="s", cancel_cause=CancelCause.MASS_CANCEL,
            )
            self.add(9.1, cancel, 1)

    def test_mass_cancel_that_takes_what_it_covers(self) -> None:
        self.sweep(7, 1, True)
        self.assertEqual(self.broken(), set())

    def test_mass_cancel_that_leaves_an_order(self) -> None:
        self.sweep(7, 0, False)
        self.assertEqual(self.broken(), {Promise.SWEPT})

    def test_mass_cancel_that_takes_another_accounts_order(self) -> None:
        self.sweep(8, 0, True)
        self.assertEqual(self.broken(), {Promise.SWEPT})

    def test_mass_cancel_that_miscounts(self) -> None:
        self.sweep(7, 2, True)
        self.assertEqual(self.broken(), {Promise.SWEPT})

    def test_mass_cancel_that_runs_twice(self) -> None:
        self.sweep(7, 1, True)
        self.add(9.3, MassCancel(51, 7, 1, Reach.ACCOUNT, "m"), 1)
        self.add(9.4, MassCancelled(51, True, ((8, 9, 0, 2, 0),)), 1)
        self.assertEqual(self.broken(), {Promise.SWEPT})

    def test_mass_cancel_answered_late(self) -> None:
        self.sweep(7, 1, True)
        self.add(6.9, MassCancel(49, 7, 1, Reach.ACCOUNT, "m"), 1)
        self.add(8.8, Unknown(49), 1)
        self.assertEqual(self.broken(), set())
        self.add(6.7, MassCancel(48, 7, 1, Reach.ACCOUNT, "m"), 1)
        self.add(8.8, Unknown(48), 1)
        self.assertEqual(self.broken(), {Promise.ANSWERED})

    def test_trade_within_a_halt(self) -> None:
        self.add(9, Span("closed", "1", self.story["sold"].time))
        self.assertEqual(self.broken(), {Promise.HALTED})

    def test_refusal_is_allowed_only_near_a_halt(self) -> None:
        self.change("bought", outcome=Outcome.REFUSED_HALTED)
        self.assertIn(Promise.HALTED, self.broken())
        self.add(9, Span("closing", "1", self.story["sold"].time))
        self.assertNotIn(Promise.HALTED, self.broken())
