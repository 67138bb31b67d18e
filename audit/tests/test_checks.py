"""Each test plants one violation in a faultless record."""

import tempfile
import unittest
from pathlib import Path
from typing import Any

from audit import record
from audit.evidence import Promise
from audit.record import Entry, Flood, Span, Trial, Trouble
from audit.verdict import judge
from audit.wire import Cause, Close, Closing, Invalid, Kind, Outcome, Reject, Status, Submit, Unknown

from .story import BUY, SELL, story

_BOUGHT = ("bought", "north bought", "south bought", "west bought")


class StoryTest(unittest.TestCase):
    def setUp(self) -> None:
        self.story = story()

    def change(self, *names: str, **fields: object) -> None:
        for name in names:
            message: Any = self.story[name].message
            self.story[name] = self.story[name]._replace(message=message._replace(**fields))

    def drop(self, *names: str) -> None:
        for name in names:
            del self.story[name]

    def delay_from(self, name: str, seconds: float) -> None:
        start = self.story[name].time
        self.story = {n: e._replace(time=e.time + seconds * (e.time >= start)) for n, e in self.story.items()}

    def add(self, time: float, message: object, connection: int = 0) -> None:
        self.story[f"added {len(self.story)}"] = Entry(time, "north" if connection else "", connection, message)

    def broken(self) -> set[Promise]:
        return set(judge(sorted(self.story.values(), key=lambda entry: entry.time))[1])


class CheckTest(StoryTest):
    def test_faultless_record_passes_also_from_a_file(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            record.save(list(self.story.values()), Path(folder, "record"))
            self.assertEqual(judge(record.load(Path(folder, "record")))[1], {})

    def test_acked_order_forgotten_and_sequenced_again(self) -> None:
        self.change("west sold", position=5, sequence=3, order_id=3, repeat=False, report_number=1)
        self.assertLessEqual({Promise.DURABLE, Promise.ONCE}, self.broken())

    def test_site_never_repeats_an_ack(self) -> None:
        self.drop("west sold")
        self.assertEqual(self.broken(), {Promise.DURABLE})

    def test_feed_ends_early(self) -> None:
        self.drop("traded", "idle")
        self.assertEqual(self.broken(), {Promise.DURABLE})

    def test_repeat_with_another_epoch(self) -> None:
        self.change("south sold", epoch=2)
        self.assertEqual(self.broken(), {Promise.ONCE})

    def test_repeat_without_its_fill(self) -> None:
        self.drop("west taken")
        self.assertEqual(self.broken(), {Promise.ONCE})

    def test_gap_in_the_sequence(self) -> None:
        self.change(*_BOUGHT, sequence=3)
        self.assertIn(Promise.SEQUENCE, self.broken())

    def test_reused_sequence_number(self) -> None:
        self.change(*_BOUGHT, sequence=1)
        self.assertIn(Promise.SEQUENCE, self.broken())

    def test_later_order_placed_before_an_acked_one(self) -> None:
        self.change(*_BOUGHT, position=1, sequence=1)
        self.change("sold", sequence=2)
        self.drop("added", "added again", "traded")
        self.assertIn(Promise.SEQUENCE, self.broken())

    def test_gap_in_a_resumed_feed(self) -> None:
        self.drop("added", "added again")
        self.assertEqual(self.broken(), {Promise.STREAMS})

    def test_feed_heartbeat_reveals_a_lost_update(self) -> None:
        self.change("idle", instruments=((1, 3),))
        self.assertEqual(self.broken(), {Promise.STREAMS})

    def test_gap_in_reports(self) -> None:
        self.change("made", report_number=3)
        self.assertEqual(self.broken(), {Promise.STREAMS})

    def test_maker_never_told(self) -> None:
        self.drop("made")
        self.assertEqual(self.broken(), {Promise.STREAMS})

    def test_fill_from_a_fenced_epoch(self) -> None:
        self.change("made", epoch=1)
        self.assertIn(Promise.FENCED, self.broken())

    def test_epoch_goes_back(self) -> None:
        self.change("sold", "added", "added again", "north sold", "south sold", "west sold", epoch=3)
        self.assertEqual(self.broken(), {Promise.FENCED})

    def test_rejected_attempt_sequenced(self) -> None:
        self.drop("retry")
        self.assertEqual(self.broken(), {Promise.REFUSED})

    def test_good_order_called_invalid(self) -> None:
        self.change("bad buy", quantity=4)
        self.assertEqual(self.broken(), {Promise.REFUSED})

    def shed_bad_order(self) -> None:
        shed = Reject(4, 10, Cause.OVERLOAD, 3)
        self.story["invalid"] = self.story["invalid"]._replace(message=shed, time=self.story["reject"].time - 0.001)

    def test_only_first_attempts_at_a_binary_or_fix_port_are_shed_unread(self) -> None:
        changes: tuple[tuple[str, dict[str, object]], ...] = (
            ("south connects", {"interface": "websocket"}), ("bad buy", {"resubmission": True}),
            ("bad buy", {"kind": Kind.REDUCE}), ("buy", {"resubmission": True}),
        )
        for name, fields in changes:
            with self.subTest(name, **fields):
                self.setUp()
                self.shed_bad_order()
                self.change("reject", cause=Cause.OVERLOAD)
                self.change(name, **fields)
                self.assertIn(Promise.REFUSED, self.broken())

    def test_bad_order_is_shed_only_together_with_its_good_neighbour(self) -> None:
        self.shed_bad_order()
        self.assertEqual(self.broken(), {Promise.REFUSED})
        self.change("reject", cause=Cause.OVERLOAD)
        self.assertEqual(self.broken(), set())
        self.change("invalid", cause=Cause.NO_PRIMARY)
        self.assertEqual(self.broken(), {Promise.REFUSED})
        self.change("invalid", cause=Cause.OVERLOAD)
        self.delay_from("reject", 0.1)
        self.assertEqual(self.broken(), {Promise.REFUSED})

    def test_wrong_outcome_told_consistently(self) -> None:
        self.change(*_BOUGHT, outcome=Outcome.CANCELLED_UNFILLED)
        self.assertEqual(self.broken(), {Promise.MATCHED})

    def test_trade_at_the_takers_price(self) -> None:
        self.change("north taken", price=101)
        self.assertEqual(self.broken(), {Promise.MATCHED})

    def test_wrong_feed_event(self) -> None:
        self.change("traded", events=())
        self.assertEqual(self.broken(), {Promise.MATCHED})

    def test_order_missing_from_a_snapshot(self) -> None:
        self.change("book", orders=())
        self.assertEqual(self.broken(), {Promise.MATCHED})

    def test_wrong_status(self) -> None:
        self.change("status", status=Status.FILLED)
        self.assertEqual(self.broken(), {Promise.MATCHED})

    def test_answer_from_an_old_disk(self) -> None:
        self.change("status", position=2, open_quantity=10, filled_quantity=0)
        self.assertEqual(self.broken(), {Promise.RECOVERED, Promise.FRESH})

    def test_stale_answer_with_no_restart(self) -> None:
        self.drop("down")
        self.change("status", position=2, open_quantity=10, filled_quantity=0)
        self.assertEqual(self.broken(), {Promise.FRESH})

    def test_vote_from_an_old_disk(self) -> None:
        self.add(self.story["idle"].time, Span("halt", "south", self.story["sold"].time))
        self.assertEqual(self.broken(), {Promise.RECOVERED})

    def test_silent_queuing(self) -> None:
        self.delay_from("bought", 2.1)
        self.assertLessEqual({Promise.ANSWERED, Promise.AVAILABLE}, self.broken())

    def test_an_order_that_entered_late(self) -> None:
        self.add(self.story["sell"].time - 0.002, BUY._replace(request=50), 2)
        self.add(self.story["sell"].time - 0.001, Unknown(50), 2)
        self.drop("bad buy", "invalid", "buy", "reject", "retry")
        self.assertEqual(self.broken(), set())
        self.delay_from("sell", 2.1)
        self.assertIn(Promise.TIMELY, self.broken())

    def test_only_its_own_gateways_pause_excuses_a_late_answer(self) -> None:
        self.delay_from("bought", 2.1)
        self.add(self.story["bought"].time, Span("paused", "north", self.story["retry"].time))
        self.assertIn(Promise.ANSWERED, self.broken())
        self.add(self.story["bought"].time, Span("paused", "south", self.story["retry"].time))
        self.assertNotIn(Promise.ANSWERED, self.broken())

    def test_cancels_shed_before_new_orders(self) -> None:
        for request in range(100, 110):
            self.add(0.1, SELL._replace(request=request, kind=Kind.CANCEL, client_id=str(request), ref_id="s"), 1)
            self.add(0.1, Reject(request, 10, Cause.OVERLOAD, 3), 1)
        self.assertEqual(self.broken(), {Promise.CANCELS})

    def shed_in_a_flood(self, count: int, kind: int, flood: Flood) -> None:
        for request in range(100, 100 + count):
            ref_id = "" if kind == Kind.NEW else "s"
            self.add(0.1, SELL._replace(request=request, kind=kind, client_id=str(request), ref_id=ref_id), 1)
            self.add(0.1, Reject(request, 10, Cause.OVERLOAD, 3), 1)
        self.add(0.2, flood)
        self.add(0.2, Span("flood", "", 0))

    def test_one_reduce_shed_in_a_flood(self) -> None:
        self.shed_in_a_flood(1, Kind.REDUCE, Flood(1000, 500))
        self.assertEqual(self.broken(), {Promise.CANCELS})

    def shed_after(self, seconds: float, kind: int) -> set[Promise]:
        self.story = story()
        self.add(5, SELL._replace(request=100, kind=kind, client_id="late", ref_id="s"), 1)
        self.add(5 + seconds, Reject(100, 10, Cause.OVERLOAD, 3), 1)
        return self.broken()

    def test_a_reduce_expires_after_a_second_and_no_sooner(self) -> None:
        self.assertEqual(self.shed_after(1.01, Kind.REDUCE), set())
        self.assertEqual(self.shed_after(0.99, Kind.REDUCE), {Promise.CANCELS})

    def test_a_cancel_never_expires(self) -> None:
        self.assertEqual(self.shed_after(1.5, Kind.CANCEL), {Promise.CANCELS})

    def unknown_after(self, seconds: float, resubmission: Submit, *spans: Span) -> set[Promise]:
        self.story = story()
        self.add(5, resubmission._replace(request=100, resubmission=True), 1)
        self.add(5 + seconds, Unknown(100), 1)
        for span in spans:
            self.add(7, span)
        return self.broken()

    def test_an_early_unknown_is_a_shed_unless_a_primary_may_be_lost(self) -> None:
        cancel = SELL._replace(kind=Kind.CANCEL, client_id="late", ref_id="s")
        for resubmission, promise in ((SELL, Promise.ONCE), (cancel, Promise.CANCELS)):
            with self.subTest(promise):
                self.assertEqual(self.unknown_after(0.99, resubmission), {promise})
                self.assertEqual(self.unknown_after(0.1, resubmission, Span("fault", "overload", 4)), {promise})
                self.assertEqual(self.unknown_after(0.1, resubmission, Span("fault", "isolate west", 6)), {promise})
                self.assertEqual(self.unknown_after(1.01, resubmission), set())
                self.assertEqual(self.unknown_after(0.1, resubmission, Span("fault", "isolate west", 4)), set())
                self.assertEqual(self.unknown_after(0.1, resubmission, Span("outage", "", 4)), set())

    def test_a_reduce_ages_only_with_input_that_still_waits_on_its_connection(self) -> None:
        for connection, answered_at, broken in ((1, 5.5, False), (1, 4.9, True), (2, 5.5, True)):
            self.shed_after(0.6, Kind.REDUCE)
            self.add(4.5, SELL._replace(request=101, client_id="ahead"), connection)
            self.add(answered_at, Reject(101, 10, Cause.OVERLOAD, 3), connection)
            self.assertEqual(Promise.CANCELS in self.broken(), broken, (connection, answered_at))

    def test_a_reduce_does_not_age_with_an_attempt_that_was_read_and_is_only_answered_late(self) -> None:
        self.shed_after(0.01, Kind.REDUCE)
        for request, sent_at, answered_at in ((101, 3.9, 5.2), (102, 4.8, 4.9)):
            self.add(sent_at, SELL._replace(request=request, client_id=f"ahead{request}"), 1)
            self.add(answered_at, Reject(request, 10, Cause.NO_PRIMARY, 3), 1)
        self.assertIn(Promise.CANCELS, self.broken())

    def test_a_reduce_ages_with_a_pause_of_its_own_gateway(self) -> None:
        for site, broken in (("north", False), ("south", True)):
            self.shed_after(0.2, Kind.REDUCE)
            self.add(5.1, Span("paused", site, 4))
            self.assertEqual(Promise.CANCELS in self.broken(), broken, site)

    def test_quiet_session_shed_more_than_the_flood(self) -> None:
        self.shed_in_a_flood(10, Kind.NEW, Flood(1000, 500))
        self.assertEqual(self.broken(), {Promise.FAIR})

    def test_quiet_session_shed_less_than_the_flood(self) -> None:
        self.shed_in_a_flood(10, Kind.NEW, Flood(1000, 900))
        self.assertEqual(self.broken(), set())

    def test_lost_cursor_accepted(self) -> None:
        self.add(0.1, Trial("a lost position", "refused", "accepted"))
        self.assertEqual(self.broken(), {Promise.CURSORS})

    def test_good_feed_cursor_refused(self) -> None:
        self.add(self.story["resume"].time, Invalid(21, "lost"), 5)
        self.assertEqual(self.broken(), {Promise.CURSORS})

    def test_good_report_cursor_refused(self) -> None:
        self.add(0.1, Close(Closing.BAD_CURSOR, "lost"), 1)
        self.assertEqual(self.broken(), {Promise.CURSORS})

    def test_node_exits(self) -> None:
        self.add(0.1, Trouble("west-engine exited by itself"))
        self.assertEqual(self.broken(), {Promise.SOUND})

    def test_unfinished_run_does_not_pass(self) -> None:
        self.drop("ending")
        self.assertEqual(self.broken(), {Promise.SOUND})
