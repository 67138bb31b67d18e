"""One session sends "a" and then "b", over one connection or two, and a new primary sequences "b" first."""

import unittest

from audit.check_order import chances_to_overtake
from audit.evidence import Evidence, Promise
from audit.record import Connected, Entry, Scope
from audit.verdict import judge
from audit.wire import Ack, Cause, Kind, Logon, Reject, Submit, Unknown

from .story import SELL, SOLD

Step = tuple[int, object]


def _sent(request: int, name: str, kind: int = Kind.NEW) -> Submit:
    return SELL._replace(request=request, client_id=name, kind=kind, ref_id="" if kind == Kind.NEW else "s")


def _acked(sequence: int, name: str, kind: int = Kind.NEW) -> Ack:
    return SOLD._replace(position=2 + sequence, sequence=sequence, epoch=2, client_id=name, kind=kind)


def _record(*steps: Step) -> list[Entry]:
    logons = [(c, message) for c in (1, 2) for message in (Connected(f"gateway-{c}", "north"), Logon(1, ()))]
    every = [(0, Scope(1, (1,), 7, 8)), *logons, (1, SELL), (1, SOLD), *steps]
    return [Entry(index / 100, "north", connection, message) for index, (connection, message) in enumerate(every)]


def _swap_is_found(*steps: Step, kind: int = Kind.NEW, told_on: int = 1) -> bool:
    return Promise.ORDERED in judge(_record(*steps, (told_on, _acked(2, "b")), (told_on, _acked(3, "a", kind))))[1]


class OrderTest(unittest.TestCase):
    def test_actions_that_wait_for_a_new_primary_in_order(self) -> None:
        record = _record((1, _sent(2, "a")), (1, _sent(3, "b")), (1, _acked(2, "a")), (1, _acked(3, "b")))
        self.assertNotIn(Promise.ORDERED, judge(record)[1])
        self.assertEqual(chances_to_overtake(Evidence(record)), (1, 1))

    def test_only_a_cancel_may_be_passed(self) -> None:
        for kind in Kind:
            found = _swap_is_found((1, _sent(2, "a", kind)), (1, _sent(3, "b")), kind=kind)
            self.assertEqual(found, kind != Kind.CANCEL, kind)

    def test_a_retry_takes_its_own_place(self) -> None:
        for answer in (Reject(2, 10, Cause.EPOCH_ENDED, 3), Unknown(2)):
            self.assertFalse(_swap_is_found((1, _sent(2, "a")), (1, _sent(3, "b")), (1, answer), (1, _sent(4, "a"))))

    def test_resubmission_is_passed(self) -> None:
        self.assertTrue(_swap_is_found((1, _sent(2, "a")), (1, Unknown(2)), (1, _sent(3, "a")), (1, _sent(4, "b"))))

    def test_resubmission_is_passed_after_a_move(self) -> None:
        self.assertTrue(_swap_is_found((1, _sent(2, "a")), (2, _sent(3, "a")), (2, _sent(4, "b")), told_on=2))

    def test_rejected_resubmission_excuses_no_late_attempt_at_the_old_gateway(self) -> None:
        moved: list[Step] = [(1, _sent(2, "a")), (2, _sent(3, "a")), (2, _sent(4, "b"))]
        self.assertTrue(_swap_is_found(*moved, (2, Reject(3, 10, Cause.NO_PRIMARY, 3)), told_on=2))
        self.assertTrue(_swap_is_found(*moved, told_on=1))

    def test_rejected_resubmission_excuses_no_swap_on_one_connection(self) -> None:
        reject = Reject(4, 10, Cause.NO_PRIMARY, 3)
        self.assertTrue(_swap_is_found((1, _sent(2, "a")), (1, _sent(3, "b")), (1, _sent(4, "a")), (1, reject)))
