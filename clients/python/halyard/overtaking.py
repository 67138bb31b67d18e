"""The rule for resends: nothing is sent once a later request about the same order has been sent.

That one may have been sequenced, whatever has been heard of it. A mass cancel is about every order that it covers.
Cancels take no part: an order ends the same way whether its cancel comes early or late.
"""

import itertools
from collections import Counter, OrderedDict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from .messages import Ack, Json

# An older ID is merely taken for one that may name any order of its book.
_REMEMBERED_IDS = 1 << 15

_Topic = tuple[str | int | None, ...]


@dataclass(eq=False)
class Place:
    """A request's place in the session's order."""

    serial: int
    client_id: str
    # Sending it overtakes the earlier requests that fear one of its topics.
    topics: list[_Topic]
    fears: list[_Topic]
    # The topic on which later requests are rejected while it awaits a resend.
    guards: _Topic | None
    delayed: bool = False
    was_sent: bool = False


def _key_of(request: Json, id_field: str) -> _Topic:
    return str(request["account"]), request["instrument"].upper(), request[id_field]


class Overtaking:
    def __init__(self, session: int) -> None:
        self._session = session
        self._serials = itertools.count(1)
        self._open: OrderedDict[int, Place] = OrderedDict()
        self._latest_sent: OrderedDict[_Topic, Place] = OrderedDict()
        self._guarded: Counter[_Topic] = Counter()
        # The first known ID of each ID's chain, and whether that is a new's.
        self._chains: OrderedDict[_Topic, tuple[str, bool]] = OrderedDict()
        # The same first ID, for each amendment that the venue may never have heard of.
        self._unheard: OrderedDict[_Topic, str] = OrderedDict()

    @contextmanager
    def place_for(self, request: Json) -> Iterator[Place]:
        self._forget_other_use(request)
        place = Place(next(self._serials), request["client_id"], *self._relations(request))
        self._open[place.serial] = place
        try:
            yield place
        finally:
            self.set_delayed(place, False)
            del self._open[place.serial]
            self._forget_what_nobody_fears()

    def is_overtaken(self, place: Place) -> bool:
        """Two calls with one ID are one action."""
        return any(
            latest.serial > place.serial and (latest.client_id, latest.guards) != (place.client_id, place.guards)
            for topic in place.fears
            if (latest := self._latest_sent.get(topic))
        )

    def would_pass_a_resend(self, place: Place) -> bool:
        return not place.was_sent and any(topic in self._guarded for topic in place.topics)

    def set_delayed(self, place: Place, delayed: bool) -> None:
        if place.guards and place.delayed != delayed:
            place.delayed = delayed
            self._guarded[place.guards] += 1 if delayed else -1
            if not self._guarded[place.guards]:
                del self._guarded[place.guards]

    def on_sent(self, place: Place) -> None:
        place.was_sent = True
        for topic in place.topics:
            if self._latest_sent.setdefault(topic, place).serial < place.serial:
                self._latest_sent[topic] = place
                self._latest_sent.move_to_end(topic)

    def on_setback(self, request: Json) -> None:
        key = _key_of(request, "client_id")
        if "ref_id" in request and (chain := self._chains.get(key)):
            self._unheard[key] = chain[0]
            if len(self._unheard) > _REMEMBERED_IDS:
                self._unheard.popitem(last=False)

    def on_ack(self, request: Json, ack: Ack) -> None:
        """The venue's word on what the ID means, which a repeat may have given it long ago."""
        key = _key_of(request, "client_id")
        self._unheard.pop(key, None)
        if ack.repeat and key in self._chains:
            self._chains[key] = (ack.ref_id, False) if ack.ref_id else (request["client_id"], True)

    def ref_fields(self, request: Json) -> Json:
        """What must replace the request's ref_id, if only a gateway that the client has left may know that."""
        first_id = self._unheard.get(_key_of(request, "ref_id")) if "ref_id" in request else None
        return {} if first_id is None else {"ref_id": first_id}

    def _forget_other_use(self, request: Json) -> None:
        """The ID of a rejected amendment is free again, and may be used for another order."""
        if request["type"] == "mass_cancel" or (key := _key_of(request, "client_id")) not in self._unheard:
            return
        ref_id = request.get("ref_id")
        first_id = ref_id and self._chains.get(_key_of(request, "ref_id"), (ref_id, False))[0]
        if first_id != self._unheard[key]:
            del self._unheard[key]
            self._chains.pop(key, None)

    def _relations(self, request: Json) -> tuple[list[_Topic], list[_Topic], _Topic | None]:
        kind = request["type"]
        if kind == "cancel" or (request.get("scope") == "session" and str(request["session"]) != str(self._session)):
            return [], [], None
        account = None if request["account"] is None else str(request["account"])
        symbol = request["instrument"] and request["instrument"].upper()
        if kind == "mass_cancel":
            return [("sweep", account, symbol)], [("new", account, symbol)], ("new", account, symbol)
        scopes = list(itertools.product((account, None), (symbol, None)))
        first_id, is_whole = self._join_chain(account, symbol, request)
        book: _Topic = ("book", account, symbol)
        topics: list[_Topic] = [book, ("order", account, symbol, first_id)]
        fears: list[_Topic] = [topics[1], *(("sweep", *scope) for scope in scopes)]
        if kind == "new":
            topics += [("new", *scope) for scope in scopes]
        else:
            # A chain whose new is not known may be that of any other change in the book.
            any_change, unplaced_change = ("change", account, symbol), ("unplaced", account, symbol)
            topics += [any_change] if is_whole else [any_change, unplaced_change]
            fears.append(unplaced_change if is_whole else any_change)
        return topics, fears, book

    def _join_chain(self, account: str | None, symbol: str, request: Json) -> tuple[str, bool]:
        chain = (request["client_id"], True)
        if request["type"] != "new":
            chain = self._chains.pop((account, symbol, request["ref_id"]), (request["ref_id"], False))
            self._chains[account, symbol, request["ref_id"]] = chain
        self._chains.setdefault((account, symbol, request["client_id"]), chain)
        while len(self._chains) > _REMEMBERED_IDS:
            self._chains.popitem(last=False)
        return chain

    def _forget_what_nobody_fears(self) -> None:
        oldest = next(iter(self._open), None)
        while self._latest_sent and (oldest is None or next(iter(self._latest_sent.values())).serial <= oldest):
            self._latest_sent.popitem(last=False)
