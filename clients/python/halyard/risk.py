"""A firm's own risk limits, blocks and market-maker protection."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Protocol

from .amounts import Amount, limits
from .errors import Invalid, Rejected, Unanswered
from .ids import new_id, wide_tag
from .messages import AccountRisk, Json, decode

# Changes that undo each other have one control.
_CONTROLS = {"remove_limit": "limit", "unblock": "block"}
_Control = tuple[str, str, str]


class Ask(Protocol):
    def __call__(self, request: Json, before_send: Callable[[], None] = ...) -> Awaitable[list[Json]]: ...


@dataclass(eq=False)
class _Change:
    control: _Control
    asked: Json
    attempts: int = 0
    # A later call, which it would undo, has been sent.
    is_overtaken: bool = False


class Risk:
    """Each change returns False if its client_id had made it before."""

    def __init__(self, ask: Ask) -> None:
        self._ask = ask
        # In the order of the calls.
        self._open: list[_Change] = []

    async def of(self, account: int, instrument: str) -> AccountRisk:
        return decode(AccountRisk, (await self._ask({"type": "risk", "account": account, "instrument": instrument}))[0])

    async def limit(
        self,
        account: int | None,
        instrument: str | None,
        *,
        max_long: Amount | None,
        max_short: Amount | None,
        client_id: str | None = None,
    ) -> bool:
        """With no account it is the firm's default. With no instrument it is for each one, and counts lots."""
        terms = limits(max_long=max_long, max_short=max_short)
        return await self._change("limit", account, instrument, client_id, terms)

    async def remove_limit(self, account: int | None, instrument: str | None, *, client_id: str | None = None) -> bool:
        return await self._change("remove_limit", account, instrument, client_id, {})

    async def block(self, account: int, *, client_id: str | None = None) -> bool:
        return await self._change("block", account, None, client_id, {})

    async def unblock(self, account: int, *, client_id: str | None = None) -> bool:
        return await self._change("unblock", account, None, client_id, {})

    async def protect(
        self,
        account: int,
        instrument: str,
        *,
        window_ms: int,
        max_volume: Amount | None,
        max_net: Amount | None,
        freeze_ms: int,
        client_id: str | None = None,
    ) -> bool:
        """A freeze_ms of 0 lasts until unfreeze."""
        terms = limits(max_volume=max_volume, max_net=max_net) | {"window_ms": window_ms, "freeze_ms": freeze_ms}
        return await self._change("protect", account, instrument, client_id, terms)

    async def unfreeze(self, account: int, instrument: str, *, client_id: str | None = None) -> bool:
        return await self._change("unfreeze", account, instrument, client_id, {})

    async def _change(
        self, change: str, account: int | None, instrument: str | None, client_id: str | None, terms: Json
    ) -> bool:
        request = terms | {"type": "change_risk", "change": change, "account": account, "instrument": instrument}
        request["client_id"] = own_id = new_id() if client_id is None else client_id
        request["attempt_tag"] = wide_tag()
        control = _CONTROLS.get(change, change), str(account), (instrument or "").upper()
        call = _Change(control, terms | {"change": change})
        self._open.append(call)
        try:
            return not (await self._ask(request, lambda: self._before_send(call, own_id)))[0]["repeat"]
        except Invalid as problem:
            if call.attempts > 1:  # That says nothing of an earlier attempt.
                raise Unanswered(str(problem), own_id) from None
            raise
        finally:
            self._open.remove(call)

    def _before_send(self, call: _Change, client_id: str) -> None:
        if call.is_overtaken and call.attempts:
            raise Unanswered("it may have been made, and sending it again could undo a later change", client_id)
        if call.is_overtaken:
            raise Rejected("unreachable", client_id)
        call.attempts += 1
        for earlier in self._open[: self._open.index(call)]:
            earlier.is_overtaken |= earlier.control == call.control and earlier.asked != call.asked
