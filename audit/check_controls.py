"""Checks that each mass cancel took just the orders that it covered, once, and that halts came only when ordered."""

from collections.abc import Iterator

from .check_matching import Replay
from .evidence import Evidence, Promise, Sequenced, Violations
from .record import Entry
from .wire import (
    Ack, CancelCause, Invalid, Key, MassCancel, MassCancelled, Outcome, Reach, is_venues, key_of, passes_a_halt,
)


def answered(evidence: Evidence) -> Iterator[tuple[MassCancel, Entry, MassCancelled]]:
    requests = {cancel.request: cancel._replace(request=0) for _, cancel in evidence.each(MassCancel)}
    return ((requests[told.request], entry, told) for entry, told in evidence.each(MassCancelled))


def _covers(evidence: Evidence, cancel: MassCancel, start: int, key: Key) -> bool:
    order = evidence.sequenced.get(key)
    if order is None or order.ack.position >= start or cancel.instrument not in (0, order.ack.instrument):
        return False
    if cancel.reach == Reach.SESSION:
        return cancel.target in order.sessions
    return cancel.reach == Reach.FIRM or cancel.target == order.ack.account


def _is_swept(ack: Ack) -> bool:
    """Any cancel of the venue's own that the checks of cancel-on-disconnect don't judge."""
    return is_venues(ack) and ack.cancel_cause != CancelCause.DISCONNECT


def mass_cancels_repeat(evidence: Evidence) -> Violations:
    firsts: dict[MassCancel, MassCancelled] = {}
    for cancel, entry, told in answered(evidence):
        first = firsts.setdefault(cancel, told)
        if sorted(told.shards) != sorted(first.shards) or not (told is first or told.repeat):
            yield Promise.SWEPT, f"{entry} should repeat {first}"
        concerned = [evidence.scope.shard_of(cancel.instrument)] if cancel.instrument else list(evidence.shards)
        if sorted(row[-1] for row in told.shards) != concerned:
            yield Promise.SWEPT, f"{entry} for {cancel} should have the shards {concerned}"
    requests = {cancel.request for _, cancel in evidence.each(MassCancel)}
    for entry, invalid in evidence.each(Invalid):
        if invalid.request in requests:
            yield Promise.SWEPT, f"a good mass cancel got {entry}"


def _sweeps_of_shard(evidence: Evidence, shard: int, actions: list[Sequenced]) -> Violations:
    sweeps = {(*row[:3], cancel) for cancel, _, told in answered(evidence) for row in told.shards if row[-1] == shard}
    unexplained = {key_of(action.ack): action for action in actions if _is_swept(action.ack)}
    replay, applied = Replay(evidence), 0
    for start, end, count, cancel in sorted(sweeps):
        taken = 0
        while applied < len(actions) and (ack := actions[applied].ack).position <= end:
            replay.step(actions[applied])
            applied += 1
            covered = _covers(evidence, cancel, start, (ack.account, ack.instrument, ack.ref_id))
            if ack.cancel_cause == CancelCause.MASS_CANCEL and ack.position > start and covered:
                taken += 1
                unexplained.pop(key_of(ack), None)
        resting = (order.key for book in replay.books.values() for order in book.resting)
        left = [key for key in resting if _covers(evidence, cancel, start, key)]
        if left or taken != count:
            yield Promise.SWEPT, f"{cancel} counts {count} from {start} to {end}, took {taken}, and left {left}"
    if evidence.spans("ending"):
        for action in unexplained.values():
            yield Promise.SWEPT, f"no mass cancel covers {action.seen}"


def mass_cancels_take_what_they_cover(evidence: Evidence) -> Violations:
    for shard, actions in evidence.shards.items():
        yield from _sweeps_of_shard(evidence, shard, actions)


def halts_hold(evidence: Evidence) -> Violations:
    """An action is sequenced between its first attempt and its ack."""
    closed, closing = evidence.spans("closed"), evidence.spans("closing")
    for key, action in evidence.sequenced.items():
        if attempts := evidence.attempts.get(key):
            name, sent, known = str(action.ack.instrument), attempts[0].sent.time, action.public_at
            if action.ack.outcome != Outcome.REFUSED_HALTED and not passes_a_halt(action.ack):
                if any(subject == name and start < sent and known < end for subject, start, end in closed):
                    yield Promise.HALTED, f"{action.seen} was sent and acked within a halt"
            elif action.ack.outcome == Outcome.REFUSED_HALTED:
                if not any(subject == name and start < known and sent < end for subject, start, end in closing):
                    yield Promise.HALTED, f"{action.seen} was refused with no halt ordered"


CHECKS = (mass_cancels_repeat, mass_cancels_take_what_they_cover, halts_hold)
