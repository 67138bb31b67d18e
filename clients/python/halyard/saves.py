"""When a program should store its cursors, and when a long run of reports must let other tasks have a turn."""

import time
from collections.abc import Callable

from .errors import Refused

# Heartbeats move the cursors too. Saving that only shortens the search after a restart.
_IDLE_INTERVAL_S = 10.0
_LONGEST_RUN_S = 0.02


class SavePoints:
    def __init__(self) -> None:
        self.on_save: Callable[[], object] | None = None
        self._is_due = self._has_ended = False
        self._saved_at = self._run_began_at = time.monotonic()

    def on_progress(self, is_idle: bool = False) -> None:
        self._is_due |= not is_idle or time.monotonic() - self._saved_at >= _IDLE_INTERVAL_S

    def save_if_due(self) -> None:
        if self.on_save and self._is_due and not self._has_ended:
            self._is_due, self._saved_at = False, time.monotonic()
            self.on_save()

    def require_saved(self) -> None:
        """For a call that has its answer. It runs again only once the save that covers it is done or has failed."""
        if self.on_save and self._has_ended:
            raise Refused("the client stopped before it had saved the answer")

    def end(self) -> None:
        self._has_ended = True

    def begin_run(self) -> None:
        self._run_began_at = time.monotonic()

    def is_run_long(self) -> bool:
        return time.monotonic() - self._run_began_at > _LONGEST_RUN_S
