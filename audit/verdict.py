"""Runs every check on a record, and says what they found and what they had to go on."""

from collections import Counter

from . import (
    check_controls, check_fix, check_history, check_holders, check_leavers, check_market, check_matching, check_order,
    check_past, check_service, check_starts, check_status, check_streams,
)
from .evidence import Evidence, Promise
from .record import Candles, Contest, Depth, Entry, FreshStart, Logout, PastEnd, PastEvent, Trades, Trial
from .wire import (
    Ack, BarrierPassed, CancelCause, Cause, FeedState, FeedUpdate, Fill, Invalid, Kind, MassCancelled, Outcome, Reject,
    Unknown,
)

Findings = dict[Promise, list[str]]
_MODULES = (
    check_history, check_order, check_matching, check_streams, check_controls, check_status, check_leavers, check_fix,
    check_holders, check_past, check_market, check_starts, check_service,
)


def judge(entries: list[Entry]) -> tuple[Evidence, Findings]:
    evidence = Evidence(entries)
    findings: Findings = {}
    for checks in _MODULES:
        for check in checks.CHECKS:
            for promise, text in check(evidence):
                findings.setdefault(promise, []).append(text)
    return evidence, findings


def _tally(names: Counter[str]) -> str:
    return ", ".join(f"{count:,} {name}" for name, count in names.most_common()) or "none"


def _answers_over(evidence: Evidence, interface: str) -> str:
    answers = (a.answer for a in evidence.every_attempt() if a.answer and evidence.interface_of(a) == interface)
    return _tally(Counter(type(answer.message).__name__ for answer in answers))


def print_verdict(evidence: Evidence, findings: Findings) -> bool:
    kinds = Counter(type(entry.message) for entry in evidence.entries)
    acks = [action.ack for action in evidence.sequenced.values()]
    causes = Counter(ack.cancel_cause for ack in acks)
    epochs = {(evidence.scope.shard_of(ack.instrument), ack.epoch) for ack in acks}
    gap, _, gap_start = max(check_service.ack_gaps(evidence), default=(0.0, 0, 0.0))
    wait = max((wait for wait, *_ in check_service.waits(evidence)), default=0.0)
    print(
        f"\n{len(acks):,} actions in {len(epochs)} epochs of {evidence.scope.shards} shards, through "
        f"{len(evidence.spans('fault'))} faults and {len(evidence.connections):,} connections\n"
        f"seen:     {kinds[Ack]:,} acks, {kinds[Fill]:,} fills, {kinds[FeedUpdate]:,} feed updates, "
        f"{len(list(check_matching.views(evidence))):,} queries and snapshots, {kinds[Unknown]:,} unknown, "
        f"{kinds[Invalid]:,} invalid\n"
        f"http:     {_answers_over(evidence, 'http')}\n"
        f"sockets:  {_answers_over(evidence, 'websocket')}\n"
        f"fix:      {_answers_over(evidence, 'fix')}; {kinds[Logout]:,} logouts\n"
        f"history:  {kinds[PastEvent]:,} events, {kinds[PastEnd]:,} claims to be complete\n"
        f"market:   {kinds[Depth]:,} depths, {kinds[Trades]:,} lists of trades, {kinds[Candles]:,} of candles\n"
        f"from now: {_tally(Counter(start.stream for _, start in evidence.each(FreshStart)))}\n"
        f"leavers:  lost {causes[CancelCause.DISCONNECT]:,} orders; "
        f"{len(list(check_leavers.absences(evidence))):,} deadlines were judged\n"
        f"controls: {kinds[MassCancelled]:,} answers to mass cancels, which took "
        f"{causes[CancelCause.MASS_CANCEL]:,} orders; {len(evidence.spans('closed'))} halts, told in "
        f"{kinds[FeedState]:,} changes of status\n"
        f"outcomes: {_tally(Counter(Outcome(ack.outcome).name for ack in acks))}\n"
        f"rejects:  {_tally(Counter(Cause(reject.cause).name for _, reject in evidence.each(Reject)))}\n"
        "shed:     {:,} of {:,} new orders, {:,} of {:,} cancels\n".format(
            *check_service.shed_share(evidence, Kind.NEW), *check_service.shed_share(evidence, Kind.CANCEL)
        )
        + "floods:   shed {:,} of the audit's {:,} new orders, and {:,} of their own {:,} actions\n".format(
            *check_service.flood_shares(evidence)
        )
        + "order:    {:,} actions followed one that was not final, {:,} of them into a new epoch\n".format(
            *check_order.chances_to_overtake(evidence)
        )
        + f"holders:  {kinds[BarrierPassed]:,} barriers, {kinds[Contest]} contests, "
        f"{sum(bool(action.tagged) for action in evidence.sequenced.values()):,} actions known by their tag\n"
        + f"cursors:  {_tally(Counter(trial.answer for _, trial in evidence.each(Trial)))}\n"
        + f"longest:  {wait:.2f} s for an answer, {gap:.2f} s without an ack ({evidence.during(gap_start + gap / 2)})\n"
    )
    for promise in Promise:
        texts = findings.get(promise, [])
        print(f"FAILED  {promise.value}: {len(texts):,} times" if texts else f"ok      {promise.value}")
        for text in texts[:3]:
            print(f"        - {text[:1200]}")
    return not findings
