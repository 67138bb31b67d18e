"""One action, from the call to an ack, a reject or "unknown". Only the gateway queues it."""

import asyncio
import time

from .errors import Invalid, Rejected, Unanswered
from .messages import Ack, Json
from .session import ActionName, Session, Setback, pauses

# What an order that is sequenced at its deadline may need for its ack.
_LAST_LEG_S = 0.4
# About 20,000 actions. Cancels may take as much again.
_MAX_UNSENT_BYTES = 4 << 20


class Submission:
    def __init__(self, session: Session, request: Json, patience_s: float, retry_rejected: bool) -> None:
        self._session = session
        self._request = request
        self._name: ActionName = (int(request["account"]), request["instrument"].upper(), request["client_id"])
        self._is_cancel = request["type"] == "cancel"
        self._retries_rejected = retry_rejected or self._is_cancel
        life_ns = int((patience_s - min(_LAST_LEG_S, patience_s / 4)) * 1e9)
        self._deadline_ns = time.monotonic_ns() + life_ns if request["type"] in ("new", "replace") else None
        # A later attempt might get no answer in time, and turn a clean reject into a doubt.
        self._last_retry_s = time.monotonic() + patience_s - min(_LAST_LEG_S, patience_s / 4) / 4
        self._last_reject = Setback("unreachable")
        self._in_flight = False
        self._in_doubt = False

    async def run(self, shard: int) -> Ack:
        """Goes on until it is cancelled, if the action is in doubt or is one that is retried."""
        pause = pauses()
        while self._deadline_ns is None or time.monotonic_ns() < self._deadline_ns:
            outcome = await self._attempt(shard)
            if isinstance(outcome, Ack):
                return outcome
            if outcome.cause:
                self._last_reject = outcome
            else:
                self._in_doubt = True
            wait_s = max(outcome.retry_after_s, next(pause))
            if not self._in_doubt and (not self._retries_rejected or time.monotonic() + wait_s > self._last_retry_s):
                break
            if ack := await self._wait(wait_s):
                return ack
        if self._in_doubt and (ack := await self._wait(None)):
            return ack
        raise self.failure()

    def failure(self) -> Rejected | Unanswered:
        """What is true of it if it ends now."""
        if self._in_doubt or self._in_flight:
            return Unanswered(f"it may have been sequenced ({self._session.last_problem})", self._name[2])
        return Rejected(str(self._last_reject.cause), self._name[2], self._last_reject.retry_after_s)

    async def _attempt(self, shard: int) -> Ack | Setback:
        socket = self._session.socket_for(shard)
        if not socket:
            return Setback("unreachable")
        if socket.unsent_bytes() > _MAX_UNSENT_BYTES * (2 if self._is_cancel else 1):
            return Setback("overload")
        deadline = {} if self._deadline_ns is None else self._session.deadline_fields(self._deadline_ns)
        self._in_flight = True
        try:
            outcome = await self._session.attempt(socket, self._request | deadline, self._name)
        except Invalid as invalid:
            if self._in_doubt:
                raise Unanswered(str(invalid), self._name[2]) from None
            raise
        self._in_flight = False
        assert not isinstance(outcome, list)
        return outcome

    async def _wait(self, limit_s: float | None) -> Ack | None:
        if self._in_doubt:
            return await self._session.await_ack(self._name, limit_s)
        await asyncio.sleep(limit_s or 0)
        return None
