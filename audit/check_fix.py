"""Checks what FIX sessions were told against the acks and fills, which the other checks hold to the rules."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from .evidence import Evidence, Promise, Sequenced, Violations
from .record import CANCEL_REJECT, NO_ORDER, Execution, FixReport
from .wire import Ack, Fill, Key, Kind, Outcome, is_refused_amendment, key_of

_REST_CANCELLED = (Outcome.CANCELLED_UNFILLED, Outcome.CANCELLED_SELF_TRADE, Outcome.CANCELLED_ON_ARRIVAL)

Name = tuple[int, int, str]


class Due(NamedTuple):
    execution: Execution
    report_numbers: dict[int, int]  # in each session that hears it; 0 for a cancelled rest
    copied_as: int  # the one session under which a drop copy gives it


def _name(execution: Execution) -> Name:
    return execution.instrument, execution.sequence, execution.exec_id


class _Narrator:
    """Tells a shard's actions as FIX should: the action, then each fill, then the cancel of its rest."""

    def __init__(self, evidence: Evidence) -> None:
        self._evidence = evidence
        self._filled: Counter[Key] = Counter()
        self._numbers = {key_of(ack): ack.report_number for _, ack in evidence.each(Ack) if not ack.repeat}
        self._fills: dict[tuple[int, int], dict[Fill, dict[int, int]]] = defaultdict(dict)  # with their report numbers
        for entry, fill in evidence.each(Fill):
            if not fill.repeat:
                numbers = self._fills[fill.instrument, fill.sequence].setdefault(fill._replace(report_number=0), {})
                numbers[evidence.connections[entry.connection].session] = fill.report_number

    def tell(self, action: Sequenced) -> Iterator[Due]:
        ack, session = action.ack, min(action.sessions, default=0)
        plain = Execution(
            ack.instrument, ack.sequence, ack.position, ack.epoch, ack.time_micros, ack.account,
            ack.ref_id or ack.client_id, "", f"{ack.instrument}-{ack.epoch}-{ack.sequence}",
            f"{ack.instrument}-{ack.order_id}",
        )
        yield Due(self._first_report(ack, plain), {session: self._numbers.get(key_of(ack), 0)}, session)
        for fill, numbers in self._fills[ack.instrument, ack.sequence].items():
            order = fill.account, fill.instrument, fill.client_id
            self._filled[order] += fill.quantity
            yield Due(plain._replace(
                account=fill.account, first_id=fill.client_id, exec_type="F",
                exec_id=f"{plain.exec_id}-{'M' if fill.maker else 'T'}{fill.fill_index}",
                order_id=f"{fill.instrument}-{fill.order_id}", leaves=fill.open_quantity,
                filled=self._filled[order], last_price=fill.price, last_quantity=fill.quantity,
            ), numbers, self._evidence.session_of(order))
        if ack.outcome in _REST_CANCELLED:
            rest = plain._replace(exec_type="4", exec_id=f"{plain.exec_id}-C", filled=ack.filled_quantity)
            fills = self._fills[ack.instrument, ack.sequence]
            takers = (taker for fill, numbers in fills.items() if not fill.maker for taker in numbers)
            yield Due(rest, dict.fromkeys((session, *takers), 0), session)

    def _first_report(self, ack: Ack, plain: Execution) -> Execution:
        told = plain._replace(
            client_id=ack.client_id, kind=ack.kind, outcome=ack.outcome, fill_count=ack.fill_count,
            cancel_cause=ack.cancel_cause,
        )
        if is_refused_amendment(ack):
            new = self._evidence.sequenced.get((ack.account, ack.instrument, ack.ref_id))
            is_known = new and new.ack.kind == Kind.NEW and new.ack.position < ack.position
            return told._replace(exec_type=CANCEL_REJECT, exec_id="", order_id="" if is_known else NO_ORDER)
        if ack.outcome >= Outcome.REFUSED_WOULD_CROSS:
            return told._replace(exec_type="8")
        if ack.outcome == Outcome.CANCELLED:
            return told._replace(exec_type="4", filled=ack.filled_quantity)
        sent, filled = self._evidence.action(key_of(ack)), self._filled[ack.account, ack.instrument, plain.first_id]
        leaves = sent.quantity - filled if sent and ack.kind != Kind.REDUCE else ack.open_quantity
        return told._replace(exec_type="0" if ack.kind == Kind.NEW else "5", leaves=leaves, filled=filled)


def _due(evidence: Evidence) -> dict[Name, Due]:
    narrator = _Narrator(evidence)
    every = (due for actions in evidence.shards.values() for action in actions for due in narrator.tell(action))
    return {_name(due.execution): due for due in every}


def tells_the_same_history(evidence: Evidence) -> Violations:
    """The binary twins may lag, so only a record with an ending can be judged."""
    if not evidence.spans("ending"):
        return
    dues, got = _due(evidence), defaultdict[str, set[Name]](set)
    for entry, report in evidence.each(FixReport):
        name, session = _name(report.execution), report.copy_of or evidence.connections[entry.connection].session
        due = dues.get(name)
        if due is None or due.execution != report.execution:
            yield Promise.FIX, f"{entry} should be {due.execution if due else 'of some action'}"
        elif report.report_number or not report.resent:  # Else it is a repeat, which any session may ask for.
            if report.report_number != due.report_numbers.get(session):
                yield Promise.FIX, f"{entry} should have the session and number of one of {due.report_numbers}"
        if due and report.copy_of not in (0, due.copied_as):
            yield Promise.FIX, f"{entry} should be copied under session {due.copied_as}"
        if name in got[entry.client] and not report.resent:
            yield Promise.FIX, f"{entry} came before, and lacks PossResend"
        got[entry.client].add(name)
    yield from _nothing_is_missing(evidence, dues, got)


def _nothing_is_missing(evidence: Evidence, dues: dict[Name, Due], got: dict[str, set[Name]]) -> Violations:
    shard_of = evidence.scope.shard_of
    sessions = {c.entries[0].client: c.session for c in evidence.connections.values() if c.interface == "fix"}
    copy_starts: dict[str, dict[int, int]] = defaultdict(dict)  # A drop copy starts from its first logon.
    for entry, report in evidence.each(FixReport):
        if report.copy_of:
            copy_starts[entry.client].setdefault(shard_of(report.execution.instrument), report.execution.position)
    for client, session in sessions.items():
        for name, (execution, hearers, _) in dues.items():
            if client in copy_starts:
                start = copy_starts[client].get(shard_of(execution.instrument), 0)
                owed = execution.position >= start and execution.exec_type != CANCEL_REJECT
            else:
                owed = session in hearers
            if owed and name not in got[client]:
                yield Promise.FIX, f"{client} never got {execution}"


def reports_come_in_order(evidence: Evidence) -> Violations:
    """A logon may go back over reports, but never skip one. A drop copy's numbers are those of many sessions."""
    highest: dict[tuple[str, int, int], int] = {}
    last: dict[tuple[int, int, int], int] = {}
    positions: dict[tuple[int, int], int] = defaultdict(int)
    for entry, report in evidence.each(FixReport):
        if number := report.report_number:
            shard, position = evidence.scope.shard_of(report.execution.instrument), report.execution.position
            stream, here = (entry.client, report.copy_of, shard), (entry.connection, report.copy_of, shard)
            if report.copy_of:
                in_turn = number > last.get(here, 0)
            else:
                in_turn = number == last[here] + 1 if here in last else number <= highest.get(stream, 0) + 1
            if not in_turn or position < positions[entry.connection, shard]:
                yield Promise.FIX, f"after report {last.get(here) or highest.get(stream, 0)} comes {entry}"
            highest[stream], last[here] = max(highest.get(stream, 0), number), number
            positions[entry.connection, shard] = position


CHECKS = (tells_the_same_history, reports_come_in_order)
