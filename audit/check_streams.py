"""Checks that each client's reports and feed have no gap, no reordering and an end, however often it moved."""

from collections import defaultdict

from .evidence import Evidence, Promise, Violations
from .wire import Ack, FeedHeartbeat, FeedUpdate, Fill, Heartbeat, SnapshotPart, Subscribe


def reports_count_up(evidence: Evidence) -> Violations:
    last: dict[tuple[str, int], tuple[int, int]] = defaultdict(lambda: (0, 0))  # number and position
    numbered: dict[tuple[int, int, int], Ack | Fill] = {}
    counts: dict[tuple[int, int], int] = defaultdict(int)
    sessions: dict[str, int] = {}
    for entry in evidence.entries:
        told = entry.message
        if isinstance(told, (Ack, Fill)) and not told.repeat:
            shard = evidence.scope.shard_of(told.instrument)
            session = sessions[entry.client] = evidence.connections[entry.connection].session
            number, position = last[entry.client, shard]
            in_order = told.position > position if isinstance(told, Ack) else told.position >= position
            if told.report_number != number + 1 or not in_order:
                yield Promise.STREAMS, f"after report {number} at position {position} comes {entry}"
            if numbered.setdefault((session, shard, told.report_number), told) != told:
                yield Promise.STREAMS, f"{entry} was once {numbered[session, shard, told.report_number]}"
            last[entry.client, shard] = told.report_number, told.position
            counts[session, shard] = max(counts[session, shard], told.report_number)
        elif isinstance(told, Heartbeat):
            for shard, _, number, *_ in told.shards:
                if number > last[entry.client, shard][0]:
                    yield Promise.STREAMS, f"{entry} counts reports on shard {shard} that never came"
    if evidence.spans("ending"):
        for client, session in sessions.items():
            for shard in evidence.shards:
                if (number := last[client, shard][0]) < counts[session, shard]:
                    yield Promise.DURABLE, f"{client} got {number} of {counts[session, shard]} reports of shard {shard}"
        for action in evidence.sequenced.values():
            if not action.sessions:
                yield Promise.STREAMS, f"no session's reports hold {action.seen}"


def fills_follow_their_ack(evidence: Evidence) -> Violations:
    for connection in evidence.connections.values():
        ack, got = None, 0
        for entry in connection.entries:
            told = entry.message
            if isinstance(told, Ack):
                if ack and got != ack.fill_count:
                    promise = Promise.ONCE if ack.repeat else Promise.STREAMS
                    yield promise, f"{got} fills came between {ack} and {entry}"
                ack, got = told, 0
            elif isinstance(told, Fill) and not told.maker and ack and told.repeat == ack.repeat:
                if (told.instrument, told.sequence, told.fill_index) == (ack.instrument, ack.sequence, got):
                    got += 1


def feeds_count_up(evidence: Evidence) -> Violations:
    scope = evidence.scope
    feeds: dict[str, dict[int, int]] = {}  # each client's last sequence numbers
    resumed: dict[str, set[int]] = {}  # the instruments for which it may yet be sent its last update again
    positions: dict[tuple[int, int], int] = defaultdict(int)
    snapshots: dict[tuple[int, int], dict[int, int]] = {}
    for entry in evidence.entries:
        told = entry.message
        if isinstance(told, Subscribe):
            feeds.setdefault(entry.client, dict.fromkeys(scope.instruments, 0))
            resumed[entry.client] = set(scope.instruments)
        elif isinstance(told, SnapshotPart):
            if told.first:
                empty = {i: 0 for i in scope.instruments if scope.shard_of(i) == told.shard}
                snapshots[entry.connection, told.shard] = empty
            snapshots[entry.connection, told.shard].update((row[0], row[1]) for row in told.sequences)
            if told.last:
                feeds[entry.client].update(snapshots[entry.connection, told.shard])
        elif isinstance(told, FeedUpdate) and told.last:
            had, stream = feeds[entry.client].get(told.instrument), (entry.connection, scope.shard_of(told.instrument))
            again = told.sequence == had and told.instrument in resumed[entry.client]
            if had is None or (told.sequence != had + 1 and not again) or told.position <= positions[stream]:
                yield Promise.STREAMS, f"after sequence {had} and position {positions[stream]} comes {entry}"
            feeds[entry.client][told.instrument], positions[stream] = told.sequence, told.position
            resumed[entry.client].discard(told.instrument)
        elif isinstance(told, FeedHeartbeat):
            for instrument, sequence in told.instruments:
                if sequence != (had := feeds[entry.client].get(instrument)):
                    yield Promise.STREAMS, f"instrument {instrument} was at {had} before {entry}"
    yield from _feeds_end(evidence, feeds)


def _feeds_end(evidence: Evidence, feeds: dict[str, dict[int, int]]) -> Violations:
    ends = {a.ack.instrument: a.ack.sequence for actions in evidence.shards.values() for a in actions}
    for _, _, end in evidence.spans("ending"):
        for client in sorted({c.entries[0].client for c in evidence.connections.values() if c.entries[-1].time >= end}):
            for instrument, sequence in feeds.get(client, {}).items():
                if sequence < ends.get(instrument, 0):
                    yield Promise.DURABLE, f"{client} ends {instrument} at {sequence}, not at {ends[instrument]}"


CHECKS = (reports_count_up, fills_follow_their_ack, feeds_count_up)
