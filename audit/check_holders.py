"""Checks who holds a session, what a barrier says of earlier connections, and whose attempt an ack names."""

from collections import defaultdict

from .evidence import Evidence, Promise, Sequenced, Violations
from .record import Contest
from .wire import (
    Ack, BarrierPassed, CancelOnDisconnect, Close, Closing, Heartbeat, Kind, LaterGeneration, Origin, Sender,
    is_venues, key_of,
)


def only_a_later_program_displaces(evidence: Evidence) -> Violations:
    """In the record, each session has one holder at a time. The rivals meet outside it."""
    for entry in evidence.entries:
        told = entry.message
        if isinstance(told, LaterGeneration) or (isinstance(told, Close) and told.cause == Closing.SUPERSEDED):
            yield Promise.HELD, f"a client without a rival got {entry}"
        elif isinstance(told, Contest) and told.outcome != told.expected:
            yield Promise.HELD, f"{told.story} {told.outcome}, and not: {told.expected}"


def barriers_end_doubt(evidence: Evidence) -> Violations:
    heard_at = {(e.client, key_of(ack)): e.time for e, ack in reversed(list(evidence.each(Ack))) if not ack.repeat}
    made: dict[tuple[str, int], list[tuple[int, Sequenced]]] = defaultdict(list)  # by client and shard
    for shard, actions in evidence.shards.items():
        for action in actions:
            if causes := evidence.causes(action):
                if len(clients := {cause.sent.client for cause in causes}) == 1:
                    made[clients.pop(), shard].append((max(cause.sent.connection for cause in causes), action))
    for entry, barrier in evidence.each(BarrierPassed):
        for last_connection, action in made[entry.client, barrier.shard]:
            if action.ack.position <= barrier.program_position:
                yield Promise.OWNED, f"{entry} has its program begin after its own {action.seen}"
            if last_connection < entry.connection and action.ack.kind != Kind.CANCEL:
                if action.ack.position > barrier.position:
                    yield Promise.BARRED, f"an earlier connection's {action.seen} was sequenced behind {entry}"
                elif heard_at.get((entry.client, key_of(action.ack)), entry.time + 1) > entry.time:
                    yield Promise.BARRED, f"{entry} came before the report of {action.seen}"


def acks_name_their_attempt(evidence: Evidence) -> Violations:
    """The audit's logons name no program, so each connection is one."""
    for entry, origin in evidence.each(Origin):
        action = evidence.sequenced[origin.key]
        if is_venues(action.ack) or not (causes := evidence.causes(action)):
            continue
        senders = [evidence.connections[cause.sent.connection] for cause in causes]
        if not action.tagged and all(sender.interface == "binary" for sender in senders):
            yield Promise.OWNED, f"{entry} has the tag of none of its attempts"
        session = evidence.connections[entry.connection].session
        is_possible = {
            Sender.HOLDER: any(not sender.is_sharer and sender.session == session for sender in senders),
            Sender.OTHER: any(cause.sent.connection != entry.connection for cause in causes),
            Sender.OWN: any(cause.sent.connection == entry.connection for cause in causes),
        }
        if not is_possible[Sender(origin.sender)]:
            yield Promise.OWNED, f"{entry} is wrong about its sender, which was {causes[0].sent}"


def heartbeats_show_the_guard(evidence: Evidence) -> Violations:
    asked = {evidence.connections[entry.connection].session for entry, _ in evidence.each(CancelOnDisconnect)}
    unconfirmed = {
        (entry.client, shard) for entry, _ in evidence.each(CancelOnDisconnect) for shard in evidence.shards
        if evidence.connections[entry.connection].interface != "fix"
    } & {(entry.client, row[0]) for entry, heartbeat in evidence.each(Heartbeat) for row in heartbeat.shards}
    for entry, heartbeat in evidence.each(Heartbeat):
        for shard, *_, is_guarded in heartbeat.shards:
            if is_guarded:
                unconfirmed.discard((entry.client, shard))
                if evidence.connections[entry.connection].session not in asked:
                    yield Promise.GUARDED, f"{entry} shows a guard that its session never asked for"
    for client, shard in sorted(unconfirmed) if evidence.spans("ending") else ():
        yield Promise.GUARDED, f"no heartbeat ever showed {client} its guard on shard {shard}"


CHECKS = (only_a_later_program_displaces, barriers_end_doubt, acks_name_their_attempt, heartbeats_show_the_guard)
