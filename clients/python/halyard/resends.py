"""Gives a shard's actions in doubt their turns to be sent again, in rounds and in the order of their calls.

A round waits for every attempt in flight, but for the first attempts that have left during the doubt: those are of
other books. An action is passed once such an attempt of a later one has been sequenced, or may have been while its own
was rejected. Cancels take no part.
"""

import asyncio
import math
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass

# Setbacks that came together are due together.
_TOGETHER_S = 0.005


@dataclass(eq=False)
class Call:
    serial: int
    # None may be any shard.
    shard: int | None
    is_cancel: bool = False
    in_doubt: bool = False
    # Its latest attempt was.
    was_rejected: bool = False
    is_passed: bool = False

    def is_on_any(self, shards: Iterable[int | None]) -> bool:
        return not self.is_cancel and any(shard == self.shard or None in (shard, self.shard) for shard in shards)

    def is_before_any(self, serials: Counter[int | None]) -> bool:
        return self.is_on_any(shard for shard, serial in serials.items() if serial > self.serial)


@dataclass(frozen=True)
class _Waiter:
    due_at: float
    turn: asyncio.Future[None]


class Resends:
    def __init__(self, is_connected: Callable[[], bool]) -> None:
        self._is_connected = is_connected
        self._awaited: set[Call] = set()
        self._doubted: set[Call] = set()
        self._waiting: dict[Call, _Waiter] = {}
        # Serial numbers by shard. The unknown are since its last round began.
        self._latest_sequenced: Counter[int | None] = Counter()
        self._latest_unknown: Counter[int | None] = Counter()
        self._timer: asyncio.TimerHandle | None = None

    def on_sent(self, call: Call) -> None:
        call.was_rejected = False
        if not (call.is_cancel or call.in_doubt or call.is_on_any(other.shard for other in self._doubted)):
            self._awaited.add(call)

    def on_rejected(self, call: Call) -> None:
        call.was_rejected = True
        self._stop_awaiting(call)

    def on_unknown(self, call: Call) -> None:
        if call in self._awaited:
            self._latest_unknown[call.shard] = max(self._latest_unknown[call.shard], call.serial)
        call.in_doubt = True
        if not call.is_cancel:
            self._doubted.add(call)
        self._stop_awaiting(call)

    def on_sequenced(self, call: Call, shard: int | None) -> None:
        if call in self._awaited or (call.in_doubt and not call.is_cancel):
            self._latest_sequenced[shard] = max(self._latest_sequenced[shard], call.serial)

    def turn_for(self, call: Call, pause_s: float) -> asyncio.Future[None]:
        loop = asyncio.get_running_loop()
        waiter = self._waiting[call] = _Waiter(loop.time() + pause_s, loop.create_future())
        self._look_at(loop.time())
        return waiter.turn

    def is_passed(self, call: Call) -> bool:
        return call.is_passed or (call.in_doubt and call.is_before_any(self._latest_sequenced))

    def leave(self, call: Call) -> None:
        """The action will not be sent again."""
        self._doubted.discard(call)
        self._waiting.pop(call, None)
        self._stop_awaiting(call)

    def on_logon(self) -> None:
        self._give_turns(math.inf)

    def _stop_awaiting(self, call: Call) -> None:
        self._awaited.discard(call)
        if self._waiting:
            self._look_at(asyncio.get_running_loop().time())

    def _look_at(self, when: float) -> None:
        if self._timer and self._timer.when() <= when:
            return
        if self._timer:
            self._timer.cancel()
        self._timer = asyncio.get_running_loop().call_at(when, self._look)

    def _look(self) -> None:
        self._timer = None
        if self._is_connected():
            self._give_turns(asyncio.get_running_loop().time())

    def _give_turns(self, due_by: float) -> None:
        blocked = {call.shard for call in self._awaited}
        latest_unknown = self._latest_unknown.copy()
        for call, waiter in sorted(self._waiting.items(), key=lambda entry: entry[0].serial):
            call.is_passed |= call.was_rejected and call.is_before_any(latest_unknown)
            if call.is_on_any(blocked):
                blocked.add(call.shard)
            elif waiter.due_at > due_by:
                self._look_at(waiter.due_at + _TOGETHER_S)
                if not call.is_cancel:
                    blocked.add(call.shard)
            else:
                self._give_turn(call)

    def _give_turn(self, call: Call) -> None:
        self._waiting.pop(call).turn.set_result(None)
        if not call.is_cancel:
            self._awaited.add(call)
        for shard in list(self._latest_unknown):
            if call.is_on_any([shard]):
                del self._latest_unknown[shard]
