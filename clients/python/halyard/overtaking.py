"""The rule for resends: nothing is sent once a later request about the same order has been sent.

That one may have been sequenced, whatever has been heard of it. A mass cancel is about every order that it covers.
Cancels take no part: an order ends the same way whether its cancel comes early or late.
What a request's ref_id means is fixed at its call, whatever that ID is used for afterwards.
"""

import itertools
from collections import Counter, OrderedDict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import NamedTuple

from .messages import Ack, Json

# An older ID is merely taken for one that may name any order of its book.
_REMEMBERED_IDS = 1 << 15

_Topic = tuple[str | int | None, ...]


class _Chain(NamedTuple):
    first_id: str
    # Whether that is known to be a new's.
    is_whole: bool


@dataclass
class _Trust:
    """Shared by the uses that go back to one. It ends when their chain's first ID may name another order."""

    holds: bool = True


@dataclass(eq=False)
class _Use:
    """One use of an ID. Until it is acked, another request may use the ID for another order."""

    chain: _Chain
    trust: _Trust = field(default_factory=_Trust)
    is_acked: bool = False
    # A gateway may not know the ID, or may know it as another order's.
    is_unsure: bool = False
    # A later call has used the ID for another order.
    is_ended: bool = False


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
    # What its ref_id and its own ID meant at the call, and the order that it is about. A mass cancel has none.
    named: _Use | None
    own: _Use | None
    chain: _Chain | None
    delayed: bool = False
    was_sent: bool = False

    @property
    def is_nameless(self) -> bool:
        """Whether both its ref_id and its order's first ID may name another order by now."""
        return self.named is not None and self.named.is_ended and not (self.named.is_acked or self.named.trust.holds)


def _key_of(request: Json, id_field: str) -> _Topic:
    return str(request["account"]), request["instrument"].upper(), request[id_field]


class Overtaking:
    def __init__(self, session: int) -> None:
        self._session = session
        self._serials = itertools.count(1)
        self._open: OrderedDict[int, Place] = OrderedDict()
        self._latest_sent: OrderedDict[_Topic, Place] = OrderedDict()
        self._guarded: Counter[_Topic] = Counter()
        self._uses: OrderedDict[_Topic, _Use] = OrderedDict()

    @contextmanager
    def place_for(self, request: Json) -> Iterator[Place]:
        named, own, chain = (None, None, None) if request["type"] == "mass_cancel" else self._join_chain(request)
        place = Place(next(self._serials), request["client_id"], *self._relations(request, chain), named, own, chain)
        self._open[place.serial] = place
        try:
            yield place
        finally:
            self.on_setback(place)  # Any ending but an ack is one.
            self.set_delayed(place, False)
            del self._open[place.serial]
            self._forget_what_nobody_fears()

    def is_overtaken(self, place: Place) -> bool:
        """Two calls with one ID are one action."""
        return place.is_nameless or any(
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

    def on_setback(self, place: Place) -> None:
        if place.own:
            place.own.is_unsure = True

    def on_ack(self, request: Json, place: Place, ack: Ack) -> None:
        """The venue's word on what the ID means, which a repeat may have given it long ago."""
        assert place.own and place.chain
        said = _Chain(ack.ref_id, False) if ack.ref_id else _Chain(place.client_id, True)
        differs = ack.repeat or ack.ref_id not in (None, place.chain.first_id)
        place.own.chain, place.own.is_acked = said if differs else place.chain, True
        if (key := _key_of(request, "client_id")) in self._uses:
            self._uses[key] = place.own

    def ref_fields(self, place: Place) -> Json:
        """What must replace the request's ref_id, unless the gateway is sure to take that as the call meant it."""
        named = place.named
        if named and named.is_unsure and not named.is_acked and named.trust.holds:
            return {"ref_id": named.chain.first_id}
        return {}

    def _join_chain(self, request: Json) -> tuple[_Use | None, _Use, _Chain]:
        named = None
        if "ref_id" in request:
            ref = _key_of(request, "ref_id")
            named = self._uses[ref] = self._uses.pop(ref, _Use(_Chain(request["ref_id"], False)))
        chain = named.chain if named else _Chain(request["client_id"], True)
        key = _key_of(request, "client_id")
        trust = named.trust if named else _Trust()
        own = self._uses.setdefault(key, _Use(chain, trust))
        if not own.is_acked and own.chain.first_id != chain.first_id:
            # While the earlier use may yet be sequenced, only the venue can say which order the ID names.
            trust = trust if own.is_unsure else _Trust(holds=False)
            self._end_use(key)
            own = self._uses[key] = _Use(chain, trust)
        while len(self._uses) > _REMEMBERED_IDS:
            self._uses.popitem(last=False)
        return named, own, chain

    def _end_use(self, key: _Topic) -> None:
        use = self._uses.pop(key)
        use.is_unsure = use.is_ended = True
        if use.chain == (key[-1], True):
            use.trust.holds = False

    def _relations(self, request: Json, chain: _Chain | None) -> tuple[list[_Topic], list[_Topic], _Topic | None]:
        kind = request["type"]
        if kind == "cancel" or (request.get("scope") == "session" and str(request["session"]) != str(self._session)):
            return [], [], None
        account = None if request["account"] is None else str(request["account"])
        symbol = request["instrument"] and request["instrument"].upper()
        if chain is None:
            return [("sweep", account, symbol)], [("new", account, symbol)], ("new", account, symbol)
        scopes = list(itertools.product((account, None), (symbol, None)))
        first_id, is_whole = chain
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

    def _forget_what_nobody_fears(self) -> None:
        oldest = next(iter(self._open), None)
        while self._latest_sent and (oldest is None or next(iter(self._latest_sent.values())).serial <= oldest):
            self._latest_sent.popitem(last=False)
