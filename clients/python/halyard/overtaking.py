"""The rule for resends: nothing is sent once a later request about the same order has been sent.

That one may have been sequenced, whatever has been heard of it. A mass cancel is about every order that it covers.
Cancels take no part: an order ends the same way whether its cancel comes early or late.
"""

import itertools
from collections import Counter, OrderedDict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import NamedTuple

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


class _Chain(NamedTuple):
    """What an ID means. Until it is acked, another request may use it for another order."""

    first_id: str
    # Whether that is known to be a new's.
    is_whole: bool
    is_acked: bool = False


def _key_of(request: Json, id_field: str) -> _Topic:
    return str(request["account"]), request["instrument"].upper(), request[id_field]


class Overtaking:
    def __init__(self, session: int) -> None:
        self._session = session
        self._serials = itertools.count(1)
        self._open: OrderedDict[int, Place] = OrderedDict()
        self._latest_sent: OrderedDict[_Topic, Place] = OrderedDict()
        self._guarded: Counter[_Topic] = Counter()
        self._chains: OrderedDict[_Topic, _Chain] = OrderedDict()
        # The chain's first ID, for each amendment that the venue may never have heard of.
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
            self._unheard[key] = chain.first_id
            if len(self._unheard) > _REMEMBERED_IDS:
                self._unheard.popitem(last=False)

    def on_ack(self, request: Json, ack: Ack) -> None:
        """The venue's word on what the ID means, which a repeat may have given it long ago."""
        key = _key_of(request, "client_id")
        self._unheard.pop(key, None)
        if key in self._chains:
            first = _Chain(ack.ref_id, False) if ack.ref_id else _Chain(request["client_id"], True)
            self._chains[key] = (first if ack.repeat else self._chain_of(request))._replace(is_acked=True)

    def ref_fields(self, request: Json) -> Json:
        """What must replace the request's ref_id, if only a gateway that the client has left may know that."""
        first_id = self._unheard.get(_key_of(request, "ref_id")) if "ref_id" in request else None
        return {} if first_id is None else {"ref_id": first_id}

    def _forget_other_use(self, request: Json) -> None:
        if request["type"] == "mass_cancel":
            return
        key = _key_of(request, "client_id")
        earlier = self._chains.get(key)
        if not earlier or not (earlier.is_acked or earlier.first_id == self._chain_of(request).first_id):
            self._unheard.pop(key, None)
            self._chains.pop(key, None)

    def _chain_of(self, request: Json) -> _Chain:
        if "ref_id" not in request:
            return _Chain(request["client_id"], True)
        named = self._chains.get(_key_of(request, "ref_id"), _Chain(request["ref_id"], False))
        return named._replace(is_acked=False)

    def _relations(self, request: Json) -> tuple[list[_Topic], list[_Topic], _Topic | None]:
        kind = request["type"]
        if kind == "cancel" or (request.get("scope") == "session" and str(request["session"]) != str(self._session)):
            return [], [], None
        account = None if request["account"] is None else str(request["account"])
        symbol = request["instrument"] and request["instrument"].upper()
        if kind == "mass_cancel":
            return [("sweep", account, symbol)], [("new", account, symbol)], ("new", account, symbol)
        scopes = list(itertools.product((account, None), (symbol, None)))
        first_id, is_whole, _ = self._join_chain(request)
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

    def _join_chain(self, request: Json) -> _Chain:
        chain = self._chain_of(request)
        if "ref_id" in request:
            named = _key_of(request, "ref_id")
            self._chains[named] = self._chains.pop(named, chain)
        self._chains.setdefault(_key_of(request, "client_id"), chain)
        while len(self._chains) > _REMEMBERED_IDS:
            self._chains.popitem(last=False)
        return chain

    def _forget_what_nobody_fears(self) -> None:
        oldest = next(iter(self._open), None)
        while self._latest_sent and (oldest is None or next(iter(self._latest_sent.values())).serial <= oldest):
            self._latest_sent.popitem(last=False)
