"""The program's listeners. A call counts as handled once it returns, so none may leave its work for later."""

import asyncio
import concurrent.futures
import inspect
import logging
from collections.abc import Callable
from typing import TypeVar

from .errors import Refused
from .saves import SavePoints

_T = TypeVar("_T")


def checked(
    name: str, listener: Callable[[_T], object], save_points: SavePoints, must_finish: bool = False
) -> Callable[[_T], None]:
    """A listener may start a task and return it, unless it must finish because cursors are saved behind it."""
    if not callable(listener) or _never_runs(listener) or _never_runs(type(listener).__call__):
        raise TypeError(f"{name} must be a plain function, since a listener is neither awaited nor iterated")

    def call(message: _T) -> None:
        try:
            if (result := listener(message)) is not None:
                _require_done(result, must_finish)
        except BaseException as problem:  # Its own OSError must not pass for a broken connection.
            save_points.end()  # A save would commit what it has half written.
            if not isinstance(problem, Exception):
                raise
            logging.getLogger("halyard").exception("%s failed, so the client stops", name)
            raise Refused(f"the listener {name} failed with {problem!r}") from problem

    return call


def _never_runs(call: object) -> bool:
    return inspect.iscoroutinefunction(call) or inspect.isgeneratorfunction(call) or inspect.isasyncgenfunction(call)


def _require_done(result: object, must_finish: bool) -> None:
    if isinstance(result, (asyncio.Future, concurrent.futures.Future)):
        if must_finish and (not result.done() or result.cancelled() or result.exception()):
            raise TypeError("it returned a future that has not succeeded, and the cursors would be saved past it")
    elif inspect.isawaitable(result) or inspect.isgenerator(result) or inspect.isasyncgen(result):
        if inspect.iscoroutine(result):
            result.close()
        raise TypeError(f"it returned a {type(result).__name__}, which nothing would run")
