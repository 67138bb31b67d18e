"""One session, kept logged on at whichever gateway works. It matches answers to requests."""

import asyncio
import contextlib
import itertools
import json
import math
import random
import ssl
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

from . import pings
from .errors import Cut, HistoryChanged, Invalid, Refused
from .finder import Finder, Moving, Taken, log
from .generations import Generations
from .messages import Ack, Fill, Json
from .lateness import Lateness
from .overtaking import Overtaking
from .resends import Resends
from .saves import SavePoints
from .scout import Scout
from .stakes import Stakes
from .streams import DRIFT_PARTS, Feed, Reports
from .websocket import Endpoint, WebSocket, require_sendable

_RESUBSCRIBE_S = 1.0
# How often a feed that goes on without a symbol looks for its new listing.
_RELISTING_S = 5.0
# Longer than a takeover, which no other gateway would get through sooner.
_CUT_OFF_LIMIT_S = 1.0
# No caller waits, and thousands of sessions may be asking while a shard is down.
_STAKES_RETRY_S = 1.0
_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 0.01, 0.25

# Account, instrument in upper case, and client ID.
ActionName = tuple[int, str, str]
Answer = Ack | list[Json]


@dataclass(frozen=True)
class Setback:
    """An attempt that ended without a final answer. It was rejected, or without a cause it is in doubt."""

    cause: str | None = None
    retry_after_s: float = 0


def pauses() -> Iterator[float]:
    """How long to wait before each attempt after the first."""
    pause_s = _FIRST_PAUSE_S
    while True:
        yield pause_s * random.uniform(0.5, 1)
        pause_s = min(2 * pause_s, _LONGEST_PAUSE_S)


@dataclass(eq=False)
class _Attempt:
    parts: list[Json] = field(default_factory=list)
    outcome: asyncio.Future[Answer | Setback] = field(default_factory=asyncio.Future)
    # It may come after a setback, before the caller has run again.
    ack: Ack | None = None
    # An earlier attempt of the same call may have been sequenced.
    in_doubt: bool = False
    # Its request's, if it sent one.
    number: str | None = None

    def can_take_an_ack(self) -> bool:
        if self.ack or self.outcome.cancelled():
            return False
        return not self.outcome.done() or (self.in_doubt and not self.outcome.exception())

    def settle(self, outcome: Answer | Setback | Exception) -> None:
        if self.outcome.done():
            return
        if isinstance(outcome, Exception):
            self.outcome.set_exception(outcome)
        else:
            self.outcome.set_result(outcome)


class Session:
    def __init__(
        self,
        gateways: Sequence[Endpoint],
        tls: ssl.SSLContext,
        logon: Json,
        silence_s: float,
        on_report: Callable[[Ack | Fill], object],
        is_shared: bool,
    ) -> None:
        self.reports = Reports(self._on_ack, on_report)
        self.logon = logon
        self.logon_count = 0
        self.overtaking = Overtaking(logon["session"])
        self.resends = Resends(lambda: self._socket is not None)
        self.lateness = Lateness()
        self.save_points = SavePoints()
        self._finder = Finder(gateways, tls)
        self._generations = Generations()
        self._sends_generations = bool(logon["session"]) and not is_shared
        self._is_shared = is_shared
        self.stakes = Stakes(self.reports.cursors, bool(logon.get("cancel_on_disconnect_ms")))
        self._scout = Scout(gateways, tls, logon, self.stakes)
        self._dialled_at = self._lost_at = time.monotonic()
        # What the report stream brings before the program has its client, which its listeners may use.
        self._held: deque[Json] | None = deque()
        self._handed_over = False
        self._silence_s = silence_s
        self._pings = pings.Pings(silence_s, logon.get("cancel_on_disconnect_ms"))
        self._socket: WebSocket | None = None
        self._changed = asyncio.Event()
        self._failure: Refused | None = None
        self._numbers = itertools.count(1)
        self._attempts: dict[str, _Attempt] = {}
        self._by_name: dict[ActionName, list[_Attempt]] = {}
        self._feed: Feed | None = None
        self._feed_request = self._listing_request = ""
        self._feed_started = False
        self._resubscribe_at = math.inf
        self._reached_at = self._pinged_at = self._punctual_since = 0.0
        self._clock_offset_ns: int | None = None  # The gateway's clock less this machine's.
        self._clock_read_ns = 0

    @property
    def last_problem(self) -> str:
        return self._finder.last_problem

    def hand_over(self) -> None:
        """Reports are delivered from the next message on."""
        self._handed_over = True

    def away_for_s(self) -> float:
        """How long it has had no gateway. It is 0 only while it has one."""
        return 0 if self._socket else max(time.monotonic() - self._lost_at, 1e-9)

    async def run(self) -> None:
        """Ends when it is cancelled or refused, or when a listener raises."""
        listing = asyncio.create_task(self._list_stakes())
        checking = asyncio.create_task(self.stakes.check_doubted(self._list_shard_of))
        try:
            while True:
                gateway, socket = await self._finder.connect()
                try:
                    await self._visit(gateway, socket)
                except OSError as problem:
                    if isinstance(problem, TimeoutError):
                        self._pings.on_silent_gateway()
                    elif isinstance(problem, Taken):
                        self._scout.on_taken(gateway)
                    self._finder.on_left(gateway, problem, self._scout.live_gateways())
                if time.monotonic() - self._dialled_at < _LONGEST_PAUSE_S:
                    await asyncio.sleep(random.uniform(0.02, 0.06))
        except Refused as refusal:
            self._failure = refusal
        except Exception as problem:
            self._failure = Refused(f"the client stopped on {problem!r}")
            log.exception("stopped")
        finally:
            listing.cancel()
            checking.cancel()
            self._finder.close()
            self._scout.close()
            self._failure = self._failure or Refused("the client is closed")
            self._wake_those_in_doubt()
            self._announce()

    async def wait_until(self, condition: Callable[[], bool]) -> WebSocket:
        while not self._failure:
            if self._socket and condition():
                return self._socket
            await self._changed.wait()
        raise self._failure

    def socket_for(self, shard: int | None) -> WebSocket | None:
        """Without a cursor, a broken connection could lose an action's reports for good."""
        if self._failure:
            raise self._failure
        return self._socket if shard is None or shard in self.reports.cursors else None

    def deadline_fields(self, deadline_ns: int) -> Json:
        """What an order needs so that it is not sequenced after a time of time.monotonic_ns."""
        offset_ns = self._clock_offset_ns
        return {} if offset_ns is None else {"deadline_ns": str(max(1, deadline_ns + offset_ns))}

    async def ask(self, request: Json) -> list[Json]:
        """Sends a request that is safe to repeat, until it is answered."""
        pause = pauses()
        while True:
            outcome = await self.attempt(await self.wait_until(lambda: True), request)
            if not isinstance(outcome, Setback):
                assert isinstance(outcome, list)
                return outcome
            await asyncio.sleep(max(outcome.retry_after_s, next(pause)))

    async def await_ack(self, name: ActionName, *until: asyncio.Future[None]) -> Ack | None:
        """Sends nothing. The report stream may bring the ack of an attempt in doubt."""
        if self._failure:
            raise self._failure
        with self._listening(name, in_doubt=True) as attempt:
            ends: list[asyncio.Future[Any]] = [attempt.outcome, *until]
            await asyncio.wait(ends, return_when=asyncio.FIRST_COMPLETED)
            return attempt.ack

    def follow(self, feed: Feed) -> None:
        require_sendable(json.dumps(feed.restart()))
        self._feed = feed
        self._subscribe()

    async def attempt(
        self, socket: WebSocket, request: Json, name: ActionName | None = None, in_doubt: bool = False
    ) -> Answer | Setback:
        number = str(next(self._numbers))
        with self._listening(name, in_doubt) as attempt:
            attempt.number = number
            self._attempts[number] = attempt
            try:
                socket.send(json.dumps({**request, "request": number}))
                self._on_busy(socket)
                outcome = await attempt.outcome
                return attempt.ack or outcome
            finally:
                del self._attempts[number]

    @contextlib.contextmanager
    def _listening(self, name: ActionName | None, in_doubt: bool) -> Iterator[_Attempt]:
        attempt = _Attempt(in_doubt=in_doubt)
        if name:
            self._by_name.setdefault(name, []).append(attempt)
        try:
            yield attempt
        finally:
            if name:
                self._by_name[name].remove(attempt)
                if not self._by_name[name]:
                    del self._by_name[name]

    async def _visit(self, gateway: Endpoint, socket: WebSocket) -> None:
        self._dialled_at = self._pinged_at = self._punctual_since = time.monotonic()
        pinging = asyncio.create_task(self._ping())
        answered = False
        try:
            generation = self._generations.for_logon() if self._sends_generations else {}
            socket.send(json.dumps({**self.logon, **generation, **self.reports.for_logon()}))
            while True:
                message = _parse(await socket.receive())
                answered = True
                if "clock_ns" in message:
                    self._read_clock(int(message["clock_ns"]))
                if self._handed_over and self._held is not None:
                    await self._deliver_held(self._held)
                if message["type"] == "logon_accepted":
                    self._on_accepted(gateway, socket, message)
                else:
                    self._on_message(message)
                if self.save_points.is_run_long():
                    await self._end_run()
                elif not socket.has_message():
                    self.save_points.save_if_due()  # Before any other task can hear an ack or send an order.
        finally:
            pinging.cancel()
            if answered:
                socket.close()
            else:
                self._finder.abandon_logon(socket)
            self._on_left()
            self.save_points.save_if_due()

    async def _list_stakes(self) -> None:
        with contextlib.suppress(Invalid, Refused):
            while self.logon.get("cancel_on_disconnect_ms"):
                socket = await self.wait_until(lambda: True)
                self.stakes.on_asked()
                try:
                    outcome = await self.attempt(socket, {"type": "open_orders", "own_session": True})
                    if isinstance(outcome, list):
                        return self.stakes.on_listed(outcome)
                finally:
                    self.stakes.on_asking_ended()
                await asyncio.sleep(_STAKES_RETRY_S * random.uniform(1, 2))

    async def _list_shard_of(self, instrument: str) -> list[Json] | None:
        """Tries once, since a doubt that still matters comes up again."""
        with contextlib.suppress(Invalid, Refused):
            request = {"type": "open_orders", "own_session": True, "instrument": instrument}
            outcome = await self.attempt(await self.wait_until(lambda: True), request)
            if isinstance(outcome, list):
                return outcome
        return None

    async def _end_run(self) -> None:
        """Lets the pings out."""
        self.save_points.save_if_due()
        await asyncio.sleep(0)
        self.save_points.begin_run()

    def save(self, reports: Reports) -> str:
        return json.dumps({"venue_id": self.logon.get("venue_id"), **reports.save()})

    async def _ping(self) -> None:
        while True:
            due = time.monotonic() + pings.INTERVAL_S
            await asyncio.sleep(pings.INTERVAL_S)
            self.lateness.on_timer(due)
            self._punctual_since = time.monotonic() - self._punctual_for_s()
            self._pinged_at = time.monotonic()
            if self._feed or self._attempts or self._by_name:
                self._pings.on_busy()
            if self._socket and (message := self._pings.on_turn()):
                self._socket.send(message)
                self._socket.allow_silence(self._pings.silence_s())
            if time.monotonic() >= self._resubscribe_at:
                self._ask_what_is_listed()

    def _on_busy(self, socket: WebSocket) -> None:
        self._pings.on_busy()
        socket.allow_silence(self._pings.silence_s())

    def _punctual_for_s(self) -> float:
        """How long every ping has been on time. A silence from before that may be this program's own."""
        now = time.monotonic()
        return 0 if now - self._pinged_at > pings.INTERVAL_S + self._silence_s / 2 else now - self._punctual_since

    def _read_clock(self, clock_ns: int) -> None:
        """A reading that waited behind other messages is too small, so the greatest counts."""
        now_ns = time.monotonic_ns()
        offset_ns = clock_ns - now_ns
        if self._clock_offset_ns is not None:
            offset_ns = max(offset_ns, self._clock_offset_ns - (now_ns - self._clock_read_ns) // DRIFT_PARTS)
        self._clock_offset_ns, self._clock_read_ns = offset_ns, now_ns

    def _on_left(self) -> None:
        if self._socket:
            self._lost_at = time.monotonic()
        self._socket = self._clock_offset_ns = None
        if self._held:
            self._held.clear()  # The cursors don't cover them, so they come again.
        for attempt in self._attempts.values():
            attempt.in_doubt = True
            attempt.settle(Setback())

    def _on_accepted(self, gateway: Endpoint, socket: WebSocket, message: Json) -> None:
        log.info("connected to %s in %s", gateway, message["site"])
        self.logon["venue_id"] = message["venue_id"]
        if self.logon["session"] and (start := self.reports.on_accepted(message)):
            socket.send(json.dumps(start))
        self._finder.on_accepted()
        self._scout.on_accepted(gateway, message)
        self._on_busy(socket)
        self._socket = socket
        self._answer_offer()
        self.logon_count += 1
        self.save_points.on_progress()
        self.resends.on_logon()
        self._reached_at = time.monotonic()
        self._subscribe()
        self._announce()

    def _answer_offer(self) -> None:
        if self._socket and (answer := self._generations.answer_to_offer()):
            self._socket.send(json.dumps(answer))

    def _on_message(self, message: Json) -> None:
        feed = self._feed if self._feed_started else None
        match message["type"]:
            case "ack" | "fill" | "restated" | "bust":
                self._generations.on_report(message)
                self.stakes.on_report(message)
                self._take_report(message)
            case "heartbeat":
                self._take_report(message)
                self._on_heartbeat(message["shards"], feed)
                if min(message["silence_ms"] / 1000, self._punctual_for_s()) > pings.INTERVAL_S + self._silence_s:
                    raise ConnectionError("it doesn't hear this client")
            case "snapshot" if feed:
                feed.on_snapshot(message)
            case "snapshot_statuses" if feed:
                feed.on_snapshot_statuses(message)
            case "status_change" if feed:
                feed.on_status_change(message)
            case "notice" if feed:
                feed.on_notice(message)
            case "update" if feed:
                feed.on_update(message)
            case "close" if "cuts" in message:
                cuts = [Cut(cut["shard"], int(cut["position"]), int(cut["time_micros"])) for cut in message["cuts"]]
                raise HistoryChanged(message["reason"], cuts, self.save(self.reports.rewound(message["cuts"])))
            case "generation_offer":
                self._generations.on_offer(message)
                self._answer_offer()
            case "later_generation":
                if not self._generations.start_again(message):
                    raise Refused("another client has taken the session over")
                raise ConnectionError("an earlier client of the session had a higher generation")
            case "close" if self._is_shared and message["cause"] == "superseded":
                raise Taken(message["reason"])
            case "close":
                raise (Refused if self._is_final(message) else ConnectionError)(message["reason"])
            case _ if self._feed and message.get("request") == self._feed_request:
                self._on_feed_answer(self._feed, message)
            case "instruments" if self._feed and message["request"] == self._listing_request:
                self._on_listing(self._feed, message)
            case _ if message.get("request") in self._attempts:
                self._on_answer(self._attempts[message["request"]], message)

    def _is_final(self, close: Json) -> bool:
        match close["cause"]:
            case "bad_key" if not self._socket:
                self._finder.on_key_refused(close["reason"])
                return False
            case "superseded":
                return not self._finder.may_have_superseded_itself(self._dialled_at)
            case "malformed":
                return not self._handed_over  # Only the logon's own settings can be at fault for good.
        return close["cause"] in ("bad_key", "bad_cursor")

    def _take_report(self, message: Json) -> None:
        if self._held is not None and (self._held or message["type"] != "heartbeat"):
            self._held.append(message)
        else:
            self._deliver(message)

    async def _deliver_held(self, held: deque[Json]) -> None:
        while held:
            self._deliver(held.popleft())
            if self.save_points.is_run_long():
                await self._end_run()
        self._held = None

    def _deliver(self, message: Json) -> None:
        if message["type"] == "heartbeat":
            known = len(self.reports.cursors)
            for shard in message["shards"]:
                self.reports.on_heartbeat(shard)
            self.save_points.on_progress(is_idle=len(self.reports.cursors) == known)
            return
        self.save_points.on_progress()
        try:
            self.reports.on_message(message)
        except BaseException:
            self.save_points.end()  # The cursors may cover a report that its listener didn't take.
            raise

    def _on_heartbeat(self, shards: list[Json], feed: Feed | None) -> None:
        if feed:
            for shard in shards:
                feed.on_heartbeat(shard)
        self._announce()
        if not all(shard["reachable"] for shard in shards):
            self._pings.on_busy()
        if better := self._scout.judge(shards):
            raise Moving(f"{better} reaches more of the shards that it needs")
        if any(shard["reachable"] for shard in shards):
            self._reached_at = time.monotonic()
        elif time.monotonic() - self._reached_at > _CUT_OFF_LIMIT_S:
            raise ConnectionError("it reaches no primary")

    def _on_answer(self, attempt: _Attempt, message: Json) -> None:
        match message["type"]:
            case "invalid":
                attempt.settle(Invalid(message["reason"]))
            case "reject" | "unknown":
                cause = (message.get("exact_cause") or message["cause"]) if message["type"] == "reject" else None
                self._finder.last_problem = cause or "no answer from the primary"
                attempt.in_doubt |= cause is None
                attempt.settle(Setback(cause, message.get("retry_after_ms", 0) / 1000))
                if message.get("try_site"):
                    self._scout.on_other_site_suggested()
            case _:
                attempt.parts.append(message)
                if message.get("last", True):
                    attempt.settle(attempt.parts)

    def _on_ack(self, ack: Ack, is_earlier: bool, request: str | None) -> None:
        """An attempt in flight gets an answer of its own, which says whether it is a repeat. Any ack ends a doubt."""
        self.overtaking.on_report(ack)
        waiting = [attempt for attempt in self._by_name.get(_name_of(ack), []) if attempt.can_take_an_ack()]
        in_flight = [attempt for attempt in waiting if attempt.number and not attempt.outcome.done()]
        takers = [] if is_earlier else [attempt for attempt in in_flight if request in (None, attempt.number)]
        for attempt in takers + [attempt for attempt in waiting if attempt.in_doubt and attempt not in takers]:
            attempt.ack = ack
            attempt.settle(ack)
            if len(waiting) > 1:
                ack = replace(ack, repeat=True)  # Only one call was the first with its ID.

    def _on_feed_answer(self, feed: Feed, message: Json) -> None:
        if message["type"] == "subscribed":
            self._feed_started = True
            self._resubscribe_at = time.monotonic() + _RELISTING_S if feed.unlisted else math.inf
        elif message["type"] == "reject":
            raise ConnectionError("it can't start the feed")
        elif feed.forget():
            self._subscribe()
        else:
            log.warning("the subscription was refused, and is tried again: %s", message["reason"])
            self._resubscribe_at = time.monotonic() + _RESUBSCRIBE_S

    def _ask_what_is_listed(self) -> None:
        self._resubscribe_at = time.monotonic() + (_RELISTING_S if self._feed_started else _RESUBSCRIBE_S)
        if self._socket:
            self._listing_request = str(next(self._numbers))
            self._socket.send(json.dumps({"type": "instruments", "request": self._listing_request}))

    def _on_listing(self, feed: Feed, listing: Json) -> None:
        listed = {entry["instrument"].upper() for entry in listing["instruments"]}
        has_changed = not listing.get("missing_shards") and feed.keep_to(listed)
        if has_changed and feed.unlisted:
            log.warning("the feed lacks %s until they are listed again", sorted(feed.unlisted))
        if has_changed or not self._feed_started:
            self._subscribe()

    def _subscribe(self) -> None:
        self._feed_started, self._resubscribe_at = False, math.inf
        if self._feed and self._socket:
            self._feed_request = str(next(self._numbers))
            self._socket.send(json.dumps({**self._feed.restart(), "request": self._feed_request}))

    def _wake_those_in_doubt(self) -> None:
        for attempts in self._by_name.values():
            for attempt in attempts:
                attempt.settle(Setback())

    def _announce(self) -> None:
        self._changed.set()
        self._changed = asyncio.Event()


def _name_of(ack: Ack) -> ActionName:
    return ack.account, ack.instrument.upper(), ack.client_id or ""


def _parse(text: str) -> Json:
    try:
        message: Json = json.loads(text)
    except ValueError:
        raise ConnectionError("it sent a message that is not JSON") from None
    return message
