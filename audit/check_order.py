"""Checks that a session's actions on a shard are sequenced in the order sent, but for cancels and rejected attempts."""

from collections.abc import Iterator

from .evidence import Attempt, Evidence, Promise, Sequenced, Violations
from .wire import Kind, key_of


def _in_turn(evidence: Evidence, actions: list[Sequenced]) -> Iterator[tuple[Sequenced, int, list[Attempt]]]:
    """Each with its session and its possible causes. The audit's HTTP requests go side by side, so have no order."""
    for action in actions:
        if action.ack.kind != Kind.CANCEL and action.sessions and (causes := evidence.causes(action)):
            if evidence.interface_of(causes[0]) != "http":
                yield action, min(action.sessions), causes


def _may_have_been_rejected(evidence: Evidence, action: Sequenced, causes: list[Attempt]) -> bool:
    """Whether a resubmission may have let later actions by, while an attempt at another gateway was still alive."""
    last = causes[-1]
    later = (a for a in evidence.attempts[key_of(action.ack)] if last.sent.time < a.sent.time < action.public_at)
    return (len(causes) > 1 and last.answer is None) or any(attempt.refused for attempt in later)


def sessions_keep_their_order(evidence: Evidence) -> Violations:
    """An action was overtaken if one before it was first sent after its own last attempt."""
    for actions in evidence.shards.values():
        newest: dict[tuple[int, int], Attempt] = {}  # by session and connection, where 0 is any
        for action, session, causes in _in_turn(evidence, actions):
            first, last = causes[0], causes[-1]
            here = [(session, first.sent.connection)] if first.sent.connection == last.sent.connection else []
            lines = [*here, (session, 0)]
            binding = here if _may_have_been_rejected(evidence, action, causes) else lines
            rivals = (newest[line] for line in binding if line in newest)
            if ahead := next((rival for rival in rivals if rival.sent.time > last.sent.time), None):
                yield Promise.ORDERED, f"{ahead.sent} overtook {last.sent} ({evidence.during(last.sent.time)})"
            for line in lines:
                newest[line] = max(newest.get(line, first), first, key=lambda attempt: attempt.sent.time)


def chances_to_overtake(evidence: Evidence) -> tuple[int, int]:
    """How many actions were sent before their session's last was final, and how many of those met a new epoch."""
    chances, at_changes = 0, 0
    for actions in evidence.shards.values():
        starts = {action.ack.epoch: action.public_at for action in reversed(actions)}
        finals: dict[int, float] = {}
        for action, session, causes in _in_turn(evidence, actions):
            if (sent := causes[-1].sent.time) < finals.get(session, 0):
                chances += 1
                at_changes += action.ack.epoch != actions[0].ack.epoch and sent < starts[action.ack.epoch]
            finals[session] = action.public_at
    return chances, at_changes


CHECKS = (sessions_keep_their_order,)
