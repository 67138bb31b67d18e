"""A FIX connection of South's session is added to the faultless record, and then spoiled."""

from audit.evidence import Promise
from audit.fix import Fix, frame, report_in, take_frames
from audit.record import Connected, Disconnected, Entry, Execution, FixReport, LoggedOn, Span
from audit.wire import Cause, Kind, Logon, Outcome, Reject, Unknown

from .story import BUY
from .test_checks import StoryTest

_NEW = FixReport(
    Execution(1, 2, 4, 2, 60, 8, "b", "0", "1-2-2", "1-2", 4, 0, 0, 0, "b", Kind.NEW, Outcome.TRADED, 1), 1, False, 0
)
_TRADE = FixReport(Execution(1, 2, 4, 2, 60, 8, "b", "F", "1-2-2-T0", "1-2", 0, 4, 100, 4), 2, False, 0)
_MADE = FixReport(Execution(1, 2, 4, 2, 60, 7, "s", "F", "1-2-2-M0", "1-1", 6, 4, 100, 4), 2, False, 1)


class FixTest(StoryTest):
    def told(self, connection: int, *reports: object) -> None:
        for message in (Connected("south-gateway-1", "south", "fix"), Logon(2, ()), *reports):
            self.story[f"added {len(self.story)}"] = Entry(len(self.story) / 100, "fix", connection, message)

    def test_reports_that_agree_and_are_replayed(self) -> None:
        self.told(9, _NEW)
        self.told(10, _NEW._replace(resent=True), _TRADE)
        self.assertEqual(self.broken(), set())

    def test_replay_without_poss_resend(self) -> None:
        self.told(9, _NEW)
        self.told(10, _NEW, _TRADE)
        self.assertEqual(self.broken(), {Promise.FIX})

    def test_fill_that_never_comes(self) -> None:
        self.told(9, _NEW)
        self.assertEqual(self.broken(), {Promise.FIX})

    def test_logon_that_skips_a_report_until_later(self) -> None:
        self.told(9, _TRADE)
        self.told(10, _NEW)
        self.assertEqual(self.broken(), {Promise.FIX})

    def test_wrong_total(self) -> None:
        self.told(9, _NEW, _TRADE._replace(execution=_TRADE.execution._replace(filled=5)))
        self.assertEqual(self.broken(), {Promise.FIX})

    def test_bad_request_for_a_used_id_is_answered_by_its_reports(self) -> None:
        self.told(9, BUY._replace(request=50, quantity=0), _NEW, _TRADE)
        self.add(9, Disconnected("closed"), 9)
        self.assertEqual(self.broken(), set())

    def test_bad_request_may_be_rejected_but_not_ignored(self) -> None:
        self.told(9, _NEW, _TRADE, BUY._replace(request=50, quantity=0, client_id="c"))
        self.add(9, Disconnected("closed"), 9)
        self.assertEqual(self.broken(), {Promise.ANSWERED})
        self.add(1, Reject(50, 10, Cause.NO_PRIMARY, 3), 9)
        self.assertEqual(self.broken(), set())

    def test_bad_request_is_not_rejected_by_a_venue_that_serves(self) -> None:
        self.told(9, _NEW, _TRADE)
        self.add(5, BUY._replace(request=50, quantity=0, client_id="c"), 9)
        self.add(5.1, Reject(50, 10, Cause.NO_PRIMARY, 3), 9)
        self.assertEqual(self.broken(), {Promise.REFUSED})
        self.add(6, Span("fault", "kill-site", 5.05))
        self.assertEqual(self.broken(), set())

    def test_bad_request_is_in_doubt_only_in_trouble(self) -> None:
        self.told(9, _NEW, _TRADE)
        self.add(5, BUY._replace(request=50, quantity=0, client_id="c"), 9)
        self.add(6.5, Unknown(50), 9)
        self.assertEqual(self.broken(), {Promise.REFUSED})
        self.add(7, Span("fault", "kill-site", 5.05))
        self.assertEqual(self.broken(), set())

    def test_and_only_once_its_lookup_has_had_its_time(self) -> None:
        self.told(9, _NEW, _TRADE)
        self.add(5, BUY._replace(request=50, quantity=0, client_id="c"), 9)
        self.add(5.9, Unknown(50), 9)
        self.add(7, Span("fault", "kill-site", 5.05))
        self.assertEqual(self.broken(), {Promise.REFUSED})

    def test_another_firms_account_needs_no_lookup(self) -> None:
        self.told(9, _NEW, _TRADE, BUY._replace(request=50, account=1), Reject(50, 10, Cause.NO_PRIMARY, 3))
        self.assertEqual(self.broken(), {Promise.REFUSED})

    def test_drop_copy_needs_every_session(self) -> None:
        self.told(9, _NEW._replace(copy_of=2), _TRADE._replace(copy_of=2))
        self.assertEqual(self.broken(), {Promise.FIX})
        self.told(10, _MADE)
        self.assertEqual(self.broken(), set())

    def test_a_trade_is_read_in_ticks_and_lots(self) -> None:
        fields = {
            35: "8", 17: "1-2-2-T0", 37: "1-2", 11: "b", 150: "F", 1: "8", 55: "AUDIT1", 151: "0", 14: "40", 31: "5",
            32: "40", 20001: "2", 20002: "2", 20003: "4", 20004: "2", 20005: "60", 20010: "b",
        }
        unread = bytearray(frame(fields) + b"8=FIX")
        self.assertEqual([report_in(told) for told in take_frames(unread)], [_TRADE])
        self.assertEqual(unread, b"8=FIX")

    def test_a_logon_resends_requests_and_fills_the_gaps(self) -> None:
        dialect, written = Fix(keeps_numbers=True), bytearray()
        dialect.log_on(Logon(2, ()), "key", 0)
        dialect.ping()
        dialect.send(BUY)
        dialect.log_on(Logon(2, ()), "key", 0)
        dialect.write = written.extend
        self.assertEqual(list(dialect.take(bytearray(frame({35: "A", 34: "1", 789: "2"})))), [LoggedOn()])
        resent = [(told[35], told[34], told[43], told.get(36)) for told in take_frames(written)]
        self.assertEqual(resent, [("4", "2", "Y", "3"), ("D", "3", "Y", None), ("4", "4", "Y", "5")])

    def test_news_of_a_cut_needs_a_logon_that_says_history_changed(self) -> None:
        news = frame({35: "B", 34: "2", 20034: "0", 20003: "7", 20035: "1", 20036: "0"})
        after_a_cut = bytearray(frame({35: "A", 34: "1", 20031: "Y"}) + news)
        self.assertEqual(list(Fix(keeps_numbers=False).take(after_a_cut)), [LoggedOn()])
        with self.assertRaisesRegex(ValueError, "HistoryChanged"):
            list(Fix(keeps_numbers=False).take(bytearray(frame({35: "A", 34: "1"}) + news)))

    def test_news_of_a_guard_needs_a_logon_that_asked_for_one(self) -> None:
        answers = frame({35: "A", 34: "1"}) + frame({35: "B", 34: "2", 148: "Unguarded", 20034: "1"})
        guarded, unguarded = Fix(keeps_numbers=False), Fix(keeps_numbers=False)
        guarded.log_on(Logon(2, ()), "key", 2000)
        self.assertEqual(list(guarded.take(bytearray(answers))), [LoggedOn()])
        with self.assertRaisesRegex(ValueError, "no guard"):
            list(unguarded.take(bytearray(answers)))
