"""The private reports and the public feed, carried from one connection to the next with no gap or repeat."""

import copy
import logging
from collections.abc import Callable, Sequence
from dataclasses import asdict, dataclass, replace

from .messages import Ack, BookOrder, Bust, Fill, Json, Notice, Restated, Snapshot, StatusChange, Update, decode


@dataclass
class Cursor:
    shard: int
    position: int = 0
    report_number: int = 0
    era: int = 0
    seen: int = 0


@dataclass(frozen=True)
class Undone:
    """What a cut had the program undo: a shard's acks after a position, of the eras before this one."""

    shard: int
    position: int
    era: int

    def covers(self, ack: Json) -> bool:
        return bool(ack["shard"] == self.shard and int(ack["position"]) > self.position and ack["era"] < self.era)


class Cursors(dict[int, Cursor]):
    """By shard."""

    def advance(self, message: Json, complete_up_to: int) -> Cursor:
        cursor = self.setdefault(message["shard"], Cursor(message["shard"]))
        cursor.position = max(cursor.position, complete_up_to)
        cursor.era = max(cursor.era, message["era"])
        cursor.seen = max(cursor.seen, int(message.get("position", 0)))
        return cursor

    def to_json(self) -> list[Json]:
        return [asdict(cursor) for cursor in self.values()]


class Reports:
    def __init__(self, on_ack: Callable[[Ack], object]) -> None:
        """on_ack hears every action's ack once it has all its fills, and on_report what no call has asked for."""
        self.cursors = Cursors()
        self.on_report: Callable[[Ack | Fill], object] = lambda report: None
        self.on_restatement: Callable[[Restated | Bust], object] = warn_unheard
        self._shard_count: int | None = None
        # Where a shard with no cursor starts: the first logon as its gateway gave it.
        self._first_logon = ""
        self._undone: list[Undone] = []
        # By shard, an undone ack that the venue has kept, and what has followed it. No cursor covers them yet.
        self._kept: dict[int, list[Json]] = {}
        self._on_ack = on_ack
        # Acks that await fills: one for each shard's stream, and one for its repeats.
        self._unfinished: dict[tuple[int, bool], Json] = {}

    def resume(self, saved: Json) -> None:
        self.cursors.update((cursor["shard"], Cursor(**cursor)) for cursor in saved["cursors"])
        self._first_logon = saved.get("first_logon", "")
        self._undone = [Undone(acks["shard"], acks["position"], acks["era"]) for acks in saved.get("undone", [])]

    def save(self) -> Json:
        """A shard that has yet to be heard may be at work before a restart, which resumes it from the first logon."""
        return {
            "cursors": self.cursors.to_json(),
            "first_logon": self._first_logon if self._defers_start() else "",
            "undone": [asdict(acks) for acks in self._undone],
        }

    def rewound(self, cuts: Sequence[Json]) -> "Reports":
        """A copy to save. This one keeps its cursors, so that a program which ignores the cuts is refused again."""
        other = copy.copy(self)
        other.cursors = Cursors(self.cursors)
        other._undone = list(self._undone)
        for cut in cuts:
            position, number = int(cut["resume_position"]), int(cut["resume_report_number"])
            shard, seen = cut["shard"], int(cut["position"])
            other.cursors[shard] = Cursor(shard, position, number, cut["resume_era"], seen)
            other._undone.append(Undone(shard, seen, cut["resume_era"]))
        return other

    def for_logon(self) -> Json:
        return {"cursors": self.cursors.to_json(), "defers_start": self._defers_start()}

    def on_accepted(self, accepted: Json) -> Json | None:
        """Returns the message that starts the unheard shards, if an earlier logon has fixed their start."""
        self._kept.clear()
        is_deferred = self._defers_start()
        self._shard_count = accepted["shard_count"]
        self._first_logon = self._first_logon or accepted["first_logon"]
        return {"type": "start_from", "first_logon": self._first_logon} if is_deferred else None

    def _defers_start(self) -> bool:
        return bool(self._first_logon) and len(self.cursors) != self._shard_count

    def on_heartbeat(self, shard: Json) -> None:
        if shard["shard"] not in self._kept:  # No cursor may pass a report that is still unheard.
            self.cursors.advance(shard, int(shard["report_position"]))

    def on_message(self, message: Json) -> None:
        shard = message["shard"]
        if message["repeat"]:
            self._take(message)
            return
        if message["type"] == "ack" and message["client_id"] and any(acks.covers(message) for acks in self._undone):
            self._kept[shard] = []
        if shard not in self._kept:
            self._take(message)
            return
        held = self._kept[shard]
        held.append(message)
        if len(held) > held[0]["fill_count"]:
            self._deliver_if_whole(held)

    def _deliver_if_whole(self, held: list[Json]) -> None:
        """The ack goes first, or cursors that are saved at one of its fills would skip it."""
        ack, *fills = held
        own = [fill for fill in fills if fill["type"] == "fill" and not fill["maker"]]
        if len(own) == ack["fill_count"]:
            del self._kept[ack["shard"]]
            self._take(ack)
            self.on_report(decode(Ack, {**ack, "fills": own}))
            for fill in fills:
                self._take(fill)

    def _take(self, message: Json) -> None:
        if not message["repeat"]:
            # More reports may follow at this position.
            cursor = self.cursors.advance(message, int(message["position"]) - 1)
            cursor.report_number = int(message["report_number"])
        elif (known := self.cursors.get(message["shard"])) and message["era"] <= known.era:
            known.seen = max(known.seen, int(message["position"]))
        slot = (message["shard"], message["repeat"])
        match message["type"]:
            case "ack":
                ack: Json = {**message, "fills": []}
                if ack["fill_count"]:
                    self._unfinished[slot] = ack
                else:  # It may lie among another's fills.
                    self._finish(ack)
            case "fill":
                self._on_fill(message, slot)
            case "restated":
                self.on_restatement(decode(Restated, message))
            case "bust":
                self.on_restatement(decode(Bust, message))

    def _on_fill(self, fill: Json, slot: tuple[int, bool]) -> None:
        if not fill["repeat"]:
            self.on_report(decode(Fill, fill))
        if not fill["maker"] and (ack := self._unfinished.get(slot)):
            ack["fills"].append(fill)
            if len(ack["fills"]) == ack["fill_count"]:
                self._finish(self._unfinished.pop(slot))

    def _finish(self, ack: Json) -> None:
        if ack["client_id"] is None:
            self.on_report(decode(Ack, ack))
        elif "quote" not in ack:  # A mass quote has an answer of its own.
            self._on_ack(decode(Ack, ack))


def warn_unheard(report: Restated | Bust) -> None:
    logging.getLogger("halyard").warning("no on_restatement hears of %s", report)


def stop_at_a_bust(report: Restated | Bust) -> None:
    """Behind a save it would never come again, and the program's position would stay wrong."""
    if isinstance(report, Bust):
        raise LookupError(f"there is none, and the cursors would be saved past {report}")
    warn_unheard(report)


class Feed:
    def __init__(
        self,
        instruments: Sequence[str],
        listener: Callable[[Snapshot | Update], object],
        on_status: Callable[[StatusChange], object] | None = None,
        on_notice: Callable[[Notice], object] | None = None,
    ) -> None:
        self._instruments = list(instruments)
        # Those whose listing was lost with a shard's history.
        self.unlisted: set[str] = set()
        self._listener = listener
        self._on_status = on_status
        self._on_notice = on_notice
        # Those of each shard's latest position, which a resumed feed gives again.
        self._notices: dict[int, tuple[str, set[Notice]]] = {}
        self._cursors = Cursors()
        self._sequences: dict[str, int] = {}
        self._orders: dict[int, list[BookOrder]] = {}
        self._statuses: dict[int, list[Json]] = {}
        self._events: dict[int, list[Json]] = {}

    def restart(self) -> Json:
        """The request that goes on from what has been delivered."""
        self._events.clear()
        cursors = self._cursors.to_json()
        # To name none would be to ask for all.
        symbols = [symbol for symbol in self._instruments if symbol not in self.unlisted] or self._instruments
        return {"type": "subscribe", "instruments": symbols, "cursors": cursors, "status": True}

    def keep_to(self, listed: set[str]) -> bool:
        """Returns whether that changes the next request, which then starts with snapshots."""
        unlisted = {symbol for symbol in self._instruments if symbol.upper() not in listed}
        if unlisted == self.unlisted:
            return False
        self.unlisted = unlisted
        self.forget()
        return True

    def forget(self) -> bool:
        """Makes the next request start with snapshots. Returns False if it would have anyway."""
        had_cursors = bool(self._cursors)
        self._cursors.clear()
        self._sequences.clear()
        self._notices.clear()
        return had_cursors

    def on_heartbeat(self, shard: Json) -> None:
        if shard["feed_position"] is not None:
            self._cursors.advance(shard, int(shard["feed_position"]))

    def on_snapshot(self, part: Json) -> None:
        if part["first"]:
            self._orders[part["shard"]] = []
            self._statuses[part["shard"]] = []
        # Decoding a whole snapshot at once would hold the event loop for seconds.
        self._orders[part["shard"]] += [decode(BookOrder, order) for order in part["orders"]]
        if part["last"]:
            self._cursors.advance(part, int(part["position"]))
            rest = decode(Snapshot, {**part, "orders": [], "statuses": self._statuses.pop(part["shard"])})
            self._listener(replace(rest, orders=tuple(self._orders.pop(part["shard"]))))

    def on_snapshot_statuses(self, part: Json) -> None:
        self._statuses[part["shard"]] += part["statuses"]

    def on_status_change(self, change: Json) -> None:
        self._cursors.advance(change, int(change["position"]))
        if self._on_status:
            self._on_status(decode(StatusChange, change))

    def on_notice(self, message: Json) -> None:
        self._cursors.advance(message, int(message["position"]) - 1)
        position, heard = self._notices.get(message["shard"], ("", set()))
        heard = heard if position == message["position"] else set()
        self._notices[message["shard"]] = message["position"], heard
        if self._on_notice and (notice := decode(Notice, message)) not in heard:
            heard.add(notice)
            self._on_notice(notice)

    def on_update(self, part: Json) -> None:
        self._events.setdefault(part["shard"], []).extend(part["events"])
        if part["last"]:
            self._cursors.advance(part, int(part["position"]) - 1)
            update = decode(Update, {**part, "events": self._events.pop(part["shard"])})
            if update.sequence > self._sequences.get(update.instrument, 0):
                self._sequences[update.instrument] = update.sequence
                self._listener(update)
