"""Gives actions in doubt their turns to be sent again, in the order of their calls."""

import asyncio
import math
from collections.abc import Callable, Hashable
from dataclasses import dataclass

# Setbacks that came together are due together.
_TOGETHER_S = 0.005


@dataclass(frozen=True)
class _Waiter:
    lane: Hashable
    due_at: float
    turn: asyncio.Future[None]


class _Blocked:
    """The shards on which an earlier action is unsettled. Any other lane has only one action."""

    def __init__(self) -> None:
        self._shards: set[int | None] = set()

    def add(self, lane: Hashable) -> None:
        if lane is None or isinstance(lane, int):
            self._shards.add(lane)

    def stops(self, lane: Hashable) -> bool:
        if lane is None:
            return bool(self._shards)
        return isinstance(lane, int) and (lane in self._shards or None in self._shards)


class Resends:
    """An action waits for the earlier ones of its lane, also those in flight, which may yet need a resend.

    It waits for later resends in flight too, since it must not follow one that is sequenced.
    A shard's lane is its number, and None may be any shard's.
    """

    def __init__(self, is_connected: Callable[[], bool]) -> None:
        self._is_connected = is_connected
        # Both by the call's serial number.
        self._in_flight: dict[int, Hashable] = {}
        self._waiting: dict[int, _Waiter] = {}
        self._resent: set[int] = set()
        self._passed: set[int] = set()
        self._timer: asyncio.TimerHandle | None = None

    def on_sent(self, serial: int, lane: Hashable) -> None:
        self._in_flight[serial] = lane

    def turn_for(self, serial: int, lane: Hashable, pause_s: float) -> asyncio.Future[None]:
        loop = asyncio.get_running_loop()
        self._in_flight.pop(serial, None)
        waiter = self._waiting[serial] = _Waiter(lane, loop.time() + pause_s, loop.create_future())
        self._look_at(loop.time())
        return waiter.turn

    def on_sequenced(self, serial: int, lane: Hashable) -> None:
        if serial in self._resent:
            waiting = self._waiting.items()
            self._passed.update(earlier for earlier, waiter in waiting if earlier < serial and waiter.lane == lane)

    def is_passed(self, serial: int) -> bool:
        return serial in self._passed

    def leave(self, serial: int) -> None:
        """The action will not be sent again."""
        self._resent.discard(serial)
        self._passed.discard(serial)
        self._in_flight.pop(serial, None)
        self._waiting.pop(serial, None)
        if self._waiting:
            self._look_at(asyncio.get_running_loop().time())

    def on_logon(self) -> None:
        self._give_turns(math.inf)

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
        blocked = _Blocked()
        for serial in self._resent & self._in_flight.keys():
            blocked.add(self._in_flight[serial])
        for serial in sorted([*self._in_flight, *self._waiting]):
            waiter = self._waiting.get(serial)
            if not waiter:
                blocked.add(self._in_flight[serial])
            elif blocked.stops(waiter.lane):
                blocked.add(waiter.lane)
            elif waiter.due_at > due_by:
                blocked.add(waiter.lane)
                self._look_at(waiter.due_at + _TOGETHER_S)
            else:
                self._in_flight[serial] = self._waiting.pop(serial).lane
                self._resent.add(serial)
                waiter.turn.set_result(None)
