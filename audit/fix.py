"""The FIX 4.4 of docs/fix.md: an initiator's session layer, and sessions that trade or take the drop copy."""

import asyncio
import re
import time
from collections.abc import Iterator

from . import wire
from .clients import Client, Trader, Venue
from .decimals import instrument_of, lots_in, price_text, quantity_text, symbol_of, ticks_in
from .dialect import Dialect, Gateway, Holding
from .naming import Naming
from .record import CANCEL_REJECT, NO_ORDER, Execution, FixReport, LoggedOn, Logout
from .wire import SITES, CancelCause, Cause, Kind, Outcome, Submit, Tif

Fields = dict[int, str]

_HEAD = re.compile(rb"8=FIX\.4\.4\x019=(\d+)\x01")
_LONGEST_HEAD, _TRAILER = 20, 7
_GUARD_NEWS = ("Unguarded", "Guarded")
_TIMES_IN_FORCE: dict[int, Fields] = {Tif.GTC: {59: "1"}, Tif.IOC: {59: "3"}, Tif.FOK: {59: "4"}, Tif.POST: {18: "6"}}


def frame(fields: Fields) -> bytes:
    body = "".join(f"{tag}={value}\x01" for tag, value in fields.items()).encode()
    message = b"8=FIX.4.4\x019=%d\x01%s" % (len(body), body)
    return message + b"10=%03d\x01" % (sum(message) % 256)


def take_frames(unread: bytearray) -> Iterator[Fields]:
    while len(unread) >= _LONGEST_HEAD:
        if not (head := _HEAD.match(bytes(unread[:_LONGEST_HEAD]))):
            raise ValueError(f"a message starts with {bytes(unread[:_LONGEST_HEAD])!r}")
        end = head.end() + int(head[1])
        if len(unread) < end + _TRAILER:
            return
        message = bytes(unread[:end + _TRAILER])
        del unread[:end + _TRAILER]
        if message[end:] != b"10=%03d\x01" % (sum(message[:end]) % 256):
            raise ValueError(f"the checksum of {message!r} is wrong")
        pairs = (field.split("=", 1) for field in message[head.end():end - 1].decode().split("\x01"))
        yield {int(tag): value for tag, value in pairs}


def request_for(action: Submit, naming: Naming) -> tuple[str, Fields]:
    """The MsgType and the fields."""
    fields = {97: "Y"} if action.resubmission else {}
    fields |= {11: action.client_id, 1: str(action.account), 55: symbol_of(action.instrument)}
    terms = {38: quantity_text(action.quantity)}
    terms |= {40: "2", 44: price_text(action.price)} if action.price else {40: "1"}
    if action.kind == Kind.NEW:
        return "D", fields | {54: str(action.side + 1)} | terms | _TIMES_IN_FORCE[action.tif]
    fields[41], first_id = naming.of(action)
    fields |= {20010: first_id} if first_id else {}
    if action.kind == Kind.REPLACE:
        return "G", fields | terms
    return "F", fields | ({20012: quantity_text(action.quantity)} if action.kind == Kind.REDUCE else {})


def _order_id_in(told: Fields) -> str:
    """Of a cancel reject, only whether it knows the order."""
    if told[35] != "9":
        return told[37]
    is_unknown = told[37] == NO_ORDER
    if is_unknown != (told[102] == "1") or (is_unknown and told[39] != "8"):
        raise ValueError(f"OrderID NONE, OrdStatus 8 and CxlRejReason 1 go together: {told}")
    return NO_ORDER if is_unknown else ""


def report_in(told: Fields) -> FixReport:
    refusal = told[35] == "9"
    instrument = instrument_of(told[20013 if refusal else 55])
    execution = Execution(
        instrument, int(told[20002]), int(told[20003]), int(told[20001]), int(told[20005]), int(told[1]), told[20010],
        CANCEL_REJECT if refusal else told[150], told.get(17, ""), _order_id_in(told),
        lots_in(told.get(151)), lots_in(told.get(14)), ticks_in(told.get(31)), lots_in(told.get(32)),
    )
    if 20006 in told:
        execution = execution._replace(
            kind=Kind[told[20006]], outcome=Outcome[told[20007]], fill_count=int(told.get(20008, 0)),
            cancel_cause=CancelCause[told.get(20016, "NONE")], client_id="" if 20016 in told else told[11],
        )
    return FixReport(execution, int(told.get(20004, 0)), told.get(97) == "Y", int(told.get(20011, 0)))


def refusal_in(told: Fields, request: int) -> object:
    if 20020 not in told:
        return wire.Invalid(request, told[58])
    if told[20020] == "IN_DOUBT":
        return wire.Unknown(request)
    site = SITES.index(told[20022].lower()) if 20022 in told else len(SITES)
    return wire.Reject(request, int(told[20021]), Cause[told[20020]], site)


class Fix(Dialect):
    """Either it starts its message numbers again at each logon, or it keeps them and resends as a stock engine does."""

    interface = "fix"
    silence_s = 2.5

    def __init__(self, keeps_numbers: bool, target: str = "HALYARD", replays_all: bool = False) -> None:
        super().__init__(Holding.ANEW)
        self._naming = Naming()
        self._keeps_numbers, self._target, self._replays_all = keeps_numbers, target, replays_all
        self._session = 0
        self._history_changed = self._is_guarded = False
        self._next_out, self._next_in, self._logon_number = 1, 1, 1
        self._sent: dict[int, tuple[int, str, Fields]] = {}  # the request's number, MsgType and fields

    async def connect(self, gateway: Gateway) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        return await asyncio.open_connection(gateway.host, gateway.fix_port)

    def log_on(self, logon: wire.Logon, key: str, grace_ms: int) -> None:
        fields = {98: "0", 108: "1", 554: key} | ({20032: str(grace_ms)} if grace_ms else {})
        if not self._keeps_numbers:
            self._next_out, self._next_in, self._sent = 1, 1, {}
        fields |= {789: str(self._next_in)} if self._keeps_numbers else {141: "Y"}
        self._naming.on_new_connection()
        self._is_guarded = bool(grace_ms)
        self._session, self._logon_number = logon.session, self._next_out
        self._say("A", fields | ({20030: "Y"} if self._replays_all else {}))

    def send(self, request: wire.Request) -> None:
        assert isinstance(request, Submit)
        kind, fields = request_for(request, self._naming)
        self._sent[self._next_out] = request.request, kind, fields
        self._say(kind, fields)

    def ping(self) -> None:
        self._say("0", {})

    def take(self, unread: bytearray) -> Iterator[object]:
        for told in take_frames(unread):
            if int(told[34]) != self._next_in:
                raise ValueError(f"message {self._next_in} was due, not {told}")
            self._next_in += 1
            if told[35] == "A":
                self._resend(int(told.get(789, self._next_out)))
                self._history_changed = told.get(20031) == "Y"
                yield LoggedOn()
            elif told[35] == "B":
                if not (self._is_guarded if told.get(148) in _GUARD_NEWS else self._history_changed):
                    raise ValueError(f"a News came with no guard, or after a Logon without HistoryChanged: {told}")
            elif told[35] == "1":
                self._say("0", {112: told[112]})
            elif told[35] == "5":
                yield Logout(told.get(58, ""))
            elif 20002 in told:
                yield (report := report_in(told))
                if report.execution.kind == Kind.NEW and report.report_number:
                    self._naming.on_own_order(report.execution.key)
            elif told[35] != "0":
                yield from self._on_refusal(told)

    def _on_refusal(self, told: Fields) -> Iterator[object]:
        number = int(told.get(20023) or told[45])
        if number > self._logon_number:  # An earlier one was an attempt of another connection, which has ended.
            yield refusal_in(told, self._sent[number][0])

    def _resend(self, first: int) -> None:
        """These are no attempts, so the record shows it if one is sequenced."""
        number = first
        for request_number in [*(n for n in self._sent if n >= first), self._next_out]:
            if number < request_number:
                self._write_again(number, "4", {123: "Y", 36: str(request_number)})
            if request_number in self._sent:
                self._write_again(request_number, *self._sent[request_number][1:])
            number = request_number + 1

    def _write_again(self, number: int, kind: str, fields: Fields) -> None:
        header = self._header(kind, number)
        self.write(frame(header | {43: "Y", 122: header[52]} | fields))

    def _say(self, kind: str, fields: Fields) -> None:
        self.write(frame(self._header(kind, self._next_out) | fields))
        self._next_out += 1

    def _header(self, kind: str, number: int) -> Fields:
        now = time.strftime("%Y%m%d-%H:%M:%S", time.gmtime())
        return {35: kind, 49: str(self._session), 56: self._target, 34: str(number), 52: now}


class FixTrader(Trader):
    """FIX has no acks, so a binary twin follows the same session. It takes the queries too."""

    def __init__(self, venue: Venue, name: str, session: int, site: str, roams: bool, dialect: Fix) -> None:
        super().__init__(venue, name, session, site, roams, dialect)
        self.twin = Trader(venue, f"{name}-twin", session, site, True, Dialect(Holding.SHARES))

    def behind(self) -> int:
        return sum(max(0, number - self.report_numbers[s]) for s, number in self.twin.report_numbers.items())

    def report_cursors(self) -> wire.Rows:
        return ()

    def send(self, request: wire.Request) -> int:
        return super().send(request) if isinstance(request, Submit) else self.twin.send(request)

    def on_message(self, message: object) -> None:
        if not isinstance(message, FixReport):
            return super().on_message(message)
        told = message.execution
        shard = self.venue.scope.shard_of(told.instrument)
        self.venue.latest[shard] = max(self.venue.latest.get(shard, 0), told.position)
        self._advance(shard, 0, message.report_number)
        self._settle(told.key)


class DropCopy(Client):
    def __init__(self, venue: Venue, name: str, session: int, site: str) -> None:
        super().__init__(venue, name, session, site, True, Fix(keeps_numbers=True, target="HALYARD-COPY"))

    def behind(self) -> int:
        return sum(max(0, position - self.positions[shard]) for shard, position in self.venue.executed.items())

    def on_message(self, message: object) -> None:
        if isinstance(message, FixReport):
            shard = self.venue.scope.shard_of(message.execution.instrument)
            self.positions[shard] = max(self.positions[shard], message.execution.position)
