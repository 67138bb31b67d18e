"""A firm's own risk limits, blocks and market-maker protection."""

from collections.abc import Awaitable, Callable
from typing import Protocol

from .amounts import Amount, limits
from .errors import Unanswered
from .ids import new_id, wide_tag
from .messages import AccountRisk, Json, decode

# Changes that undo each other have one control.
_CONTROLS = {"remove_limit": "limit", "unblock": "block"}
_Control = tuple[str, str, str]


class Ask(Protocol):
    def __call__(self, request: Json, before_resend: Callable[[], None] = ...) -> Awaitable[list[Json]]: ...


class Risk:
    """Each change returns False if its client_id had made it before."""

    def __init__(self, ask: Ask) -> None:
        self._ask = ask
        # For each open call, what later calls have asked of its control.
        self._followers: dict[object, tuple[_Control, list[Json]]] = {}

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
        request["client_id"] = new_id() if client_id is None else client_id
        request["attempt_tag"] = wide_tag()
        control = _CONTROLS.get(change, change), str(account), (instrument or "").upper()
        asked, followers, call = terms | {"change": change}, list[Json](), object()
        for other_control, others_followers in self._followers.values():
            if other_control == control:
                others_followers.append(asked)

        def require_nothing_to_undo() -> None:
            if any(later != asked for later in followers):
                reason = "it may have been made, and sending it again could undo a later change"
                raise Unanswered(reason, str(request["client_id"]))

        self._followers[call] = control, followers
        try:
            return not (await self._ask(request, require_nothing_to_undo))[0]["repeat"]
        finally:
            del self._followers[call]
