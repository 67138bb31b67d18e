"""Numbers a client's connections, so that nothing it left on one is sequenced behind the next."""

from .messages import Json


class Generations:
    """They count up from the venue's offer, which outranks every program that had one before."""

    def __init__(self) -> None:
        # Whether the gateway has been given this connection's.
        self.is_told = False
        self._last = 0

    def for_logon(self) -> Json:
        self.is_told = bool(self._last)
        if not self._last:
            return {"wants_generation": True}
        self._last += 1
        return {"generation": str(self._last)}

    def on_offer(self, offer: Json) -> None:
        self._last = int(offer["generation"])

    def answer_to_offer(self) -> Json | None:
        """Only for a logon that was accepted: one that the client has given up must never take the session."""
        if self.is_told or not self._last:
            return None
        self.is_told = True
        return {"type": "generation", "generation": str(self._last)}
