"""Checks that a session's actions on a shard are sequenced in the order sent, but for cancels and rejected attempts."""

from collections.abc import Iterator

from .evidence import Attempt, Evidence, Promise, Sequenced, Violations
from .wire import Kind


def _in_turn(evidence: Evidence, actions: list[Sequenced]) -> Iterator[tuple[Sequenced, int, list[Attempt]]]:
    """Each with its session and its possible causes. The audit's HTTP requests go side by side, so have no order."""
    for action in actions:
        if action.ack.kind != Kind.CANCEL and action.sessions and (causes := evidence.causes(action)):
            if evidence.interface_of(causes[0]) != "http":
                yield action, min(action.sessions), causes


def sessions_keep_their_order(evidence: Evidence) -> Violations:
    """An action was overtaken if one before it was first sent after its own last attempt."""
    for actions in evidence.shards.values():
        newest: dict[int, Attempt] = {}  # by session
        for action, session, causes in _in_turn(evidence, actions):
            first, last = causes[0], causes[-1]
            ahead = newest.get(session, first)
            if ahead.sent.time > last.sent.time:
                yield Promise.ORDERED, f"{ahead.sent} overtook {last.sent} ({evidence.during(last.sent.time)})"
            newest[session] = max(ahead, first, key=lambda attempt: attempt.sent.time)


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
