"""Checks cancel-on-disconnect by the venue's own clock, an epoch at a time: a new primary starts the period again."""

from bisect import bisect_right
from collections.abc import Iterator
from itertools import groupby
from typing import NamedTuple

from .evidence import Evidence, Promise, Sequenced, Violations
from .wire import Ack, CancelCause, CancelOnDisconnect, Fill, Key, Kind, Outcome, is_venues, key_of

_LATE_S = 0.25  # as promised
_BLUR_S = 0.5  # The audit sees the venue's clock only in actions, and an epoch only from its first.
_SILENCE_S = {"binary": 1.5, "websocket": 1.5, "fix": 2.2}


class Guard(NamedTuple):
    grace_s: float
    interface: str


def _guards(evidence: Evidence) -> dict[int, Guard]:
    asked = ((evidence.connections[entry.connection], option) for entry, option in evidence.each(CancelOnDisconnect))
    return {connection.session: Guard(option.grace_ms / 1000, connection.interface) for connection, option in asked}


def _seconds(earlier: Ack, later: Ack) -> float:
    return (later.time_micros - earlier.time_micros) / 1e6


def _absences(actions: list[Sequenced], session: int, grace_s: float) -> Iterator[int]:
    """The positions at which the session may have been away for its grace period. A new order shows it is there."""
    since = actions[0].ack
    for action in actions:
        ack = action.ack
        if ack.epoch != since.epoch and not is_venues(ack):
            since = ack
        if _seconds(since, ack) >= grace_s - _BLUR_S:
            yield ack.position
        if ack.kind == Kind.NEW and session in action.sessions:
            since = ack


def spares_those_who_stay(evidence: Evidence) -> Violations:
    guards = _guards(evidence)
    for actions in filter(None, evidence.shards.values()):
        absences = {session: list(_absences(actions, session, guard.grace_s)) for session, guard in guards.items()}
        for cancel in actions:
            ack = cancel.ack
            if ack.cancel_cause == CancelCause.DISCONNECT:
                order = evidence.sequenced.get((ack.account, ack.instrument, ack.ref_id))
                away = absences.get(min(order.sessions, default=0)) if order else None
                if order is None or away is None:
                    yield Promise.GUARDED, f"{cancel.seen} is of no session that asked for it"
                elif bisect_right(away, order.ack.position) == bisect_right(away, ack.position):
                    yield Promise.GUARDED, f"{cancel.seen} came within its session's grace period"


def _ends(evidence: Evidence) -> dict[Key, int]:
    """The position at which each order left the book. Those of leavers are never amended."""
    ends = {
        (ack.account, ack.instrument, ack.ref_id): ack.position
        for _, ack in evidence.each(Ack) if ack.outcome == Outcome.CANCELLED
    }
    filled = (fill for _, fill in evidence.each(Fill) if not fill.open_quantity)
    return ends | {(fill.account, fill.instrument, fill.client_id): fill.position for fill in filled}


def _deadlines(
    evidence: Evidence, actions: list[Sequenced], start: float, end: float, limit_s: float
) -> Iterator[tuple[Ack, Ack]]:
    """For each epoch, the first action that is surely in the stretch, and the first that is over the limit later."""
    within = (
        action.ack for action in actions
        if start < action.public_at < end and (sent := evidence.attempts.get(key_of(action.ack)))
        and sent[0].sent.time > start
    )
    for _, (first, *rest) in groupby(within, lambda ack: ack.epoch):
        if late := next((ack for ack in rest if _seconds(first, ack) > limit_s), None):
            yield first, late


def absences(evidence: Evidence) -> Iterator[tuple[int, Ack, Ack]]:
    """A session, an action from when it was away, and one by which its earlier orders must be gone."""
    guards, faults = _guards(evidence), evidence.spans("fault")
    for manner in ("away", "silent"):
        for subject, start, end in evidence.spans(manner):
            if guard := guards.get(int(subject)):
                start += _SILENCE_S[guard.interface] if manner == "silent" else 0
                # A frozen gateway or a cut link may bring word of the session late, which starts the period once more.
                periods = 2 if any(begins < end and ends > start for _, begins, ends in faults) else 1
                limit_s = periods * (guard.grace_s + _LATE_S) + _BLUR_S
                for actions in evidence.shards.values():
                    for first, late in _deadlines(evidence, actions, start, end, limit_s):
                        yield int(subject), first, late


def clears_those_who_leave(evidence: Evidence) -> Violations:
    ends, shard_of = _ends(evidence), evidence.scope.shard_of
    resting = [action for action in evidence.sequenced.values() if action.ack.outcome == Outcome.RESTED]
    rested = {session: [each.ack for each in resting if session in each.sessions] for session in _guards(evidence)}
    for session, first, late in absences(evidence):
        for order in rested[session]:
            if shard_of(order.instrument) == shard_of(first.instrument) and order.position < first.position:
                if ends.get(key_of(order), late.position) >= late.position:
                    yield Promise.GUARDED, f"session {session} was away from {first} to {late}, and {order} stayed"
    if evidence.spans("ending"):  # Every leaver goes away once more before it.
        for session, orders in rested.items():
            for order in orders:
                if key_of(order) not in ends:
                    yield Promise.GUARDED, f"{order} of session {session} was never cancelled"


CHECKS = (spares_those_who_stay, clears_those_who_leave)
