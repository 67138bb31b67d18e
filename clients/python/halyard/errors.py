"""What a call on the client may raise."""


class HalyardError(Exception):
    """The base of the others."""


class Invalid(HalyardError):
    """The request is malformed or not permitted."""


class Unanswered(HalyardError):
    """No final answer came in time. An action may still have been sequenced: send it again with the same ID."""

    def __init__(self, reason: str, client_id: str | None) -> None:
        super().__init__(reason)
        self.client_id = client_id


class Refused(HalyardError):
    """The client has stopped for good. An action that was waiting may still have been sequenced."""
