"""Numbers a client's connections, so that nothing it left on one is sequenced behind the next."""

import time

from .messages import Json

# More than another client will ever move.
_LEAP = 1_000_000


class Generations:
    """They count up from the client's start, so of two clients the later always outranks the other."""

    def __init__(self, started_micros: int) -> None:
        self._last = started_micros
        self._acted_on: set[int] = set()

    def next(self) -> int:
        self._last += 1
        return self._last

    def on_report(self, report: Json) -> None:
        is_own = report.get("request") and (report.get("original") or not report["repeat"])
        if is_own and report.get("kind") != "cancel":
            self._acted_on.add(report["shard"])

    def may_pass(self, shard: int, later: int) -> bool:
        """It may be an ended program's, whose clock was ahead. Where this client has acted, it is a rival's.

        Once it has acted anywhere, it takes a time between its own start and now for a later program's start.
        """
        self._last = max(self._last, later + _LEAP)
        return not self._acted_on or (shard not in self._acted_on and later > time.time_ns() // 1000)
