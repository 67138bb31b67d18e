"""Client IDs and tags."""

import secrets
import time
import uuid

# An attempt's tag is from 1 to this.
TAGS = (1 << 29) - 1


def wide_tag() -> str:
    """The venue knows a program's actions by one, and a mass cancel's or risk change's resend."""
    return str(1 + secrets.randbelow((1 << 62) - 1))


def new_id() -> str:
    """A version 7 UUID. It starts with the time, so a venue of any age knows it to be new without reading its disk."""
    millis, nanos = divmod(time.time_ns(), 1_000_000)
    high = millis << 16 | 7 << 12 | (nanos << 12) // 1_000_000
    return str(uuid.UUID(int=high << 64 | 2 << 62 | secrets.randbits(62)))
