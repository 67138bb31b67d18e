"""When a connection pings, and how long it lets its gateway be silent."""

import math
import time

INTERVAL_S = 0.25
_TURNS_OF_A_POLL = 4
# Longer than any answer may take.
_IDLE_AFTER_S = 3.0
_CALM_AFTER_S = 3.0
_LONGEST_SILENCE_S = 1.2


class Pings:
    """A connection that has long had nothing to ask polls: that is rarer, and gets one heartbeat in place of ten."""

    def __init__(self, silence_s: float, grace_ms: int | None) -> None:
        self.is_polling = False
        self._silence_s = silence_s
        # Most of a grace period is left for noticing the silence and moving.
        self._turns_of_a_poll = int(min(_TURNS_OF_A_POLL, (grace_ms or math.inf) / 5000 / INTERVAL_S))
        self._turns_left = 0
        self._busy_at = time.monotonic()
        self._left_silent_at = -math.inf
        self._silent_in_a_row = 0

    def on_busy(self) -> None:
        """For a request, and for trouble, whose end only heartbeats show."""
        self._busy_at, self.is_polling, self._turns_left = time.monotonic(), False, 0

    def on_turn(self) -> str | None:
        """What to send at this interval, if anything."""
        self._turns_left -= 1
        if self._turns_left > 0:
            return None
        self.is_polling = self._turns_of_a_poll > 1 and time.monotonic() - self._busy_at >= _IDLE_AFTER_S
        self._turns_left = self._turns_of_a_poll if self.is_polling else 0
        return '{"type":"poll"}' if self.is_polling else '{"type":"ping"}'

    def on_silent_gateway(self) -> None:
        self._silent_in_a_row = 1 + (self._silent_in_a_row if self._is_in_a_storm() else 0)
        self._left_silent_at = time.monotonic()

    def silence_s(self) -> float:
        """Silent gateways in a row are more likely slow than dead, and each move would make them slower."""
        patient_s = min(_LONGEST_SILENCE_S, self._silent_in_a_row * self._silence_s) if self._is_in_a_storm() else 0
        return max(self._silence_s, patient_s) + (self._turns_of_a_poll * INTERVAL_S if self.is_polling else 0)

    def _is_in_a_storm(self) -> bool:
        return time.monotonic() - self._left_silent_at < _CALM_AFTER_S
