"""Checks that the trading status on each feed is the one that the actions around it met."""

from collections import defaultdict

from .evidence import Evidence, Promise, Violations
from .wire import FeedState, FeedUpdate, Outcome, SnapshotPart, SnapshotStatuses, TradingState, is_venues, passes_a_halt


def statuses_explain_outcomes(evidence: Evidence) -> Violations:
    acks = {(action.ack.instrument, action.ack.sequence): action.ack for action in evidence.sequenced.values()}
    halted: dict[tuple[str, int], set[int]] = defaultdict(set)  # as told to each client, of each shard
    snapshots: dict[tuple[int, int], set[int]] = defaultdict(set)
    for entry in evidence.entries:
        told = entry.message
        if isinstance(told, SnapshotStatuses):
            snapshots[entry.connection, told.shard] |= {i for *_, i, s in told.instruments if s == TradingState.HALTED}
        elif isinstance(told, SnapshotPart):
            if told.first:
                snapshots[entry.connection, told.shard] = set()
            if told.last:
                halted[entry.client, told.shard] = snapshots[entry.connection, told.shard]
        elif isinstance(told, FeedState):
            known = halted[entry.client, evidence.scope.shard_of(told.instrument)]
            (known.add if told.state == TradingState.HALTED else known.discard)(told.instrument)
        elif isinstance(told, FeedUpdate) and evidence.connections[entry.connection].hears_status:
            if (ack := acks.get((told.instrument, told.sequence))) and not is_venues(ack) and not passes_a_halt(ack):
                is_halted = told.instrument in halted[entry.client, evidence.scope.shard_of(told.instrument)]
                if is_halted != (ack.outcome == Outcome.REFUSED_HALTED):
                    yield Promise.STATUS, f"the instrument was {'halted' if is_halted else 'open'} at {entry}: {ack}"


def changes_have_one_place(evidence: Evidence) -> Violations:
    places: dict[tuple[int, int], object] = {
        (shard, action.ack.position): action.ack for shard, actions in evidence.shards.items() for action in actions
    }
    for entry, change in evidence.each(FeedState):
        place = evidence.scope.shard_of(change.instrument), change.position
        if (first := places.setdefault(place, change)) != change:
            yield Promise.STATUS, f"{entry} has the position of {first}"


CHECKS = (statuses_explain_outcomes, changes_have_one_place)
