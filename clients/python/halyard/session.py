"""One session, kept logged on at whichever gateway works. It sends each request until it has a final answer."""

import asyncio
import itertools
import json
import logging
import random
import ssl
import time
from collections.abc import Callable, Sequence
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
_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 0.01, 0.5
_FINAL_CAUSES = ("bad_key", "bad_cursor", "superseded", "malformed")

# Account, instrument in upper case, and client ID.
ActionName = tuple[int, str, str]
Answer = Ack | list[Json]


@dataclass(eq=False)
class _Attempt:
    parts: list[Json] = field(default_factory=list)
    # The answer, or how many seconds to wait before the next attempt.
    outcome: asyncio.Future[Answer | float] = field(default_factory=asyncio.Future)

    def settle(self, outcome: Answer | float | Exception) -> None:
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

    async def run(self) -> None:
        """Ends when it is cancelled or refused, or when a listener raises."""
        try:
            for tried, gateway in enumerate(itertools.cycle(self._gateways), 1):
                try:
                    await self._visit(gateway)
                except (OSError, EOFError) as problem:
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

    async def ask(self, request: Json, name: ActionName | None = None) -> Answer:
        pause_s = _FIRST_PAUSE_S
        while True:
            socket = await self.wait_until(lambda: True)
            outcome = await self._attempt(socket, request, name)
            if not isinstance(outcome, float):
                return outcome
            await asyncio.sleep(max(outcome, pause_s * random.uniform(0.5, 1)))
            pause_s = min(2 * pause_s, _LONGEST_PAUSE_S)

    def follow(self, feed: Feed) -> None:
        self._feed = feed
        self._subscribe()

    async def _attempt(self, socket: WebSocket, request: Json, name: ActionName | None) -> Answer | float:
        number = str(next(self._numbers))
        attempt = self._attempts[number] = _Attempt()
        if name:
            self._by_name.setdefault(name, []).append(attempt)
        try:
            socket.send(json.dumps({**request, "request": number}))
            return await attempt.outcome
        finally:
            del self._attempts[number]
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
            self._socket = None
            for attempt in self._attempts.values():
                attempt.settle(0.0)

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
                attempt.settle(message.get("retry_after_ms", 0) / 1000)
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
