"""Session 1 rests a bid, session 2 replaces it to a price that crosses, and session 3's sell is the maker."""

import unittest
from collections.abc import Sequence

from audit import check_fix, check_matching, check_streams
from audit.evidence import Evidence, Promise
from audit.record import Connected, Entry, Execution, FixReport, Scope, Span
from audit.wire import Ack, Fill, Kind, Logon, Outcome, Side, Tif

from .story import BUY, SELL, SOLD

_OWNER, _REPLACER, _MAKER, _OTHER, _COPY = 1, 2, 3, 4, 5
_BID = BUY._replace(price=90, tif=Tif.GTC)
_RESTED = Ack(3, 1, 2, 60, 2, 4, 0, 1, 8, 1, 0, Kind.NEW, Outcome.RESTED, False, 0, "b", "")
_REPLACE = BUY._replace(request=3, kind=Kind.REPLACE, tif=Tif.GTC, client_id="r", ref_id="b")
_REPLACED = Ack(4, 1, 3, 70, 2, 0, 4, 1, 8, 1, 1, Kind.REPLACE, Outcome.TRADED, False, 0, "r", "b")
_TAKEN = Fill(4, 2, 3, 70, 2, 100, 4, 0, 1, 8, 1, 0, Side.BUY, False, False, "b")
_MADE = Fill(4, 2, 3, 70, 1, 100, 4, 6, 1, 7, 1, 0, Side.SELL, True, False, "s")

_FIX_SOLD = Execution(1, 1, 2, 1, 50, 7, "s", "0", "1-1-1", "1-1", 10, 0, 0, 0, "s", Kind.NEW, Outcome.RESTED, 0)
_FIX_RESTED = Execution(1, 2, 3, 1, 60, 8, "b", "0", "1-1-2", "1-2", 4, 0, 0, 0, "b", Kind.NEW, Outcome.RESTED, 0)
_FIX_REPLACED = Execution(1, 3, 4, 1, 70, 8, "b", "5", "1-1-3", "1-2", 4, 0, 0, 0, "r", Kind.REPLACE, Outcome.TRADED, 1)
_FIX_TAKEN = Execution(1, 3, 4, 1, 70, 8, "b", "F", "1-1-3-T0", "1-2", 0, 4, 100, 4)
_FIX_MADE = Execution(1, 3, 4, 1, 70, 7, "s", "F", "1-1-3-M0", "1-1", 6, 4, 100, 4)


def _broken(
    hearers: Sequence[int] = (_OWNER, _REPLACER), fix_session: int = _COPY, over_fix: Sequence[FixReport] = (),
    outcome: int = Outcome.TRADED,
) -> set[Promise]:
    """Each session has the binary connection of its number, and one has a FIX connection too."""
    steps: list[tuple[int, object]] = [(0, Scope(1, (1,), 7, 8))]
    for session in (_OWNER, _REPLACER, _MAKER, _OTHER):
        steps += [(session, Connected("gateway", "north")), (session, Logon(session, ()))]
    steps += [(_MAKER, SELL), (_MAKER, SOLD), (_OWNER, _BID), (_OWNER, _RESTED)]
    steps += [(_REPLACER, _REPLACE), (_REPLACER, _REPLACED._replace(outcome=outcome)), (_MAKER, _MADE)]
    steps += [(session, _TAKEN._replace(report_number=1) if session == _OTHER else _TAKEN) for session in hearers]
    steps += [(9, message) for message in (Connected("gateway", "north", "fix"), Logon(fix_session, ()), *over_fix)]
    steps.append((0, Span("ending", "", 0)))
    evidence = Evidence([Entry(i / 100, f"client-{number}", number, told) for i, (number, told) in enumerate(steps)])
    checks = (*check_matching.CHECKS, *check_streams.CHECKS, *check_fix.CHECKS)
    return {promise for check in checks for promise, _ in check(evidence)}


def _broken_by_copy(*takers_fill_under: int) -> set[Promise]:
    copies = [(_FIX_SOLD, 1, _MAKER), (_FIX_RESTED, 1, _OWNER), (_FIX_REPLACED, 1, _REPLACER)]
    copies += [*((_FIX_TAKEN, 2, session) for session in takers_fill_under), (_FIX_MADE, 2, _MAKER)]
    return _broken(fix_session=_COPY, over_fix=[FixReport(told, number, False, of) for told, number, of in copies])


class ReplaceTest(unittest.TestCase):
    def test_both_sessions_hear_the_fill(self) -> None:
        self.assertEqual(_broken(), set())

    def test_neither_may_be_left_out(self) -> None:
        self.assertEqual(_broken([_REPLACER]), {Promise.STREAMS})
        self.assertEqual(_broken([_OWNER]), {Promise.STREAMS})

    def test_no_third_session_hears_it(self) -> None:
        self.assertEqual(_broken([_OWNER, _REPLACER, _OTHER]), {Promise.STREAMS})

    def test_both_must_hear_it_over_fix(self) -> None:
        for session, first in ((_OWNER, _FIX_RESTED), (_REPLACER, _FIX_REPLACED)):
            reports = [FixReport(first, 1, False, 0), FixReport(_FIX_TAKEN, 2, False, 0)]
            self.assertEqual(_broken(fix_session=session, over_fix=reports), set())
            self.assertEqual(_broken(fix_session=session, over_fix=reports[:1]), {Promise.FIX})

    def test_no_third_session_hears_it_over_fix(self) -> None:
        self.assertEqual(_broken(over_fix=[FixReport(_FIX_TAKEN, 1, False, 0)]), {Promise.FIX})

    def test_the_trade_counts_once_in_the_orders_total(self) -> None:
        reports = [FixReport(_FIX_RESTED, 1, False, 0), FixReport(_FIX_TAKEN._replace(filled=8), 2, False, 0)]
        self.assertEqual(_broken(fix_session=_OWNER, over_fix=reports), {Promise.FIX})

    def test_the_orders_session_must_hear_over_fix_that_the_rest_was_cancelled(self) -> None:
        rest = Execution(1, 3, 4, 1, 70, 8, "b", "4", "1-1-3-C", "1-2", 0, 4)
        reports = [FixReport(told, n, False, 0) for told, n in ((_FIX_RESTED, 1), (_FIX_TAKEN, 2), (rest, 0))]
        for count, broken in ((3, False), (2, True)):
            found = _broken(fix_session=_OWNER, over_fix=reports[:count], outcome=Outcome.CANCELLED_SELF_TRADE)
            self.assertEqual(Promise.FIX in found, broken, count)

    def test_a_drop_copy_gives_it_once_under_the_orders_session(self) -> None:
        self.assertEqual(_broken_by_copy(_OWNER), set())
        for sessions in ((), (_REPLACER,), (_OWNER, _REPLACER), (_OWNER, _OWNER)):
            self.assertEqual(_broken_by_copy(*sessions), {Promise.FIX}, sessions)
