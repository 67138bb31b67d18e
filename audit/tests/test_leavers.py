"""North's session asks for cancel-on-disconnect, and its sell rests until the venue cancels it."""

from audit.evidence import Promise
from audit.record import Span
from audit.verdict import judge
from audit.wire import CancelCause, CancelOnDisconnect, Kind, Outcome, Tif

from .story import BUY, SOLD
from .test_checks import StoryTest


class LeaversTest(StoryTest):
    def setUp(self) -> None:
        super().setUp()
        self.drop("feed ends")  # so that the feed needn't show what follows
        self.story["option"] = self.story["north logs on"]._replace(message=CancelOnDisconnect(2000))
        self.sequence, self.south_reports = 2, 2

    def sequenced(self, second: float, epoch: int, connection: int, **fields: object) -> None:
        self.sequence += 1
        ack = SOLD._replace(position=2 + self.sequence, sequence=self.sequence, time_micros=int(second * 1e6))
        self.add(second, ack._replace(epoch=epoch, open_quantity=0), connection)
        name = list(self.story)[-1]
        self.change(name, **fields)
        self.story[name] = self.story[name]._replace(client=("north", "south")[connection - 1])

    def south_trades(self, second: float, epoch: int = 2) -> None:
        name, self.south_reports = str(second), self.south_reports + 1
        self.add(second - 0.01, BUY._replace(request=100 + self.sequence, price=1, tif=Tif.IOC, client_id=name), 2)
        self.sequenced(
            second, epoch, 2, account=8, client_id=name, order_id=self.sequence + 1, report_number=self.south_reports,
            outcome=Outcome.CANCELLED_UNFILLED,
        )

    def venue_cancels(self, second: float, epoch: int = 2) -> None:
        self.sequenced(
            second, epoch, 1, report_number=3, kind=Kind.CANCEL, outcome=Outcome.CANCELLED, filled_quantity=4,
            client_id="", ref_id="s", cancel_cause=CancelCause.DISCONNECT,
        )

    def assert_found(self, words: str) -> None:
        findings = judge(sorted(self.story.values(), key=lambda entry: entry.time))[1]
        self.assertEqual(set(findings), {Promise.GUARDED})
        self.assertIn(words, findings[Promise.GUARDED][0])

    def test_cancel_in_time(self) -> None:
        self.south_trades(1.1)
        self.venue_cancels(3.2)
        self.south_trades(4.0)
        self.add(5, Span("away", "1", 1))
        self.assertEqual(self.broken(), set())

    def test_cancel_within_the_grace_period(self) -> None:
        self.venue_cancels(1.2)
        self.assert_found("within its session's grace period")

    def test_new_primary_that_does_not_start_the_period_again(self) -> None:
        self.south_trades(1.2, epoch=3)
        self.venue_cancels(2.2, epoch=3)
        self.assert_found("within its session's grace period")

    def test_cancel_for_a_session_that_did_not_ask(self) -> None:
        self.drop("option")
        self.venue_cancels(3.2)
        self.assert_found("no session that asked")

    def test_late_cancel(self) -> None:
        self.south_trades(1.1)
        self.south_trades(4.0)
        self.venue_cancels(4.1)
        self.add(5, Span("away", "1", 1))
        self.assert_found("stayed")

    def test_no_cancel(self) -> None:
        self.assert_found("never cancelled")
