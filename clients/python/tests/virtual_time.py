"""An event loop whose clock jumps to the next timer, so that a run takes no time and a seed always gives the same."""

import asyncio
import selectors
from collections.abc import Coroutine
from typing import Any, TypeVar
from unittest import mock

_T = TypeVar("_T")


class _Clock(selectors.SelectSelector):
    now_ns = 1_000_000_000

    def select(self, timeout: float | None = None) -> list[Any]:
        assert timeout is not None, "nothing will ever happen"
        self.now_ns += 1 + int(timeout * 1e9)
        return []


def run_in_virtual_time(main: Coroutine[Any, Any, _T]) -> _T:
    clock = _Clock()
    with mock.patch.multiple("time", monotonic=lambda: clock.now_ns / 1e9, monotonic_ns=lambda: clock.now_ns):
        with asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(clock)) as runner:
            return runner.run(main)
