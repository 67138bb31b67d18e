"""What a call on the client may raise."""

from collections.abc import Sequence
from dataclasses import dataclass


class HalyardError(Exception):
    """The base of the others."""


class Invalid(HalyardError):
    """The request is malformed or not permitted."""


class Rejected(HalyardError):
    """This call's action was not sequenced. Send it again, with the same ID, if it is still wanted."""

    def __init__(self, cause: str, client_id: str, retry_after_s: float = 0) -> None:
        super().__init__(f"rejected ({cause}); it may be sent again")
        self.cause = cause
        self.client_id = client_id
        self.retry_after_s = retry_after_s


class Unanswered(HalyardError):
    """No final answer came in time. An action may still have been sequenced: send it again with the same ID."""

    def __init__(self, reason: str, client_id: str | None) -> None:
        super().__init__(reason)
        self.client_id = client_id


class Refused(HalyardError):
    """The client has stopped for good. An action that was waiting may still have been sequenced."""


@dataclass(frozen=True)
class Cut:
    """The shard's answers and reports after the position are void. The time is that of the last entry kept, or 0."""

    shard: int
    position: int
    time_micros: int


class HistoryChanged(Refused):
    """An operator has lost reports that this session was given. A new client goes on with resume_from.

    Its on_report hears again each voided ack and fill that the venue has kept.
    """

    def __init__(self, reason: str, cuts: Sequence[Cut], resume_from: str) -> None:
        super().__init__(reason)
        self.cuts = cuts
        self.resume_from = resume_from

    def voids(self, shard: int, position: int) -> bool:
        """Whether an answer or any report, a bust too, with this shard and position is void."""
        return any(cut.shard == shard and cut.position < position for cut in self.cuts)
