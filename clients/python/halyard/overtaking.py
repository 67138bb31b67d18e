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

from .errors import Invalid
from .messages import Ack, Json

# An older ID is merely taken for one that may name any order of its book.
_REMEMBERED_IDS = 1 << 15
# A gateway takes 32 with the ref_id and the chain's first.
TOLD_IDS = 30

_Topic = tuple[str | int | None, ...]


class _Chain(NamedTuple):
    first_id: str
    # Whether that is known to be a new's.
    is_whole: bool


@dataclass(eq=False)
class _Name:
    client_id: str
    # A later call has used it for another order.
    is_reused: bool = False
    # The venue has shown that it led to no other order.
    is_cleared: bool = False
    times_named: int = 0
    # That of the unacked amendment which its request named.
    via: "_Name | None" = field(default=None, repr=False)
    # At most so many lie behind it.
    depth: int = 0
    # There were too many to remember.
    is_cut_off: bool = False

    def follow(self, named: "_Name") -> None:
        named.is_cleared = False  # It may have gone to another order since.
        named.times_named += 1
        self.depth = 1 + (named.depth if named.depth < _REMEMBERED_IDS else len(named.earlier()))
        self.is_cut_off = named.is_cut_off or self.depth > _REMEMBERED_IDS
        self.via = None if self.is_cut_off else named

    def earlier(self) -> list["_Name"]:
        """Newest first."""
        names, name = [], self.via
        while name:
            names.append(name)
            name = name.via
        return names


@dataclass(eq=False)
class _Use:
    """One use of an ID. Until it is acked, another request may use the ID for another order."""

    chain: _Chain
    name: _Name
    is_acked: bool = False
    # A gateway may not know the ID, or may know it as another order's.
    is_unsure: bool = False

    @property
    def is_first(self) -> bool:
        return self.name.client_id == self.chain.first_id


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
        """Whether it names a new that was never acked, and whose ID has gone to another order."""
        new = self.named
        return new is not None and new.is_first and new.chain.is_whole and new.name.is_reused and not new.is_acked

    @property
    def unsure_ref(self) -> _Use | None:
        """What its ref_id meant, unless any gateway is sure to know."""
        named = self.named
        return named if named and named.is_unsure and not named.is_acked and not named.is_first else None

    def names_to_tell(self) -> list[_Name]:
        """Those behind its ref_id that may have gone to another order unseen."""
        if not (named := self.unsure_ref):
            return []
        if named.name.is_cut_off:
            raise Invalid("its chain has too many failed actions; name the order by its first ID")
        return [name for name in named.name.earlier() if not name.is_reused and not name.is_cleared]


def _key_of(request: Json, id_field: str) -> _Topic:
    return str(request["account"]), request["instrument"].upper(), request[id_field]


class Overtaking:
    def __init__(self, session: int) -> None:
        self._session = session
        self._serials = itertools.count(1)
        self._highest_sent = 0
        self._open: OrderedDict[int, Place] = OrderedDict()
        self._latest_sent: OrderedDict[_Topic, Place] = OrderedDict()
        self._guarded: Counter[_Topic] = Counter()
        self._uses: OrderedDict[_Topic, _Use] = OrderedDict()

    @contextmanager
    def place_for(self, request: Json) -> Iterator[Place]:
        is_of_many = request["type"] in ("mass_cancel", "mass_quote")
        named, own, chain = (None, None, None) if is_of_many else self._join_chain(request)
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

    def is_passed(self, place: Place) -> bool:
        """Whether any later request has been sent, about whatever order."""
        return self._highest_sent > place.serial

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
        self._highest_sent = max(self._highest_sent, place.serial)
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
        if not ack.repeat:
            place.own.name.via = None
        if (key := _key_of(request, "client_id")) in self._uses:
            self._uses[key] = place.own

    def on_report(self, ack: Ack) -> None:
        """Its call may have ended long ago."""
        use = self._uses.get((str(ack.account), ack.instrument.upper(), ack.client_id))
        if use and ack.ref_id == use.chain.first_id:
            use.name.is_cleared = True

    def ref_fields(self, place: Place) -> Json:
        """Tells a gateway what the ref_id meant, unless it is sure to know. The venue decides what that leads to."""
        if not (named := place.unsure_ref):
            return {}
        earlier = [named.name.client_id] if named.name.is_reused else []
        earlier += [name.client_id for name in place.names_to_tell()]
        first_id, is_whole = named.chain
        return {"earlier_ids": earlier, "first_id": first_id} if is_whole else {"earlier_ids": [*earlier, first_id]}

    def _join_chain(self, request: Json) -> tuple[_Use | None, _Use, _Chain]:
        named, fresh = None, _Use(_Chain(request["client_id"], True), _Name(request["client_id"]))
        if "ref_id" in request:
            ref, ref_id = _key_of(request, "ref_id"), request["ref_id"]
            named = self._uses[ref] = self._uses.pop(ref, _Use(_Chain(ref_id, False), _Name(ref_id)))
            fresh.chain = named.chain
            if not named.is_acked and not named.is_first:
                fresh.name.follow(named.name)
        key = _key_of(request, "client_id")
        own = self._uses.setdefault(key, fresh)
        if not own.is_acked and own.chain.first_id != fresh.chain.first_id:
            own.is_unsure = own.name.is_reused = True
            del self._uses[key]
            own = self._uses[key] = fresh
        while len(self._uses) > _REMEMBERED_IDS:
            self._uses.popitem(last=False)
        return named, own, fresh.chain

    def _relations(self, request: Json, chain: _Chain | None) -> tuple[list[_Topic], list[_Topic], _Topic | None]:
        kind = request["type"]
        if kind == "cancel" or (request.get("scope") == "session" and str(request["session"]) != str(self._session)):
            return [], [], None
        account = None if request["account"] is None else str(request["account"])
        if kind == "mass_quote":  # It is never sent again, so it fears nothing.
            symbols = [None, *(quote["instrument"].upper() for quote in request["quotes"])]
            books: list[_Topic] = [("book", account, symbol) for symbol in symbols[1:]]
            return [*books, *itertools.product(("new", "quote"), (account, None), symbols)], [], None
        symbol = request["instrument"] and request["instrument"].upper()
        if request.get("scope") == "quotes":
            return [], [("quote", account, symbol)], ("quote", account, symbol)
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
