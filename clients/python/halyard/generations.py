"""Numbers a client's connections, so that nothing it left on one is sequenced behind the next."""

import time

from .messages import Json

_CLOCKS_AGREE_S = 1.0


class Generations:
    """They count up from the venue's offer, so of two clients the later always outranks the other."""

    def __init__(self) -> None:
        self._last = 0
        self._is_unsent = False
        self._outranks_all_earlier = False
        self._acted_on: set[int] = set()
        self._start_now()

    def for_logon(self) -> Json:
        return self._next() if self._last else {"wants_generation": True, "age_micros": str(self._age_micros())}

    def on_offer(self, offer: Json) -> None:
        self._last = int(offer["generation"])
        self._outranks_all_earlier = offer["from_every_shard"]
        self._is_unsent = True

    def answer_to_offer(self) -> Json | None:
        return {"type": "generation", **self._next()} if self._is_unsent else None

    def on_report(self, report: Json) -> None:
        is_own = report.get("request") and (report.get("original") or not report["repeat"])
        if self._last and is_own and report.get("kind") != "cancel":
            self._acted_on.add(report["shard"])

    def start_again(self, later: Json) -> bool:
        """Returns whether the client may go on, with a new offer, after a higher generation has acted.

        Unless the venue says so, that can be an earlier program's only if a shard had no part in the offer.
        One that is connected then stays.
        """
        self._last = 0
        if later.get("started_earlier"):
            return True
        self._start_now()  # Or an ended program that started later would be held against it again.
        return not (self._outranks_all_earlier or later["shard"] in self._acted_on or later["connected"])

    def _next(self) -> Json:
        self._last += 1
        self._is_unsent = False
        return {"generation": str(self._last), "age_micros": str(self._age_micros())}

    def _start_now(self) -> None:
        self._started_at, self._started_by_wall_clock = time.perf_counter(), time.time()

    def _age_micros(self) -> int:
        """0 if it is unknown: the counter stands still while a machine is suspended."""
        age_s = time.perf_counter() - self._started_at
        return max(1, int(age_s * 1e6)) if time.time() - self._started_by_wall_clock - age_s < _CLOCKS_AGREE_S else 0
