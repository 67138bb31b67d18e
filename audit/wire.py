"""The messages of docs/protocol.md, and their bytes."""

import struct
from enum import IntEnum
from typing import Any, NamedTuple

Kind = IntEnum("Kind", "NEW CANCEL REDUCE REPLACE BID OFFER TRIGGER CUT", start=0)
Side = IntEnum("Side", "BUY SELL", start=0)
Tif = IntEnum("Tif", "GTC IOC FOK POST", start=0)
Outcome = IntEnum(
    "Outcome",
    "RESTED TRADED CANCELLED CANCELLED_UNFILLED CANCELLED_SELF_TRADE CANCELLED_ON_ARRIVAL RESERVED "
    "REFUSED_WOULD_CROSS REFUSED_NO_OPEN_ORDER REFUSED_HALTED REFUSED_CANCEL_ONLY REFUSED_BLOCKED "
    "REFUSED_TOO_LARGE REFUSED_PRICE_BAND PARKED REFUSED_PHASE REFUSED_EXPIRED REFUSED_STOP_PRICE REFUSED_FROZEN "
    "REFUSED_RISK REFUSED_TOO_MANY",
    start=0,
)
Cause = IntEnum(
    "Cause", "OVERLOAD NO_PRIMARY EPOCH_ENDED UNREACHABLE DISK_FULL RATE_LIMIT BOOK_FULL RECOVERING", start=0
)
CancelCause = IntEnum(
    "CancelCause",
    "NONE MASS_CANCEL DISCONNECT BLOCK END_OF_DAY EXPIRY END_OF_AUCTION PROTECTION OPERATOR DELISTING SELF_TRADE "
    "REQUOTE",
    start=0,
)
TradingState = IntEnum("TradingState", "OPEN CANCEL_ONLY HALTED", start=0)
Reach = IntEnum("Reach", "ACCOUNT SESSION FIRM", start=0)  # the page's Scope
Status = IntEnum("Status", "UNKNOWN OPEN FILLED CANCELLED REFUSED RESERVED", start=0)
Change = IntEnum("Change", "ADD REMOVE RESIZE TRADE", start=0)
Closing = IntEnum("Closing", "MALFORMED BAD_KEY BAD_CURSOR TOO_SLOW SILENT SUPERSEDED UNAVAILABLE", start=0)
SITES = ("north", "south", "west")
VERSION, OLDEST_VERSION = 5, 4
FIRST_TAG = 1 << 28
"""A binary attempt's tag is this plus its request's number, which no gateway's own count reaches."""

Rows = tuple[tuple[Any, ...], ...]
"""A group's entries, each with its fields in the page's order."""

Key = tuple[int, int, str]
"""What names an action for ever: account, instrument and client ID."""


class Logon(NamedTuple):
    session: int
    cursors: Rows


class Submit(NamedTuple):
    request: int
    price: int
    quantity: int
    account: int
    instrument: int
    kind: int
    side: int
    tif: int
    resubmission: bool
    client_id: str
    ref_id: str


class StatusRequest(NamedTuple):
    request: int
    account: int
    instrument: int
    client_id: str


class OpenOrdersRequest(NamedTuple):
    request: int
    account: int
    instrument: int


class Subscribe(NamedTuple):
    request: int
    snapshot: bool
    instruments: Rows
    cursors: Rows


class MassCancel(NamedTuple):
    request: int
    target: int
    instrument: int
    reach: int
    client_id: str


class CancelOnDisconnect(NamedTuple):
    grace_ms: int


class Generation(NamedTuple):
    generation: int


class Barrier(NamedTuple):
    request: int
    shard: int


class GenerationOffer(NamedTuple):
    generation: int


class LaterGeneration(NamedTuple):
    generation: int
    shard: int


class BarrierPassed(NamedTuple):
    request: int
    position: int
    program_position: int
    shard: int
    era: int


class LogonAccepted(NamedTuple):
    venue_id: int
    first_account: int
    last_account: int
    shard_count: int
    site: int


class Close(NamedTuple):
    cause: int
    reason: str


class Heartbeat(NamedTuple):
    silence_ms: int
    shards: Rows


class Ack(NamedTuple):
    position: int
    report_number: int
    sequence: int
    time_micros: int
    order_id: int
    open_quantity: int
    filled_quantity: int
    epoch: int
    account: int
    instrument: int
    fill_count: int
    kind: int
    outcome: int
    repeat: bool
    cancel_cause: int
    client_id: str
    ref_id: str


class Sender(IntEnum):
    HOLDER = 0
    OTHER = 1
    OWN = 2


class Origin(NamedTuple):
    """The fields of an ack that only some interfaces have."""

    key: Key
    attempt_tag: int
    sender: int


class Fill(NamedTuple):
    position: int
    report_number: int
    sequence: int
    time_micros: int
    order_id: int
    price: int
    quantity: int
    open_quantity: int
    epoch: int
    account: int
    instrument: int
    fill_index: int
    side: int
    maker: bool
    repeat: bool
    client_id: str


class Reject(NamedTuple):
    request: int
    retry_after_ms: int
    cause: int
    try_site: int


class Invalid(NamedTuple):
    request: int
    reason: str


class Unknown(NamedTuple):
    request: int


class StatusReply(NamedTuple):
    request: int
    position: int
    order_id: int
    price: int
    open_quantity: int
    filled_quantity: int
    side: int
    status: int


class OpenOrders(NamedTuple):
    request: int
    position: int
    shard: int
    last: bool
    orders: Rows


class Subscribed(NamedTuple):
    request: int


class SnapshotPart(NamedTuple):
    position: int
    shard: int
    first: bool
    last: bool
    era: int
    sequences: Rows
    orders: Rows


class FeedUpdate(NamedTuple):
    position: int
    sequence: int
    time_micros: int
    epoch: int
    instrument: int
    last: bool
    events: Rows


class FeedHeartbeat(NamedTuple):
    instruments: Rows


class MassCancelled(NamedTuple):
    request: int
    repeat: bool
    shards: Rows


class SnapshotStatuses(NamedTuple):
    shard: int
    instruments: Rows


class FeedState(NamedTuple):
    position: int
    time_micros: int
    epoch: int
    instrument: int
    state: int


Request = Submit | StatusRequest | OpenOrdersRequest | Subscribe | MassCancel | Barrier

# Each message's ID, block and tail. A tail holds "id", "text" or a group's block, with "+id" if an ID ends each entry.
_LAYOUTS: dict[Any, tuple[int, str, tuple[str, ...]]] = {
    Logon: (1, "H", ("HqqHq", "text")),
    Submit: (3, "qqqiiBBB?", ("id", "id")),
    StatusRequest: (4, "qii", ("id",)),
    OpenOrdersRequest: (5, "qii", ()),
    Subscribe: (6, "q?", ("i", "HqHq")),
    MassCancel: (8, "qiiB", ("id",)),
    CancelOnDisconnect: (9, "i", ()),
    Generation: (15, "q", ()),
    Barrier: (16, "qH", ()),
    LogonAccepted: (21, "qiiHB", ()),
    Close: (22, "B", ("text",)),
    Heartbeat: (23, "H", ("Hqqq?H?",)),
    Ack: (24, "qqqqqqqiiiiBB?B", ("id", "id")),
    Fill: (25, "qqqqqqqqiiiiB??", ("id",)),
    Reject: (26, "qiBB", ()),
    Invalid: (27, "q", ("text",)),
    Unknown: (28, "q", ()),
    StatusReply: (29, "qqqqqqBB", ()),
    OpenOrders: (30, "qqH?", ("qqqqiiHB+id",)),
    Subscribed: (31, "q", ()),
    SnapshotPart: (32, "qH??H", ("iq", "qqqqiB")),
    FeedUpdate: (33, "qqqii?", ("qqqBB",)),
    FeedHeartbeat: (34, "", ("iq",)),
    MassCancelled: (35, "q?", ("qqqiH",)),
    SnapshotStatuses: (36, "H", ("qqqiB",)),
    FeedState: (38, "qqiiB", ()),
    LaterGeneration: (55, "qH", ()),
    GenerationOffer: (56, "q", ()),
    BarrierPassed: (57, "qqqHH", ()),
}
MESSAGES = (*_LAYOUTS, Origin)
_BY_ID = {layout[0]: message for message, layout in _LAYOUTS.items()}
_STRING_LENGTHS = {"id": "<B", "text": "<H"}


def is_venues(ack: Ack) -> bool:
    """Whether the venue made this cancel itself."""
    return not ack.client_id


def is_refused_amendment(ack: Ack) -> bool:
    return ack.kind != Kind.NEW and ack.outcome >= Outcome.RESERVED


def passes_a_halt(ack: Ack) -> bool:
    """A reservation, or the lack of an open order, goes first."""
    return ack.outcome in (Outcome.RESERVED, Outcome.CANCELLED_ON_ARRIVAL, Outcome.REFUSED_NO_OPEN_ORDER)


def key_of(action: Submit | Ack | StatusRequest) -> Key:
    if isinstance(action, Ack) and is_venues(action):
        return action.account, action.instrument, f"the venue's cancel of {action.ref_id}"
    return action.account, action.instrument, action.client_id


def era_of(epoch: int) -> int:
    return epoch // 1_000_000


def frame(message_id: int, block: bytes, tail: bytes, version: int) -> bytes:
    return struct.pack("<IHHHH", 8 + len(block) + len(tail), len(block), message_id, 1, version) + block + tail


def ping(version: int) -> bytes:
    return frame(2, b"", b"", version)


def holding(last_generation: int, wants_generation: bool, shares_session: bool) -> bytes:
    """The rest of a logon's block."""
    return struct.pack("<17xq?8x?x", last_generation, wants_generation, shares_session)


def encode(
    message: Logon | CancelOnDisconnect | Generation | Request, *more_fields: str, more_block: bytes = b"",
    version: int = VERSION,
) -> bytes:
    """A logon's key comes in `more_fields`, so that no record holds it."""
    message_id, block, parts = _LAYOUTS[type(message)]
    fields: tuple[Any, ...] = (*message, *more_fields)
    tail = b""
    for part, value in zip(parts, fields[len(block):], strict=True):
        if part in _STRING_LENGTHS:
            tail += struct.pack(_STRING_LENGTHS[part], len(value.encode())) + value.encode()
        else:
            tail += struct.pack("<HH", struct.calcsize("<" + part), len(value))
            tail += b"".join(struct.pack("<" + part, *row) for row in value)
    if isinstance(message, Submit):
        more_block = struct.pack("<8xi", FIRST_TAG + message.request)
    elif isinstance(message, Generation):
        more_block = bytes(8)
    return frame(message_id, struct.pack("<" + block, *fields[:len(block)]) + more_block, tail, version)


def _read_part(part: str, body: bytes, at: int) -> tuple[str | Rows, int]:
    if part in _STRING_LENGTHS:
        (length,) = struct.unpack_from(_STRING_LENGTHS[part], body, at)
        at += struct.calcsize(_STRING_LENGTHS[part])
        return struct.unpack_from(f"{length}s", body, at)[0].decode(), at + length
    block, _, string = part.partition("+")
    length, count = struct.unpack_from("<HH", body, at)
    at += 4
    rows = []
    for _index in range(count):
        row = struct.unpack_from("<" + block, body, at)
        at += length
        if string:
            text, at = _read_part(string, body, at)
            row += (text,)
        rows.append(row)
    return tuple(rows), at


def origin_of(ack: Ack, body: bytes) -> Origin:
    return Origin(key_of(ack), *struct.unpack_from("<iB", body, 8 + 86))


def decode(body: bytes) -> object | None:
    """Reads a frame without its length. None stands for a message that the audit has no use for."""
    length, message_id = struct.unpack_from("<HH", body)
    if message_id not in _BY_ID:
        return None
    _, block, parts = _LAYOUTS[_BY_ID[message_id]]
    fields = list(struct.unpack_from("<" + block, body, 8))
    at = 8 + length
    for part in parts:
        value, at = _read_part(part, body, at)
        fields.append(value)
    message: object = _BY_ID[message_id](*fields)
    return message
