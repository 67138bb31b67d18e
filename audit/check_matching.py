"""Replays the acked history through the audit's own books, and compares all that clients were shown."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from .evidence import Evidence, Promise, Sequenced, Violations
from .matcher import Book, Effect
from .record import Entry
from .wire import (
    Ack, FeedUpdate, Fill, Kind, OpenOrders, OpenOrdersRequest, Outcome, Rows, SnapshotPart, Status, StatusReply,
    StatusRequest, Submit, Subscribe, is_venues, key_of,
)


@dataclass
class View:
    """A query's answer or a snapshot: a claim about one shard at one position."""

    entry: Entry
    shard: int
    position: int
    asked: Entry
    request: StatusRequest | OpenOrdersRequest | None = None
    orders: Rows = ()
    sequences: Rows = ()


def views(evidence: Evidence) -> Iterator[View]:
    for connection in evidence.connections.values():
        requests: dict[int, tuple[Entry, StatusRequest | OpenOrdersRequest]] = {}
        subscribed = connection.entries[0]
        snapshots: dict[int, View] = {}
        lists: dict[int, dict[int, View]] = defaultdict(dict)
        for entry in connection.entries:
            told = entry.message
            if isinstance(told, (StatusRequest, OpenOrdersRequest)):
                requests[told.request] = entry, told
            elif isinstance(told, Subscribe):
                subscribed = entry
            elif isinstance(told, StatusReply):
                asked, request = requests[told.request]
                yield View(entry, evidence.scope.shard_of(request.instrument), told.position, asked, request)
            elif isinstance(told, OpenOrders):
                part = View(entry, told.shard, told.position, *requests[told.request])
                lists[told.request].setdefault(told.shard, part).orders += told.orders
                if told.last:
                    yield from lists.pop(told.request).values()
            elif isinstance(told, SnapshotPart):
                if told.first:
                    snapshots[told.shard] = View(entry, told.shard, told.position, subscribed)
                snapshots[told.shard].orders += told.orders
                snapshots[told.shard].sequences += told.sequences
                if told.last:
                    yield snapshots.pop(told.shard)


@dataclass
class Replay:
    """What should have been shown, by instrument and sequence number."""

    evidence: Evidence
    books: dict[int, Book] = field(default_factory=lambda: defaultdict(Book))
    events: dict[tuple[int, int], Rows] = field(default_factory=dict)
    fills: dict[tuple[int, int, int, bool], Fill] = field(default_factory=dict)  # and by index and party
    owed: dict[int, set[Fill]] = field(default_factory=lambda: defaultdict(set))  # by session

    def apply(self, action: Sequenced) -> Violations:
        ack, book = action.ack, self.books[action.ack.instrument]
        sent = self.evidence.action(key_of(ack))
        if is_venues(ack):
            sent = Submit(0, 0, 0, ack.account, ack.instrument, Kind.CANCEL, 0, 0, False, "", ack.ref_id)
        if sent is None or ack.sequence != book.sequence + 1:
            return  # The history's checks report this, and nothing later in this book can be judged.
        effect = book.apply(sent, halted=ack.outcome == Outcome.REFUSED_HALTED)  # The controls' checks judge that.
        due = ack._replace(
            kind=sent.kind, ref_id=sent.ref_id, outcome=effect.outcome, fill_count=len(effect.trades),
            order_id=effect.order.order_id if effect.order else 0,
            open_quantity=effect.open, filled_quantity=effect.filled,
            cancel_cause=ack.cancel_cause if is_venues(ack) else 0,
        )
        if ack != due:
            yield Promise.MATCHED, f"{action.seen} for {sent} should be {due}"
        self.events[ack.instrument, ack.sequence] = tuple(effect.events)
        self._expect_fills(ack, effect)

    def step(self, action: Sequenced) -> list[Fill]:
        """Applies an action, whose faults are reported with the rules, and gives its fills: the taker's first."""
        list(self.apply(action))
        ack = action.ack
        names = ((ack.instrument, ack.sequence, i, maker) for i in range(ack.fill_count) for maker in (False, True))
        return [self.fills[name] for name in names if name in self.fills]

    def _expect_fills(self, ack: Ack, effect: Effect) -> None:
        for index, trade in enumerate(effect.trades):
            assert effect.order
            for order, left, maker in ((effect.order, trade.taker_open, False), (trade.maker, trade.maker_open, True)):
                fill = Fill(
                    ack.position, 0, ack.sequence, ack.time_micros, order.order_id, trade.price, trade.quantity, left,
                    ack.epoch, order.key[0], ack.instrument, index, order.side, maker, False, order.key[2],
                )
                self.fills[ack.instrument, ack.sequence, index, maker] = fill
                replacers = set() if maker else self.evidence.sequenced[key_of(ack)].sessions
                for session in self.evidence.sequenced[order.key].sessions | replacers:
                    self.owed[session].add(fill)

    def compare(self, view: View) -> Violations:
        scope, session_of = self.evidence.scope, self.evidence.session_of
        books = {i: self.books[i] for i in scope.instruments if scope.shard_of(i) == view.shard}
        shown: object
        due: object
        if isinstance(view.request, StatusRequest):
            shown, due = self._status(view.request, view.entry.message)
        elif view.request:
            shown = sorted(view.orders)
            due = sorted(
                (o.order_id, o.price, o.open, o.filled, *o.key[:2], session_of(o.key), o.side, o.key[2])
                for instrument, book in books.items() if view.request.instrument in (0, instrument)
                for o in book.resting if view.request.account in (0, o.key[0])
            )
        else:
            queued = sorted(view.orders, key=lambda row: (row[4], row[2], row[1]))
            shown = sorted(row for row in view.sequences if row[1]), [(row[0], *row[2:]) for row in queued]
            due = [(instrument, book.sequence) for instrument, book in books.items() if book.sequence], [
                (o.order_id, o.price, o.open, instrument, o.side)
                for instrument, book in books.items() for o in sorted(book.resting, key=lambda o: o.price)
            ]
        if shown != due:
            yield Promise.MATCHED, f"{view.entry} for {view.request or 'a snapshot'} shows {shown}, not {due}"

    def _status(self, request: StatusRequest, reply: object) -> tuple[StatusReply, StatusReply]:
        assert isinstance(reply, StatusReply)
        book = self.books[request.instrument]
        due = reply._replace(status=book.status(key_of(request)))
        if order := book.orders.get(key_of(request)):
            due = due._replace(order_id=order.order_id, filled_quantity=order.filled)
            if order.status == Status.OPEN:
                due = due._replace(price=order.price, side=order.side, open_quantity=order.open)
        return reply, due


def _feed_follows(replay: Replay) -> Violations:
    for connection in replay.evidence.connections.values():
        parts: dict[tuple[int, int], Rows] = defaultdict(tuple)
        for entry in connection.entries:
            if isinstance(update := entry.message, FeedUpdate):
                name = update.instrument, update.sequence
                parts[name] += update.events
                if update.last and (shown := parts.pop(name)) != replay.events.get(name, shown):
                    yield Promise.MATCHED, f"{entry} should have the events {replay.events[name]}"


def _fills_follow(replay: Replay) -> Violations:
    evidence = replay.evidence
    reported: dict[int, set[Fill]] = defaultdict(set)
    for entry, fill in evidence.each(Fill):
        told, session = fill._replace(report_number=0, repeat=False), evidence.connections[entry.connection].session
        if (fill.instrument, fill.sequence) not in replay.events:
            continue
        due = replay.fills.get((fill.instrument, fill.sequence, fill.fill_index, fill.maker))
        if told != due:
            yield Promise.MATCHED, f"{entry} should be {due}"
        elif not fill.repeat:
            reported[session].add(told)
            if told not in replay.owed[session]:
                yield Promise.STREAMS, f"{entry} belongs to another session"
    if evidence.spans("ending"):
        for session, owed in replay.owed.items():
            for fill in sorted(owed - reported[session]):
                yield Promise.STREAMS, f"session {session} never got {fill}"


def follows_the_rules(evidence: Evidence) -> Violations:
    replay, claims = Replay(evidence), list(views(evidence))
    for shard, actions in evidence.shards.items():
        steps: list[tuple[int, Sequenced | View]] = [(action.ack.position, action) for action in actions]
        steps += [(view.position, view) for view in claims if view.shard == shard]
        for _, step in sorted(steps, key=lambda step: step[0]):  # stable, so a view follows the action at its position
            yield from replay.compare(step) if isinstance(step, View) else replay.apply(step)
    yield from _feed_follows(replay)
    yield from _fills_follow(replay)


def answers_from_no_old_disk(evidence: Evidence) -> Violations:
    claims = list(views(evidence))
    for site, killed, restarted in evidence.spans("down"):
        for view in claims:
            local = evidence.connections[view.entry.connection].site == site
            floor = evidence.acked_before(view.shard, killed)
            if local and view.entry.time > restarted and view.position < floor:
                yield Promise.RECOVERED, f"{view.entry} is before {floor}, acked before {site} restarted"


def queries_are_fresh(evidence: Evidence) -> Violations:
    """A query or a snapshot is true at or after every position that any client had seen acked when it was asked for."""
    for view in views(evidence):
        if view.position < (floor := evidence.acked_before(view.shard, view.asked.time)):
            yield Promise.FRESH, f"{view.entry} is before {floor}, which was acked before {view.asked}"


CHECKS = (follows_the_rules, answers_from_no_old_disk, queries_are_fresh)
