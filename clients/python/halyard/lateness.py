"""An event loop that has lately run late may do so again, so its calls give up sooner."""
import math
import time

_LAST_LEG_S = 0.4
_LATE_S = 0.025
_MEMORY_S = 30.0


def last_leg_s(patience_s: float) -> float:
    """What an order that is sequenced at its deadline may need for its ack."""
    return min(_LAST_LEG_S, patience_s / 4)


class Lateness:
    def __init__(self) -> None:
        self._until = -math.inf

    def on_timer(self, due: float) -> None:
        if time.monotonic() - due > _LATE_S:
            self._until = time.monotonic() + _MEMORY_S

    def shorten(self, patience_s: float) -> float:
        """It still ends after an order's deadline, so that none enters the market after its call has ended."""
        return patience_s - last_leg_s(patience_s) * 7 / 8 if time.monotonic() < self._until else patience_s
