"""One action or mass cancel, from the call to an ack, a reject or "unknown". Only the gateway queues it."""

import asyncio
import contextlib
import secrets
import time
from dataclasses import replace

from .errors import Invalid, Rejected, Unanswered
from .id_checks import id_check
from .messages import Ack, Json
from .lateness import last_leg_s
from .overtaking import TOLD_IDS, Place
from .resends import Call
from .session import ActionName, Session, Setback, pauses
from .websocket import WebSocket

# About 20,000 actions. Cancels may take as much again.
_MAX_UNSENT_BYTES = 4 << 20
# A cancel waits for a move to the next gateway. When that takes longer, its caller should know.
_LONGEST_MOVE_S = 1.0
# Whatever the patience, the ack of an action that is not sent again is awaited no longer.
_ANSWER_LIMIT_S = 2.0
_MAX_ATTEMPT_TAG = (1 << 29) - 1


class Submission:
    def __init__(
        self, session: Session, request: Json, place: Place, shard: int | None, patience_s: float, retry_rejected: bool
    ) -> None:
        self._place = place
        self._session = session
        self._tag = 1 + secrets.randbelow(_MAX_ATTEMPT_TAG)
        self._request = request | {"attempt_tag": self._tag}
        self._name: ActionName = (int(request["account"]), request["instrument"].upper(), request["client_id"])
        self._call = Call(place.serial, shard, is_cancel=request["type"] == "cancel")
        self._retry_rejected = retry_rejected
        self._deadline_ns = None if self._call.is_cancel else _deadline_ns(patience_s)
        # A later attempt might get no answer in time, and turn a clean reject into a doubt.
        self._last_retry_s = time.monotonic() + session.lateness.shorten(patience_s) - last_leg_s(patience_s) / 4
        self._last_reject = Setback("unreachable")
        self._in_flight = False

    async def run(self) -> Ack:
        """Goes on until it is cancelled, if the action is in doubt or is one that is retried."""
        try:
            ack = await self._get_ack()
            repeat = ack.repeat if ack.attempt_tag is None else ack.attempt_tag != self._tag
            if not repeat:
                self._session.resends.on_sequenced(self._call, ack.shard)
        except Invalid as invalid:
            if self._call.in_doubt:
                raise Unanswered(str(invalid), self._name[2]) from None
            raise
        finally:
            self._session.resends.leave(self._call)
        self._session.save_points.require_saved()
        return ack if ack.repeat == repeat else replace(ack, repeat=repeat)

    async def _get_ack(self) -> Ack:
        pause, overtaking, resends = pauses(), self._session.overtaking, self._session.resends
        while self._deadline_ns is None or time.monotonic_ns() < self._deadline_ns:
            is_passed = not self._retry_rejected and resends.is_passed(self._call)
            if is_passed or overtaking.is_overtaken(self._place):
                overtaking.set_delayed(self._place, False)
                return await self._listen(_ANSWER_LIMIT_S)
            outcome = await self._shorten_chain() or await self._attempt()
            if isinstance(outcome, Ack):
                return outcome
            overtaking.on_setback(self._place)
            if outcome.cause:
                self._last_reject = outcome
                resends.on_rejected(self._call)
            else:
                resends.on_unknown(self._call)
                overtaking.set_delayed(self._place, True)
            wait_s = max(outcome.retry_after_s, next(pause))
            if self._call.in_doubt:
                turn = resends.turn_for(self._call, wait_s)
                if ack := await self._session.await_ack(self._name, turn):
                    return ack
            elif self._retries_rejected() and time.monotonic() + wait_s <= self._last_retry_s:
                await asyncio.sleep(wait_s)
            else:
                break
        return await self._listen(None)

    def failure(self) -> Rejected | Unanswered:
        """What is true of it if it ends now."""
        if self._call.in_doubt or self._in_flight:
            if self._session.overtaking.is_overtaken(self._place):
                reason = "it may have been sequenced, and sending it again could undo a later call on its order"
                return Unanswered(reason, self._name[2])
            return Unanswered(f"it may have been sequenced ({self._session.last_problem})", self._name[2])
        return Rejected(str(self._last_reject.cause), self._name[2], self._last_reject.retry_after_s)

    def _retries_rejected(self) -> bool:
        return self._retry_rejected or (self._call.is_cancel and self._session.away_for_s() < _LONGEST_MOVE_S)

    async def _shorten_chain(self) -> Setback | None:
        """Has the venue clear the IDs behind the ref_id until the request can tell all the rest."""
        suspects: set[object] = set()
        while len(names := self._place.names_to_tell()) > TOLD_IDS:
            self._session.overtaking.on_setback(self._place)  # A later call may name it before a gateway has it.
            if isinstance(socket := self._usable_socket(), Setback):
                return socket
            asked = [name for name in names if name not in suspects][:TOLD_IDS]
            times_named = [name.times_named for name in asked]
            check = id_check(self._request, [name.client_id for name in asked])
            try:
                outcome = await self._session.attempt(socket, check, (*self._name[:2], check["client_id"]))
            except Invalid:
                suspects.update(asked)
                if len(suspects.intersection(self._place.names_to_tell())) > TOLD_IDS:
                    raise
            else:
                if isinstance(outcome, Setback):
                    return outcome if outcome.cause else Setback("unreachable")
                for name, times in zip(asked, times_named):
                    name.is_cleared |= name.times_named == times
            if not self._call.is_cancel and self._session.overtaking.is_passed(self._place):
                return Setback("unreachable")
        return None

    def _usable_socket(self) -> WebSocket | Setback:
        socket = self._session.socket_for(self._call.shard)
        if not socket or self._session.overtaking.would_pass_a_resend(self._place):
            return Setback("unreachable")
        if socket.unsent_bytes() > _MAX_UNSENT_BYTES * (2 if self._call.is_cancel else 1):
            return Setback("overload")
        return socket

    async def _attempt(self) -> Ack | Setback:
        if isinstance(socket := self._usable_socket(), Setback):
            return socket
        deadline = {} if self._deadline_ns is None else self._session.deadline_fields(self._deadline_ns)
        self._in_flight = True
        self._session.resends.on_sent(self._call)
        self._session.overtaking.on_sent(self._place)
        request = self._request | deadline | self._session.overtaking.ref_fields(self._place)
        outcome = await self._session.attempt(socket, request, self._name, self._call.in_doubt)
        self._in_flight = False
        assert not isinstance(outcome, list)
        return outcome

    async def _listen(self, limit_s: float | None) -> Ack:
        """Sends no more. Only the report stream can still settle it."""
        self._session.resends.leave(self._call)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(limit_s):
                while self._call.in_doubt:
                    if ack := await self._session.await_ack(self._name):
                        return ack
        raise self.failure()


def _deadline_ns(patience_s: float) -> int:
    return time.monotonic_ns() + int((patience_s - last_leg_s(patience_s)) * 1e9)


async def mass_quote(session: Session, request: Json, patience_s: float) -> list[Json]:
    """Sends it once. A quote that came late could undo the next, and is out of date anyway."""
    with session.overtaking.place_for(request) as place:
        socket = session.socket_for(None)
        if not socket or session.overtaking.would_pass_a_resend(place):
            raise Rejected("unreachable", place.client_id)
        if socket.unsent_bytes() > _MAX_UNSENT_BYTES:
            raise Rejected("overload", place.client_id)
        session.overtaking.on_sent(place)
        session.resends.on_sent(call := Call(place.serial, None))
        try:
            outcome = await session.attempt(socket, request | session.deadline_fields(_deadline_ns(patience_s)))
            for entry in outcome[0]["quotes"] if isinstance(outcome, list) else []:
                if entry["type"] == "quoted" and not entry.get("repeat"):
                    session.resends.on_sequenced(call, entry.get("shard"))
        finally:
            session.resends.leave(call)
    if isinstance(outcome, list):
        session.save_points.require_saved()
        return outcome
    raise Unanswered(f"it may have been sequenced ({session.last_problem})", place.client_id)


async def mass_cancel(session: Session, request: Json) -> list[Json]:
    """Sends it until it is answered, or would cancel an order that was sent after it."""
    pause, overtaking = pauses(), session.overtaking
    with overtaking.place_for(request) as place:
        overtaking.set_delayed(place, bool(session.away_for_s()))
        while (socket := await session.wait_until(lambda: True)) and not overtaking.is_overtaken(place):
            overtaking.on_sent(place)
            outcome = await session.attempt(socket, request)
            if isinstance(outcome, list):
                session.save_points.require_saved()
                return outcome
            assert isinstance(outcome, Setback)
            overtaking.set_delayed(place, True)
            if not session.away_for_s() and not overtaking.is_overtaken(place):
                await asyncio.sleep(max(outcome.retry_after_s, next(pause)))
    raise Unanswered("it may have been sequenced, and sending it again could cancel later orders", place.client_id)
