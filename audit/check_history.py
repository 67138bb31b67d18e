"""Checks that all acks tell one history, and that it holds just what clients were told it would."""

from collections import defaultdict
from itertools import pairwise

from .evidence import Attempt, Evidence, Promise, Violations, as_told
from .wire import SITES, Ack, FeedUpdate, Fill, Key, is_venues, key_of


def one_outcome_for_each_id(evidence: Evidence) -> Violations:
    for entry, ack in evidence.each(Ack):
        first = evidence.sequenced[key_of(ack)]
        if as_told(ack) != first.ack:
            yield Promise.ONCE, f"{entry} differs from {first.seen}"
            if ack.position != first.ack.position:
                yield Promise.DURABLE, f"{first.seen} was forgotten, and sequenced again as {entry}"
        if ack.repeat != (ack.report_number == 0):
            yield Promise.ONCE, f"repeats, and only they, have report number 0: {entry}"
    for action in evidence.sequenced.values():
        if len(action.sessions) > 1:
            yield Promise.ONCE, f"sessions {sorted(action.sessions)} each got {action.ack} as the original"


def one_sequence(evidence: Evidence) -> Violations:
    for actions in evidence.shards.values():
        last: dict[int, int] = defaultdict(int)
        for action in actions:
            ack = action.ack
            if ack.sequence != last[ack.instrument] + 1 or ack.epoch < 1:
                yield Promise.SEQUENCE, f"after sequence {last[ack.instrument]} comes {action.seen}"
            last[ack.instrument] = ack.sequence
        for earlier, later in pairwise(actions):
            if earlier.ack.position == later.ack.position:
                yield Promise.DURABLE, f"one position has two actions: {earlier.seen} and {later.seen}"
            if earlier.ack.epoch > later.ack.epoch:
                yield Promise.FENCED, f"{later.seen} is of an older epoch than {earlier.seen} before it"


def nothing_else_is_reported(evidence: Evidence) -> Violations:
    acks = {(action.ack.instrument, action.ack.sequence): action.ack for action in evidence.sequenced.values()}
    for entry in evidence.entries:
        if isinstance(told := entry.message, (Fill, FeedUpdate)):
            ack = acks.get((told.instrument, told.sequence))
            if ack is None:
                if evidence.spans("ending"):
                    yield Promise.FENCED, f"no ID was ever acked with the sequence number of {entry}"
            elif (told.position, told.epoch, told.time_micros) != (ack.position, ack.epoch, ack.time_micros):
                yield Promise.FENCED, f"{entry} is not of the action {ack}"


def sequenced_from_live_attempts_in_order(evidence: Evidence) -> Violations:
    for actions in evidence.shards.values():
        latest_sent: Attempt | None = None
        for action in actions:
            if is_venues(action.ack):
                continue
            causes = evidence.causes(action)
            if not causes:
                yield Promise.REFUSED, f"{action.seen} was public at {action.public_at:.3f} s with no live attempt"
                continue
            cause = causes[0]
            if latest_sent and action.public_at < latest_sent.sent.time:
                yield Promise.SEQUENCE, f"{action.seen} is placed after {latest_sent.sent}, which was sent later"
            if not latest_sent or cause.sent.time > latest_sent.sent.time:
                latest_sent = cause


def every_site_remembers(evidence: Evidence) -> Violations:
    for _, start, _ in evidence.spans("ending"):
        repeated: dict[str, set[Key]] = {site: set() for site in SITES}
        for entry, ack in evidence.each(Ack):
            if ack.repeat and entry.time > start:
                repeated[evidence.connections[entry.connection].site].add(key_of(ack))
        for key, action in evidence.sequenced.items():
            missing = [site for site in SITES if key not in repeated[site]]
            if missing and action.seen.time < start and not is_venues(action.ack):
                yield Promise.DURABLE, f"at the end, {' and '.join(missing)} did not repeat {action.seen}"


def waits_while_it_cannot_know(evidence: Evidence) -> Violations:
    for site, start, end in evidence.spans("halt"):
        for key, action in evidence.sequenced.items():
            sent = [attempt.sent.time for attempt in evidence.attempts.get(key, ())]
            if action.public_at < end and min(sent, default=start) > start:
                yield Promise.RECOVERED, f"{action.seen} was made final with the vote of a bad disk in {site}"


CHECKS = (
    one_outcome_for_each_id, one_sequence, nothing_else_is_reported, sequenced_from_live_attempts_in_order,
    every_site_remembers, waits_while_it_cannot_know,
)
