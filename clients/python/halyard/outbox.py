"""Sends a session's calls, and sends them again, so that each shard sequences them in the order of the calls.

The rule: an order leaves only while no later call on its shard is sequenced, or may be. After a move, a barrier shows
which of those in doubt never will be. They leave again in order, and those that a later call has passed are rejected.
Cancels take no part. A mass cancel passes every earlier call. Like a cancel, it may fall behind during a pause, but
never behind what it would cancel.
"""

import asyncio
import contextlib
import itertools
import math
import secrets
import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import replace
from typing import Protocol

from .barriers import Barriers
from .calls import Call, Doubt, State
from .chains import ActionName, Chains
from .errors import HalyardError, Invalid, Refused, Rejected, Unanswered
from .ids import TAGS
from .lateness import Lateness, last_leg_s
from .messages import Ack, Json

# A cancel waits for a move to the next gateway. When that takes longer, its caller should know.
_LONGEST_MOVE_S = 1.0
# Whatever the patience, a doubt that neither a barrier nor a resend can end lasts no longer.
_ANSWER_LIMIT_S = 2.0
# Calls that are due at about the same time share a review.
_TOGETHER_S = 0.005


class Line(Protocol):
    """The session's connection of the moment."""

    number: int
    lateness: Lateness

    @property
    def last_problem(self) -> str: ...

    def has_generation(self) -> bool: ...

    def away_for_s(self) -> float: ...

    def obstacle(self, shards: Sequence[int], is_cancel: bool) -> str | None:
        """The cause of a reject, if nothing can be sent now."""

    def send(self, request: Json, deadline_ns: int | None = None) -> str:
        """Returns the request's number."""


class Outbox:
    def __init__(self, line: Line, patience_s: float, retry_rejected: bool) -> None:
        self._line = line
        self._patience_s = patience_s
        self._retry_rejected = retry_rejected
        self._barriers = Barriers(line.send, self.on_news)
        self._chains = Chains()
        self._counts = itertools.count(1)
        self._first_tag = secrets.randbelow(TAGS)
        # By count, and so in order.
        self._open: dict[int, Call] = {}
        self._by_number: dict[str, Call] = {}
        self._by_name: dict[ActionName, list[Call]] = {}
        self._mass_cancels: list[Call] = []
        # Those that only a review moves on.
        self._stalled: set[Call] = set()
        self._review_timer: asyncio.TimerHandle | None = None
        # By shard: the latest call that nothing earlier may ever follow, and the latest ack's position.
        self._passed_up_to: Counter[int] = Counter()
        self._heard_up_to: Counter[int] = Counter()
        self._failure: Refused | None = None

    async def call(self, request: Json, shards: Sequence[int]) -> Ack | Json:
        """The request takes its place in the order before anything is awaited."""
        if self._failure:
            raise self._failure
        patience_s = self._line.lateness.shorten(self._patience_s)
        call = self._open_call(request, shards, patience_s)
        try:
            if self._retry_rejected and self._stalled:
                self._stall(call)
            else:
                self._attempt(call)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(patience_s):
                    await call.ended
        finally:
            self._give_up(call)
        if isinstance(call.outcome, HalyardError):
            raise call.outcome
        assert call.outcome is not None
        return call.outcome

    def on_ack(self, ack: Ack) -> None:
        """Any ack of its ID is a call's answer, on whichever connection it comes."""
        name = ack.account, ack.instrument.upper(), ack.client_id or ""
        self._chains.on_ack(name, ack, self._line.has_generation())
        self._heard_up_to[ack.shard] = max(self._heard_up_to[ack.shard], ack.position)
        for call in list(self._by_name.get(name, ())):
            call.ack, call.state = ack, State.ACKED
            self._judge_ack(call, ack)

    def before_ack(self, ack: Json) -> None:
        """A gateway knows which of the attempts that it is answering was sequenced."""
        if call := self._by_number.get(ack.get("request", "")):
            call.is_said_own |= not ack["repeat"] or ack.get("original", False)

    def on_answer(self, answer: Json) -> None:
        """For all but acks."""
        call = self._by_number.pop(answer["request"], None)
        if call is None:
            self._barriers.on_answer(answer)
        elif call.state is State.SENT:
            call.state = State.WAITING
            match answer["type"]:
                case "invalid" if call.doubt is Doubt.NONE:
                    self._end(call, Invalid(answer["reason"]))
                case "invalid":
                    self._end(call, Unanswered(answer["reason"], call.client_id))
                case "reject" if call.name:
                    self._on_reject(call, answer["cause"], answer.get("retry_after_ms", 0) / 1000)
                case "reject" | "unknown":  # A request about many orders may have been carried out in part.
                    self._on_doubt(call, Doubt.THIS_CONNECTION, answer.get("retry_after_ms", 0) / 1000)
                case _:
                    self._end(call, answer)

    def on_disconnect(self) -> None:
        self._barriers.on_disconnect()
        self._by_number.clear()
        for call in list(self._open.values()):
            if call.state is State.SENT or (call.state is State.WAITING and call.may_be_sequenced):
                self._on_doubt(call, Doubt.EARLIER_CONNECTION)

    def on_logon(self) -> None:
        """Another gateway need not be given the pauses that the last one earned."""
        for call in self._stalled:
            call.due_at = -math.inf

    def on_news(self) -> None:
        """Something has happened that a stalled call may be waiting for."""
        if self._stalled:
            self._review_at(time.monotonic())

    def stop(self, failure: Refused) -> None:
        self._failure = failure
        for call in list(self._open.values()):
            self._end(call, failure)

    def is_busy(self) -> bool:
        return bool(self._open)

    def _open_call(self, request: Json, shards: Sequence[int], patience_s: float) -> Call:
        call = Call(next(self._counts), request, shards)
        last_leg = last_leg_s(self._patience_s)
        # A later attempt might get no answer in time, and turn a clean reject into a doubt.
        call.last_retry_at += patience_s - last_leg / 4
        if not call.is_cancel:
            call.deadline_ns = time.monotonic_ns() + int((self._patience_s - last_leg) * 1e9)
        if call.kind == "mass_cancel":
            self._mass_cancels.append(call)
        elif call.kind != "mass_quote":
            call.name = int(request["account"]), request["instrument"].upper(), call.client_id
            call.use, call.names_order_by = self._chains.join(call.name, request)
            call.heard_up_to = min((self._heard_up_to[shard] for shard in shards), default=0)
            request["attempt_tag"] = 1 + (self._first_tag + call.count) % TAGS
            self._by_name.setdefault(call.name, []).append(call)
        self._open[call.count] = call
        return call

    def _attempt(self, call: Call) -> None:
        if self._mass_cancels:
            self._send_due_mass_cancels_before(call)
        covering = [each for each in self._mass_cancels if self._must_precede(each, call)]
        if any(each.state is State.WAITING or each.doubt is not Doubt.NONE for each in covering):
            return self._on_reject(call, "unreachable")
        if cause := self._line.obstacle(call.shards if call.kind != "mass_cancel" else (), call.is_cancel):
            return self._on_reject(call, cause)
        call.is_sharers |= not self._line.has_generation()
        call.had_generation |= self._line.has_generation()
        try:
            call.number = self._line.send(call.request, call.deadline_ns)
        except (TypeError, ValueError) as problem:
            return self._end(call, Invalid(str(problem)))
        call.state, call.was_sent = State.SENT, True
        self._by_number[call.number] = call
        self._stalled.discard(call)
        for mass_cancel in covering:
            mass_cancel.is_overtaken = True

    def _send_due_mass_cancels_before(self, call: Call) -> None:
        """The call could otherwise meet the orders that they end."""
        for each in list(self._mass_cancels):
            is_due = each.state is State.WAITING and each.due_at <= time.monotonic()
            if is_due and each.count < call.count and not each.is_overtaken:
                self._attempt(each)

    def _must_precede(self, mass_cancel: Call, call: Call) -> bool:
        is_alive = mass_cancel.count < call.count and not mass_cancel.is_overtaken
        return is_alive and mass_cancel.would_cancel(call, self._line.number)

    def _on_reject(self, call: Call, cause: str, retry_after_s: float = 0) -> None:
        call.reject_cause, call.retry_after_s = cause, retry_after_s
        call.due_at = time.monotonic() + max(retry_after_s, next(call.pauses))
        is_moving = call.kind == "cancel" and self._line.away_for_s() < _LONGEST_MOVE_S
        retries = is_moving or (self._retry_rejected and call.name is not None)
        if call.may_be_sequenced or call.kind == "mass_cancel" or (retries and call.due_at <= call.last_retry_at):
            self._stall(call)
        else:
            self._give_up(call)

    def _on_doubt(self, call: Call, doubt: Doubt, retry_after_s: float = 0) -> None:
        call.state, call.doubt, call.unanswered_at = State.WAITING, doubt, time.monotonic()
        call.due_at = time.monotonic() + max(retry_after_s, next(call.pauses))
        if call.kind == "mass_quote":  # One that came late would be out of date.
            self._give_up(call)
        else:
            self._stall(call)

    def _stall(self, call: Call) -> None:
        self._stalled.add(call)
        self.on_news()

    def _judge_ack(self, call: Call, ack: Ack) -> None:
        """The tag is this call's alone, but for other programs and the last time round."""
        is_own = call.was_sent and ack.attempt_tag == call.request["attempt_tag"] and ack.position > call.heard_up_to
        if call.is_said_own or ack.origin == "own":
            is_own |= call.is_said_own
        elif not call.had_generation:
            is_own = False
        elif is_own:
            if (program_position := self._barriers.program_position(ack.shard)) is None:
                if self._line.has_generation():
                    self._barriers.ask(ack.shard)
                self._stalled.add(call)
                return
            is_own = ack.origin is None and ack.position > program_position
        self._end(call, ack if ack.repeat != is_own else replace(ack, repeat=not is_own))

    def _review_at(self, when: float) -> None:
        if not self._review_timer or when < self._review_timer.when():
            if self._review_timer:
                self._review_timer.cancel()
            self._review_timer = asyncio.get_running_loop().call_later(when - time.monotonic(), self._review)

    def _review(self) -> None:
        """Moves on each stalled call that can be, in the order of the calls."""
        self._review_timer = None
        stalled = sorted(self._stalled, key=lambda call: call.count)
        for call in stalled:
            if call.ack:
                self._judge_ack(call, call.ack)
            elif self._awaits_barrier(call) and self._barriers.have_passed(call.shards):
                call.doubt = Doubt.NONE
        unsettled_up_to: Counter[int] = Counter()
        for call in self._open.values():
            if call.may_be_sequenced and call.kind != "cancel":
                for shard in call.shards:
                    unsettled_up_to[shard] = call.count
        held: set[int] = set()
        for call in stalled:
            if call.state is State.WAITING and not call.ended.done():
                self._move_on(call, unsettled_up_to, held)
                if call.state is State.WAITING and not call.is_cancel and self._holds_later_calls(call):
                    held.update(call.shards)

    def _awaits_barrier(self, call: Call) -> bool:
        return call.doubt is Doubt.EARLIER_CONNECTION and not call.is_cancel and not call.is_sharers

    def _holds_later_calls(self, call: Call) -> bool:
        """Unless it is passed for good, or is too late to be sent."""
        return not self._is_passed(call, self._passed_up_to) and not call.is_past_deadline()

    @staticmethod
    def _is_passed(call: Call, latest: Counter[int]) -> bool:
        return not call.is_cancel and any(latest[shard] > call.count for shard in call.shards)

    def _move_on(self, call: Call, unsettled_up_to: Counter[int], held: set[int]) -> None:
        in_doubt = call.doubt is not Doubt.NONE
        names_another = call.names_order_by is not None and call.names_order_by.is_reused
        if self._awaits_barrier(call):
            if self._line.has_generation():
                self._barriers.ask_those_unpassed(call.shards)
        elif call.is_overtaken or names_another or call.is_past_deadline() or self._is_passed(call, self._passed_up_to):
            # It is never sent again, though its ack may still be on its way.
            self._give_up_at(call, call.unanswered_at + _ANSWER_LIMIT_S if in_doubt and call.name else -math.inf)
        elif self._is_passed(call, unsettled_up_to):
            pass  # The later call may yet be rejected.
        elif not (in_doubt or call.is_cancel) and not held.isdisjoint(call.shards):
            if call.kind == "mass_quote":
                self._give_up(call)
        elif call.due_at > time.monotonic():
            self._review_at(call.due_at + _TOGETHER_S)
        else:
            self._attempt(call)

    def _give_up_at(self, call: Call, when: float) -> None:
        if when <= time.monotonic():
            self._give_up(call)
        else:
            self._review_at(when)

    def _give_up(self, call: Call) -> None:
        """Ends the call with what is true of it now."""
        if call.state is State.ENDED:
            return
        if call.ack:
            self._end(call, Unanswered("its ID is sequenced, but no barrier has said whose it is", call.client_id))
        elif call.is_overtaken:
            reason = "it may have been sequenced, and sending it again could cancel later orders"
            self._end(call, Unanswered(reason, call.client_id))
        elif call.may_be_sequenced or call.kind == "mass_cancel":
            self._end(call, Unanswered(f"it may have been sequenced ({self._line.last_problem})", call.client_id))
        else:
            self._end(call, Rejected(call.reject_cause, call.client_id, call.retry_after_s))

    def _end(self, call: Call, outcome: Ack | Json | HalyardError) -> None:
        is_void = isinstance(outcome, (Rejected, Invalid))
        if is_void and call.use:
            self._chains.on_not_sequenced(call.use)
        elif isinstance(outcome, Ack) and outcome.repeat and call.use:
            self._chains.on_repeat(call.use)
        if call.was_sent and call.kind != "cancel" and not (is_void or (isinstance(outcome, Ack) and outcome.repeat)):
            for shard in (outcome.shard,) if isinstance(outcome, Ack) else call.shards:
                self._passed_up_to[shard] = max(self._passed_up_to[shard], call.count)
        call.state, call.outcome = State.ENDED, outcome
        del self._open[call.count]
        self._by_number.pop(call.number or "", None)
        self._stalled.discard(call)
        if call.name:
            self._by_name[call.name].remove(call)
            if not self._by_name[call.name]:
                del self._by_name[call.name]
        elif call.kind == "mass_cancel":
            self._mass_cancels.remove(call)
        if not call.ended.done():
            call.ended.set_result(None)
        self.on_news()
