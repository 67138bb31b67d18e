"""One session, kept logged on at whichever gateway works. It matches answers to requests."""

import asyncio
import contextlib
import itertools
import json
import logging
import random
import ssl
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field

from .errors import Invalid, Refused
from .messages import Ack, Fill, Json
from .streams import Feed, Reports
from .websocket import Endpoint, WebSocket

_log = logging.getLogger("halyard")

_LOGON_LIMIT_S = 2.0
_PING_INTERVAL_S = 0.25
# Longer than a takeover, which no other gateway would get through sooner.
_CUT_OFF_LIMIT_S = 1.0
_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 0.01, 0.25
_FINAL_CAUSES = ("bad_key", "bad_cursor", "superseded", "malformed")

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
    ) -> None:
        self.reports = Reports(self._on_ack, on_report)
        self.logon = logon
        self.last_problem = "no gateway has answered"
        self._gateways = gateways
        self._tls = tls
        self._silence_s = silence_s
        self._socket: WebSocket | None = None
        self._changed = asyncio.Event()
        self._failure: Refused | None = None
        self._numbers = itertools.count(1)
        self._attempts: dict[str, _Attempt] = {}
        self._by_name: dict[ActionName, list[_Attempt]] = {}
        self._feed: Feed | None = None
        self._feed_request = ""
        self._feed_started = False
        self._reached_at = 0.0
        self._clock_offset_ns: int | None = None  # The gateway's clock less this machine's.

    async def run(self) -> None:
        """Ends when it is cancelled or refused, or when a listener raises."""
        try:
            for tried, gateway in enumerate(itertools.cycle(self._gateways), 1):
                try:
                    await self._visit(gateway)
                except OSError as problem:
                    self.last_problem = f"{gateway}: {str(problem) or 'it went silent'}"
                    _log.info("left %s", self.last_problem)
                if tried % len(self._gateways) == 0:
                    await asyncio.sleep(random.uniform(0.05, 0.15))
        except Refused as refusal:
            self._failure = refusal
        except Exception as problem:
            self._failure = Refused(f"the client stopped on {problem!r}")
            _log.exception("stopped")
        finally:
            self._failure = self._failure or Refused("the client is closed")
            self._announce()

    async def wait_until(self, condition: Callable[[], bool]) -> WebSocket:
        while not self._failure:
            if self._socket and condition():
                return self._socket
            await self._changed.wait()
        raise self._failure

    def socket_for(self, shard: int) -> WebSocket | None:
        """Without a cursor, a broken connection could lose an action's reports for good."""
        if self._failure:
            raise self._failure
        return self._socket if shard in self.reports.cursors else None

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

    async def await_ack(self, name: ActionName, limit_s: float | None) -> Ack | None:
        """Sends nothing. The report stream may bring the ack of an attempt in doubt."""
        with self._listening(name) as attempt:
            await asyncio.wait([attempt.outcome], timeout=limit_s)
            outcome = attempt.outcome.result() if attempt.outcome.done() else None
            return outcome if isinstance(outcome, Ack) else None

    def follow(self, feed: Feed) -> None:
        self._feed = feed
        self._subscribe()

    async def attempt(self, socket: WebSocket, request: Json, name: ActionName | None = None) -> Answer | Setback:
        number = str(next(self._numbers))
        with self._listening(name) as attempt:
            self._attempts[number] = attempt
            try:
                socket.send(json.dumps({**request, "request": number}))
                return await attempt.outcome
            finally:
                del self._attempts[number]

    @contextlib.contextmanager
    def _listening(self, name: ActionName | None) -> Iterator[_Attempt]:
        attempt = _Attempt()
        if name:
            self._by_name.setdefault(name, []).append(attempt)
        try:
            yield attempt
        finally:
            if name:
                self._by_name[name].remove(attempt)
                if not self._by_name[name]:
                    del self._by_name[name]

    async def _visit(self, gateway: Endpoint) -> None:
        async with asyncio.timeout(_LOGON_LIMIT_S):
            socket = await WebSocket.connect(gateway, "/v1/stream", self._tls)
        try:
            socket.send(json.dumps({**self.logon, "cursors": self.reports.cursors.to_json()}))
            pinged_at = 0.0
            while True:
                async with asyncio.timeout(self._silence_s if self._socket else _LOGON_LIMIT_S):
                    message = json.loads(await socket.receive())
                if "clock_ns" in message:
                    self._clock_offset_ns = int(message["clock_ns"]) - time.monotonic_ns()
                if message["type"] == "logon_accepted":
                    _log.info("connected to %s in %s", gateway, message["site"])
                    self._on_accepted(socket, message)
                else:
                    self._on_message(message)
                if time.monotonic() - pinged_at > _PING_INTERVAL_S:
                    pinged_at = time.monotonic()
                    socket.send('{"type":"ping"}')
        finally:
            socket.close()
            self._socket = self._clock_offset_ns = None
            for attempt in self._attempts.values():
                attempt.settle(Setback())

    def _on_accepted(self, socket: WebSocket, message: Json) -> None:
        self.logon["venue_id"] = message["venue_id"]
        self._socket = socket
        self._reached_at = time.monotonic()
        self._subscribe()
        self._announce()

    def _on_message(self, message: Json) -> None:
        feed = self._feed if self._feed_started else None
        match message["type"]:
            case "ack" | "fill":
                self.reports.on_message(message)
            case "heartbeat":
                self._on_heartbeat(message["shards"], feed)
            case "snapshot" if feed:
                feed.on_snapshot(message)
            case "snapshot_statuses" if feed:
                feed.on_snapshot_statuses(message)
            case "status_change" if feed:
                feed.on_status_change(message)
            case "update" if feed:
                feed.on_update(message)
            case "close":
                raise (Refused if message["cause"] in _FINAL_CAUSES else ConnectionError)(message["reason"])
            case _ if self._feed and message.get("request") == self._feed_request:
                self._on_feed_answer(self._feed, message)
            case _ if message.get("request") in self._attempts:
                self._on_answer(self._attempts[message["request"]], message)

    def _on_heartbeat(self, shards: list[Json], feed: Feed | None) -> None:
        for shard in shards:
            self.reports.on_heartbeat(shard)
            if feed:
                feed.on_heartbeat(shard)
        self._announce()
        if any(shard["reachable"] for shard in shards):
            self._reached_at = time.monotonic()
        elif time.monotonic() - self._reached_at > _CUT_OFF_LIMIT_S:
            raise ConnectionError("it reaches no primary")

    def _on_answer(self, attempt: _Attempt, message: Json) -> None:
        match message["type"]:
            case "invalid":
                attempt.settle(Invalid(message["reason"]))
            case "reject" | "unknown":
                self.last_problem = message.get("cause", "no answer from the primary")
                cause = message["cause"] if message["type"] == "reject" else None
                attempt.settle(Setback(cause, message.get("retry_after_ms", 0) / 1000))
                if message.get("try_site"):
                    raise ConnectionError(f"it is cut off from a primary that {message['try_site']} can reach")
            case _:
                attempt.parts.append(message)
                if message.get("last", True):
                    attempt.settle(attempt.parts)

    def _on_ack(self, ack: Ack) -> None:
        for attempt in self._by_name.get((ack.account, ack.instrument.upper(), ack.client_id or ""), []):
            attempt.settle(ack)

    def _on_feed_answer(self, feed: Feed, message: Json) -> None:
        if message["type"] == "subscribed":
            self._feed_started = True
        elif message["type"] == "reject":
            raise ConnectionError("it can't start the feed")
        elif feed.forget():
            self._subscribe()
        else:
            raise Refused(message["reason"])

    def _subscribe(self) -> None:
        self._feed_started = False
        if self._feed and self._socket:
            self._feed_request = str(next(self._numbers))
            self._socket.send(json.dumps({**self._feed.restart(), "request": self._feed_request}))

    def _announce(self) -> None:
        self._changed.set()
        self._changed = asyncio.Event()
