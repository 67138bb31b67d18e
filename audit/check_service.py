"""Checks how soon and how fairly clients were answered."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise

from .evidence import Attempt, Evidence, Promise, Violations
from .record import Entry, FixReport, Flood, Trial, Trouble
from .wire import (
    Ack, Barrier, BarrierPassed, Cause, Close, Closing, Invalid, Kind, MassCancel, MassCancelled, Reject, Subscribe,
    Unknown, key_of,
)

LIMIT_S = 2.0
_LIFE_S = 1.0  # of an action without a deadline
_ONE_READ_S = 0.02
EVERY_INTERFACE = ("binary", "http", "websocket", "fix")
# Shares are judged apart, so that those of one group can't hide another's.
_GROUPS = (("binary", "http"), ("websocket",), ("fix",))


def _without(start: float, end: float, excuses: Iterable[tuple[str, float, float]]) -> float:
    """The length of a stretch, less the part that any excuse covers."""
    length = 0.0
    for _, begins, ends in sorted(excuses, key=lambda excuse: excuse[1]):
        if begins < end and ends > start:
            length += max(0.0, begins - start)
            start = min(ends, end)
    return length + end - start


def _questions(evidence: Evidence) -> Iterator[tuple[Entry, Entry | None]]:
    """Each attempt, mass cancel and barrier, with its first answer."""
    yield from ((attempt.sent, attempt.answer) for attempt in evidence.every_attempt())
    answers = {
        entry.message.request: entry
        for entry in reversed(evidence.entries)
        if isinstance(entry.message, (MassCancelled, BarrierPassed, Reject, Invalid, Unknown))
    }
    yield from ((entry, answers.get(cancel.request)) for entry, cancel in evidence.each(MassCancel))
    yield from ((entry, answers.get(barrier.request)) for entry, barrier in evidence.each(Barrier))


def waits(evidence: Evidence) -> Iterator[tuple[float, Entry, Entry | None]]:
    """How long each caller waited for an answer or a broken connection, while both its gateway and the audit could run.

    An attempt is noted when it is submitted, so a wait for a pooled connection or in a socket counts.
    """
    stalls, pauses = evidence.spans("stall"), evidence.spans("paused")
    for sent, answer in _questions(evidence):
        connection = evidence.connections[sent.connection]
        frozen = [pause for pause in pauses if pause[0] in (connection.site, connection.gateway)]
        yield _without(sent.time, (answer or connection.entries[-1]).time, stalls + frozen), sent, answer


def ack_gaps(evidence: Evidence) -> Iterator[tuple[float, int, float]]:
    """The length, shard and start of each stretch in which no binary or HTTP session had a new action acked."""
    excuses = evidence.spans("stall") + evidence.spans("outage")
    aside = {c.session for c in evidence.connections.values() if c.interface in ("websocket", "fix")}
    for _, start, end in evidence.spans("trading"):
        for shard, actions in evidence.shards.items():
            times = sorted(a.seen.time for a in actions if start < a.seen.time < end and not a.sessions & aside)
            for earlier, later in pairwise([start, *times, end]):
                yield _without(earlier, later, excuses), shard, earlier


def answers_in_time(evidence: Evidence) -> Violations:
    for wait, sent, answer in waits(evidence):
        if wait > LIMIT_S:
            where = f"{evidence.connections[sent.connection].gateway}, {evidence.during(sent.time)}"
            yield Promise.ANSWERED, f"{sent} ({where}) waited {wait:.2f} s for {answer or 'nothing'}"


def enters_in_time(evidence: Evidence) -> Violations:
    """An order that stands behind an action first submitted 2 s after it has entered late, whatever any clock says."""
    stalls = evidence.spans("stall")
    for actions in evidence.shards.values():
        not_before = 0.0
        for action in actions:
            attempts = evidence.attempts.get(key_of(action.ack), ())
            causes = [a.sent.time for a in attempts if not a.refused and a.sent.time <= action.public_at]
            if causes and action.ack.kind in (Kind.NEW, Kind.REPLACE) and not_before > max(causes):
                if (late := _without(max(causes), not_before, stalls)) > LIMIT_S:
                    yield Promise.TIMELY, f"{action.seen} entered the market over {late:.2f} s after its submission"
            not_before = max(not_before, min(causes, default=0.0))


def keeps_trading(evidence: Evidence) -> Violations:
    for gap, shard, start in ack_gaps(evidence):
        if gap > LIMIT_S:
            when = f"from {start:.3f} s ({evidence.during(start + gap / 2)})"
            yield Promise.AVAILABLE, f"shard {shard} acked nothing new for {gap:.2f} s {when}"


def _is_in_trouble(evidence: Evidence, start: float, end: float) -> bool:
    """Whether a stretch meets a fault, or lies near the reject of a good attempt."""
    return any(begins <= end and start <= ends for _, begins, ends in evidence.spans("fault")) or any(
        start - LIMIT_S <= good.answer.time <= end + LIMIT_S
        for good in evidence.every_attempt()
        if good.answer and isinstance(good.answer.message, Reject) and evidence.is_valid(good.action)
    )


def _is_answered_by_its_lookup(evidence: Evidence, bad: Attempt) -> bool:
    """FIX looks up the ID of a bad request for the firm's own account. That may find an order, fail or time out."""
    is_own = evidence.scope.first_account <= bad.action.account <= evidence.scope.last_account
    if not (answer := bad.answer) or not is_own or evidence.interface_of(bad) != "fix":
        return False
    if isinstance(answer.message, FixReport):
        namesakes = evidence.attempts[key_of(bad.action)]
        return any(evidence.is_valid(a.action) and not a.refused and a.sent.time < answer.time for a in namesakes)
    is_overdue = isinstance(answer.message, Unknown) and answer.time - bad.sent.time >= _LIFE_S
    return (is_overdue or isinstance(answer.message, Reject)) and _is_in_trouble(evidence, bad.sent.time, answer.time)


def _may_go_unread(evidence: Evidence, attempt: Attempt) -> bool:
    """The other interfaces check a request before they shed it."""
    is_first_of_an_order = attempt.action.kind == Kind.NEW and not attempt.action.resubmission
    return is_first_of_an_order and evidence.interface_of(attempt) in ("binary", "fix")


def _was_shed_unread(evidence: Evidence, bad: Attempt) -> bool:
    """A socket that is behind has all its new orders shed, so the good one next to it must have been shed with it."""
    if not _may_go_unread(evidence, bad):
        return False
    sent = evidence.attempts_beside(bad)
    orders = [a for a in sent if a is bad or (_may_go_unread(evidence, a) and evidence.is_valid(a.action))]
    at = orders.index(bad)
    return _got_overload(bad) and any(
        good.answer and bad.answer and _got_overload(good) and abs(good.answer.time - bad.answer.time) < _ONE_READ_S
        for good in orders[max(0, at - 1):at + 2] if good is not bad
    )


def refuses_rightly(evidence: Evidence) -> Violations:
    acked_at = {(entry.connection, key_of(ack)): entry.time for entry, ack in reversed(list(evidence.each(Ack)))}
    acked_at |= {(e.connection, told.execution.key): e.time for e, told in reversed(list(evidence.each(FixReport)))}
    for attempt in evidence.every_attempt():
        answer = attempt.answer.message if attempt.answer else None
        misjudged = answer and isinstance(answer, Invalid) == evidence.is_valid(attempt.action)
        if misjudged and not _is_answered_by_its_lookup(evidence, attempt) and not _was_shed_unread(evidence, attempt):
            yield Promise.REFUSED, f"{attempt.sent} got {answer}"
        known = acked_at.get((attempt.sent.connection, key_of(attempt.action)), attempt.sent.time) < attempt.sent.time
        if known and attempt.action.resubmission and _was_shed(evidence, attempt):
            yield Promise.ONCE, f"{attempt.sent} was shed without a lookup, by a gateway that had acked it"


def shed_share(evidence: Evidence, kind: int, among: Sequence[str] = EVERY_INTERFACE) -> tuple[int, int]:
    """How many first attempts of a kind were rejected for overload or want of a primary, and out of how many."""
    outages = evidence.spans("outage")
    answers = [
        first.answer.message
        for first, *_ in filter(None, evidence.attempts.values())
        if first.action.kind == kind and first.answer and evidence.interface_of(first) in among
        and not any(start <= first.answer.time <= end for _, start, end in outages)
    ]
    return sum(isinstance(a, Reject) and a.cause in (Cause.OVERLOAD, Cause.NO_PRIMARY) for a in answers), len(answers)


def cancels_come_first(evidence: Evidence) -> Violations:
    for group in _GROUPS:
        (cancels, of_cancels), (orders, of_orders) = (shed_share(evidence, k, group) for k in (Kind.CANCEL, Kind.NEW))
        if cancels >= 10 and cancels * of_orders >= orders * of_cancels:  # fewer could be chance
            yield Promise.CANCELS, f"{group}: {cancels} of {of_cancels} cancels shed, {orders} of {of_orders} orders"


def _got_overload(attempt: Attempt) -> bool:
    answer = attempt.answer.message if attempt.answer else None
    return isinstance(answer, Reject) and answer.cause == Cause.OVERLOAD


def _was_shed(evidence: Evidence, attempt: Attempt) -> bool:
    """A shed resubmission is answered Unknown. So is an attempt whose time is up, or whose primary is lost."""
    if not (answer := attempt.answer) or not isinstance(answer.message, Unknown):
        return _got_overload(attempt)
    takeovers = [fault for fault in evidence.spans("fault") if fault[0] != "overload"] + evidence.spans("outage")
    is_in_takeover = any(start <= answer.time and attempt.sent.time <= end for _, start, end in takeovers)
    return not is_in_takeover and not _may_have_expired(evidence, attempt)


def flooded(evidence: Evidence, kind: int) -> list[Attempt]:
    """The attempts of a kind that were sent during a flood."""
    floods = evidence.spans("flood")
    return [
        attempt
        for attempt in evidence.every_attempt()
        if attempt.action.kind == kind and any(start <= attempt.sent.time <= end for _, start, end in floods)
    ]


def flood_shares(evidence: Evidence, among: Sequence[str] = EVERY_INTERFACE) -> tuple[int, int, int, int]:
    """How many of the audit's new orders were shed in floods, out of how many, and the same for the floods' actions."""
    orders = [attempt for attempt in flooded(evidence, Kind.NEW) if evidence.interface_of(attempt) in among]
    floods = [flood for _, flood in evidence.each(Flood)]
    shed = sum(_was_shed(evidence, order) for order in orders)
    return shed, len(orders), sum(f.shed for f in floods), sum(f.offered for f in floods)


def _may_have_expired(evidence: Evidence, attempt: Attempt) -> bool:
    """Its second starts when the gateway last found the socket empty: before a pause, or what still waits there."""
    assert attempt.answer
    connection, sent = evidence.connections[attempt.sent.connection], attempt.sent.time
    others = evidence.attempts_beside(attempt)
    # An answer shows that all before its attempt has been read, however long their own answers take.
    read = max((other.sent.time for other in others if other.answer and other.answer.time < sent), default=-1)
    starts = [other.sent.time for other in others if other.sent.time > read]
    starts += [
        start for subject, start, end in evidence.spans("paused")
        if subject in (connection.site, connection.gateway) and start <= sent <= end
    ]
    return attempt.answer.time - min(starts) >= _LIFE_S


def overload_spares_the_quiet(evidence: Evidence) -> Violations:
    for attempt in (each for each in evidence.every_attempt() if _was_shed(evidence, each)):
        kind = attempt.action.kind
        if kind == Kind.CANCEL or (kind == Kind.REDUCE and not _may_have_expired(evidence, attempt)):
            when = evidence.during(attempt.sent.time)
            yield Promise.CANCELS, f"{attempt.sent} ({when}) was shed, far within its session's allowance"
    for group in _GROUPS:
        quiet, of_quiet, loud, of_loud = flood_shares(evidence, group)
        if quiet >= 10 and quiet * of_loud >= loud * of_quiet:
            yield Promise.FAIR, f"{group}: {quiet} of {of_quiet} quiet orders shed, {loud} of {of_loud} loud actions"


def judges_cursors(evidence: Evidence) -> Violations:
    for _, trial in evidence.each(Trial):
        if trial.answer != trial.expected:
            yield Promise.CURSORS, f"{trial.cursor} should be {trial.expected}, but the answer was: {trial.answer}"
    subscriptions = {subscribe.request for _, subscribe in evidence.each(Subscribe)}
    for entry, invalid in evidence.each(Invalid):
        if invalid.request in subscriptions:
            yield Promise.CURSORS, f"a well-behaved subscriber got {entry}"
    for entry, close in evidence.each(Close):
        if close.cause == Closing.BAD_CURSOR:
            yield Promise.CURSORS, f"a well-behaved client got {entry}"


def runs_soundly(evidence: Evidence) -> Violations:
    for entry, trouble in evidence.each(Trouble):
        yield Promise.SOUND, f"at {entry.time:.1f} s, {trouble.text}"
    for entry, close in evidence.each(Close):
        if close.cause in (Closing.MALFORMED, Closing.BAD_KEY):
            yield Promise.SOUND, f"a well-behaved client got {entry}"
    if not evidence.spans("ending") or not any(action.ack.fill_count for action in evidence.sequenced.values()):
        yield Promise.SOUND, "the record has no ending or no trade, so it proves little"


CHECKS = (
    answers_in_time, enters_in_time, keeps_trading, refuses_rightly, cancels_come_first, overload_spares_the_quiet,
    judges_cursors, runs_soundly,
)
