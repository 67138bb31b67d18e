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
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from . import pings
from .calls import LONGEST_PAUSE_S, pauses
from .errors import Cut, HistoryChanged, Invalid, Refused
from .exposure import Exposure
from .finder import Finder, Moving, log
from .gateway_watch import GatewayWatch
from .generations import Generations
from .lateness import Lateness
from .listing import Listing
from .messages import Json
from .outbox import Outbox
from .saves import SavePoints
from .streams import Feed, Reports
from .websocket import Endpoint, WebSocket, require_sendable

_RESUBSCRIBE_S = 1.0
# How often a feed that goes on without a symbol looks for its new listing.
_RELISTING_S = 5.0
# Longer than a takeover, which no other gateway would get through sooner.
_CUT_OFF_LIMIT_S = 1.0
# About 20,000 actions. Cancels may take as much again.
_MAX_UNSENT_BYTES = 4 << 20
# Two clocks drift apart by less than one part in this many.
_DRIFT_PARTS = 1000


@dataclass
class _Question:
    parts: list[Json] = field(default_factory=list)
    # With the message that ends it, or None if its connection does.
    ended: asyncio.Future[Json | None] = field(default_factory=asyncio.Future)

    def end(self, message: Json | None) -> None:
        if not self.ended.done():
            self.ended.set_result(message)


class Session:
    def __init__(
        self,
        gateways: Sequence[Endpoint],
        tls: ssl.SSLContext,
        logon: Json,
        silence_s: float,
        patience_s: float,
        retry_rejected: bool,
    ) -> None:
        self.logon = logon
        self.number: int = logon["session"]
        self.shards: Sequence[int] = ()
        self.guarded_shards: frozenset[int] = frozenset()
        self.lateness = Lateness()
        self.outbox = Outbox(self, patience_s, retry_rejected)
        self.reports = Reports(self.outbox.on_ack)
        self.listing = Listing(self.ask)
        self.save_points = SavePoints()
        self._finder = Finder(gateways, tls)
        self._generations = Generations()
        self._needs_generation = bool(self.number) and not logon.get("shares_session")
        self._exposure = Exposure(bool(logon.get("cancel_on_disconnect_ms")), self._list_own_orders)
        self._watch = GatewayWatch(gateways, tls, logon, self._exposure)
        self._dialled_at = self._lost_at = time.monotonic()
        # Why a gateway last refused the logon, which a dead one's problem must not hide.
        self._refusal = ""
        self._eras: dict[int, int] = {}
        # What the report stream brings before the program has its client, which its listeners may use.
        self._held: deque[Json] | None = deque()
        self._handed_over = False
        self._silence_s = silence_s
        self._pings = pings.Pings(silence_s, logon.get("cancel_on_disconnect_ms"))
        self._socket: WebSocket | None = None
        self._changed = asyncio.Event()
        self._failure: Refused | None = None
        self._numbers = itertools.count(1)
        self._questions: dict[str, _Question] = {}
        self._feed: Feed | None = None
        self._feed_request = self._listing_request = ""
        self._feed_started = False
        self._resubscribe_at = math.inf
        self._reached_at = self._pinged_at = self._punctual_since = 0.0
        self._clock_offset_ns: int | None = None  # The gateway's clock less this machine's.
        self._clock_read_ns = 0

    @property
    def last_problem(self) -> str:
        return self._refusal or self._finder.last_problem

    def hand_over(self) -> None:
        """Reports are delivered from the next message on."""
        self._handed_over = True

    def away_for_s(self) -> float:
        """How long it has had no gateway. It is 0 only while it has one."""
        return 0 if self._socket else max(time.monotonic() - self._lost_at, 1e-9)

    async def run(self) -> None:
        """Ends when it is cancelled or refused, or when a listener raises."""
        listing = asyncio.create_task(self._list_earlier_orders())
        checking = asyncio.create_task(self._exposure.check_doubted())
        try:
            while True:
                gateway, socket = await self._finder.connect()
                try:
                    await self._visit(gateway, socket)
                except OSError as problem:
                    if isinstance(problem, TimeoutError):
                        self._pings.on_silent_gateway()
                    self._finder.on_left(gateway, problem, self._watch.live_gateways())
                if time.monotonic() - self._dialled_at < LONGEST_PAUSE_S:
                    await asyncio.sleep(random.uniform(0.02, 0.06))
        except Refused as refusal:
            self._failure = refusal
        except Exception as problem:
            self._failure = Refused(f"the client stopped on {problem!r}")
            log.exception("stopped")
        finally:
            listing.cancel()
            checking.cancel()
            self._watch.close()
            self._failure = self._failure or Refused("the client is closed")
            self.outbox.stop(self._failure)
            self._announce()

    async def wait_until(self, condition: Callable[[], bool]) -> None:
        while not self._failure:
            if self._socket and condition():
                return
            await self._changed.wait()
        raise self._failure

    def has_generation(self) -> bool:
        return self._socket is not None and self._generations.is_told

    def obstacle(self, shards: Sequence[int], is_cancel: bool) -> str | None:
        """Without a cursor, a broken connection could lose an action's reports for good."""
        if not self._socket or not all(shard in self.reports.cursors for shard in shards):
            return "unreachable"
        if self._needs_generation and not (is_cancel or self._generations.is_told):
            return "no_primary"
        return "overload" if self._socket.unsent_bytes() > _MAX_UNSENT_BYTES * (1 + is_cancel) else None

    def send(self, request: Json, deadline_ns: int | None = None) -> str:
        """An order is not sequenced after the deadline, which is a time of time.monotonic_ns."""
        assert self._socket
        number = str(next(self._numbers))
        request = {**request, "request": number}
        if deadline_ns is not None and self._clock_offset_ns is not None:
            request["deadline_ns"] = str(max(1, deadline_ns + self._clock_offset_ns))
        self._socket.send(json.dumps(request))
        self._on_busy(self._socket)
        return number

    async def ask(self, request: Json, before_send: Callable[[], None] = lambda: None) -> list[Json]:
        """Sends a request that is safe to repeat, until it is answered or before_send raises."""
        pause = pauses()
        while True:
            await self.wait_until(lambda: True)
            before_send()
            parts, retry_after_s = await self._ask_once(request)
            if parts:
                return parts
            await asyncio.sleep(max(retry_after_s, next(pause)))

    def follow(self, feed: Feed) -> None:
        require_sendable(json.dumps(feed.restart()))
        self._feed = feed
        self._subscribe()

    async def _ask_once(self, request: Json) -> tuple[list[Json] | None, float]:
        """Returns the answer's parts, or else how long to wait."""
        await self.wait_until(lambda: True)
        number = self.send(request)
        question = self._questions[number] = _Question()
        try:
            last = await question.ended
        finally:
            del self._questions[number]
        if last and last["type"] == "invalid":
            raise Invalid(last["reason"])
        if not last or last["type"] in ("reject", "unknown"):
            return None, (last or {}).get("retry_after_ms", 0) / 1000
        return question.parts, 0

    async def _visit(self, gateway: Endpoint, socket: WebSocket) -> None:
        self._dialled_at = self._pinged_at = self._punctual_since = time.monotonic()
        pinging = asyncio.create_task(self._ping())
        try:
            generation = self._generations.for_logon() if self._needs_generation else {}
            socket.send(json.dumps({**self.logon, **generation, **self.reports.for_logon()}))
            while True:
                message = _parse(await socket.receive())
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
            socket.close()
            self._on_left()
            self.save_points.save_if_due()

    async def _list_earlier_orders(self) -> None:
        with contextlib.suppress(Refused):
            await self.wait_until(lambda: self.listing.is_of_this_logon)
            await self._exposure.list_earlier_orders(set(self.shards), self.listing.symbols_by_shard)

    async def _list_own_orders(self, instrument: str | None) -> list[Json] | None:
        with contextlib.suppress(Invalid, Refused):
            return (await self._ask_once({"type": "open_orders", "own_session": True, "instrument": instrument}))[0]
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
            if self._feed or self._questions or self.outbox.is_busy():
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
            offset_ns = max(offset_ns, self._clock_offset_ns - (now_ns - self._clock_read_ns) // _DRIFT_PARTS)
        self._clock_offset_ns, self._clock_read_ns = offset_ns, now_ns

    def _on_left(self) -> None:
        if self._socket:
            self._lost_at = time.monotonic()
        self._socket = self._clock_offset_ns = None
        if self._held:
            self._held.clear()  # The cursors don't cover them, so they come again.
        self.outbox.on_disconnect()
        for question in self._questions.values():
            question.end(None)

    def _on_accepted(self, gateway: Endpoint, socket: WebSocket, message: Json) -> None:
        log.info("connected to %s in %s", gateway, message["site"])
        self.logon["venue_id"] = message["venue_id"]
        if self.number and (start := self.reports.on_accepted(message)):
            socket.send(json.dumps(start))
        self._finder.on_accepted()
        self._watch.on_accepted(gateway, message)
        self._on_busy(socket)
        self._socket = socket
        self._answer_offer()
        self.shards, self._refusal = range(message["shard_count"]), ""
        self.listing.is_of_this_logon = False
        self.save_points.on_progress()
        self.outbox.on_logon()
        self._reached_at = time.monotonic()
        self._subscribe()
        self._announce()

    def _answer_offer(self) -> None:
        if self._socket and (answer := self._generations.answer_to_offer()):
            self._socket.send(json.dumps(answer))
            self._announce()

    def _on_message(self, message: Json) -> None:
        feed = self._feed if self._feed_started else None
        match message["type"]:
            case "ack" | "fill" | "restated" | "bust":
                if message["type"] == "ack":
                    self.outbox.before_ack(message)
                self._exposure.on_report(message)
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
                raise Refused("another client has taken the session over")
            case "close":
                raise (Refused if self._is_final(message) else ConnectionError)(message["reason"])
            case _ if self._feed and message.get("request") == self._feed_request:
                self._on_feed_answer(self._feed, message)
            case "instruments" if self._feed and message["request"] == self._listing_request:
                self._on_listing(self._feed, message)
            case _ if "request" in message:
                self._on_answer(message)

    def _is_final(self, close: Json) -> bool:
        match close["cause"]:
            case "bad_key" if not self._socket:
                self._finder.on_key_refused(close["reason"])
                return False
            case "unavailable" if not self._socket:
                self._refusal = close["reason"]
            case "malformed":
                return not self._handed_over  # Only the logon's own settings can be at fault for good.
        return close["cause"] in ("bad_key", "bad_cursor", "superseded")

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
            self.save_points.end()  # The cursors may cover a report that couldn't be decoded.
            raise

    def _on_heartbeat(self, shards: list[Json], feed: Feed | None) -> None:
        self.guarded_shards = frozenset(shard["shard"] for shard in shards if shard.get("guarded"))
        for shard in shards:
            if self._eras.setdefault(shard["shard"], shard["era"]) < shard["era"]:
                self._eras[shard["shard"]] = shard["era"]
                self.listing.on_new_era()
            if feed:
                feed.on_heartbeat(shard)
        self._announce()
        if not all(shard["reachable"] for shard in shards):
            self._pings.on_busy()
        if better := self._watch.judge(shards):
            raise Moving(f"{better} reaches more of the shards that it needs")
        if any(shard["reachable"] for shard in shards):
            self._reached_at = time.monotonic()
        elif time.monotonic() - self._reached_at > _CUT_OFF_LIMIT_S:
            raise ConnectionError("it reaches no primary")

    def _on_answer(self, message: Json) -> None:
        if message["type"] in ("reject", "unknown"):
            self._finder.last_problem = message.get("cause", "no answer from the primary")
        if message.get("try_site"):
            self._watch.on_other_site_suggested()
        if question := self._questions.get(message["request"]):
            question.parts.append(message)
            if message.get("last", True):
                question.end(message)
        else:
            self.outbox.on_answer(message)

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
            self._listing_request = self.send({"type": "instruments"})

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
            self._feed_request = self.send(self._feed.restart())

    def _announce(self) -> None:
        self.outbox.on_news()
        self._changed.set()
        self._changed = asyncio.Event()


def _parse(text: str) -> Json:
    try:
        message: Json = json.loads(text)
    except ValueError:
        raise ConnectionError("it sent a message that is not JSON") from None
    return message
