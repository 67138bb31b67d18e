"""A small record of a faultless venue, written out by hand so that it doesn't depend on the audit's matcher."""

from audit.record import Connected, Disconnected, Entry, Scope, Span
from audit.wire import (
    Ack, Cause, Change, FeedHeartbeat, FeedUpdate, Fill, Invalid, Kind, Logon, Outcome, Reject, Side, SnapshotPart,
    Status, StatusReply, StatusRequest, Submit, Subscribe, Tif,
)

SELL = Submit(1, 100, 10, 7, 1, Kind.NEW, Side.SELL, Tif.GTC, False, "s", "")
BUY = Submit(2, 101, 4, 8, 1, Kind.NEW, Side.BUY, Tif.IOC, False, "b", "")
SOLD = Ack(2, 1, 1, 50, 1, 10, 0, 1, 7, 1, 0, Kind.NEW, Outcome.RESTED, False, 0, "s", "")
BOUGHT = Ack(4, 1, 2, 60, 2, 0, 4, 2, 8, 1, 1, Kind.NEW, Outcome.TRADED, False, 0, "b", "")
TAKEN = Fill(4, 2, 2, 60, 2, 100, 4, 0, 2, 8, 1, 0, Side.BUY, False, False, "b")
MADE = Fill(4, 2, 2, 60, 1, 100, 4, 6, 2, 7, 1, 0, Side.SELL, True, False, "s")
ADDED = FeedUpdate(2, 1, 50, 1, 1, True, ((1, 100, 10, Change.ADD, Side.SELL),))
TRADED = FeedUpdate(4, 2, 60, 2, 1, True, ((1, 100, 4, Change.TRADE, Side.SELL),))
_CLIENTS = {1: "north", 2: "south", 3: "west", 4: "feed", 5: "feed"}


def story() -> dict[str, Entry]:
    """A sell rests, a takeover rejects a buy, and its retry trades. The names let a test change any entry."""
    steps: dict[str, tuple[int, object]] = {"scope": (0, Scope(1, (1,), 7, 8))}
    for connection, site in enumerate(("north", "south", "west"), 1):
        steps[f"{site} connects"] = connection, Connected(f"{site}-gateway-1", site)
        steps[f"{site} logs on"] = connection, Logon(connection, ((0, 0, 0, 0, 0),))
    steps |= {
        "feed connects": (4, Connected("west-gateway-1", "west")),
        "subscribe": (4, Subscribe(20, False, ((1,),), ((0, 0, 0, 0),))),
        "sell": (1, SELL),
        "sold": (1, SOLD),
        "added": (4, ADDED),
        "feed breaks": (4, Disconnected("closed")),
        "feed returns": (5, Connected("south-gateway-1", "south")),
        "resume": (5, Subscribe(21, False, ((1,),), ((0, 1, 0, 2),))),
        "added again": (5, ADDED),
        "bad buy": (2, BUY._replace(request=4, quantity=0)),
        "invalid": (2, Invalid(4, "no quantity")),
        "buy": (2, BUY),
        "reject": (2, Reject(2, 10, Cause.NO_PRIMARY, 3)),
        "retry": (2, BUY._replace(request=3)),
        "bought": (2, BOUGHT),
        "taken": (2, TAKEN),
        "made": (1, MADE),
        "traded": (5, TRADED),
        "idle": (5, FeedHeartbeat(((1, 2),))),
        "trading": (0, Span("trading", "", 0)),
        "down": (0, Span("down", "north", 0.265)),
        "query": (1, StatusRequest(22, 7, 1, "s")),
        "status": (1, StatusReply(22, 4, 1, 100, 6, 4, Side.SELL, Status.OPEN)),
        "snapshot": (3, Subscribe(23, True, ((1,),), ())),
        "book": (3, SnapshotPart(4, 0, True, True, 0, ((1, 2),), ((1, 1, 100, 6, 1, Side.SELL),))),
    }
    ending = len(steps) / 100
    for connection in (1, 2, 3):
        site = _CLIENTS[connection]
        steps |= {
            f"{site} buys again": (connection, BUY._replace(request=30 + connection, resubmission=True)),
            f"{site} bought": (connection, BOUGHT._replace(report_number=0, repeat=True)),
            f"{site} taken": (connection, TAKEN._replace(report_number=0, repeat=True)),
            f"{site} sells again": (connection, SELL._replace(request=40 + connection, resubmission=True)),
            f"{site} sold": (connection, SOLD._replace(report_number=0, repeat=True)),
        }
    steps["ending"] = 0, Span("ending", "", ending)
    steps["feed ends"] = 5, Disconnected("closed")
    return {
        name: Entry(index / 100, _CLIENTS.get(connection, ""), connection, message)
        for index, (name, (connection, message)) in enumerate(steps.items())
    }
