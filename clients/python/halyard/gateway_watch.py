"""Watches other gateways, over connections with no session, for one that reaches more of the shards that count."""

import asyncio
import contextlib
import json
import math
import random
import ssl
import time
from collections.abc import Sequence
from dataclasses import dataclass

from .exposure import Exposure
from .finder import dial
from .messages import Json
from .websocket import Endpoint

# Longer than a takeover, which no other gateway would get through sooner.
_TROUBLE_S = 0.5
# How much sooner one site may learn of a primary's loss, or of its successor, than another.
_SKEW_S = 0.05
_FRESH_S = 0.3
# A farther site that reaches every shard with orders is heard within this, and then none need checking.
_FIRST_CHECK_S = 0.2
_SHORTEST_CHECK_PAUSE_S = 1.0
_PING_INTERVAL_S = 1


@dataclass
class _Sighting:
    reached: frozenset[int] = frozenset()
    heard_at: float = -math.inf
    better_since: float = math.inf


class GatewayWatch:
    """With cancel-on-disconnect it always watches a gateway in each other site: waking an idle one takes too long."""

    def __init__(self, gateways: Sequence[Endpoint], tls: ssl.SSLContext, logon: Json, exposure: Exposure) -> None:
        self._exposure = exposure
        self._gateways = gateways
        self._tls = tls
        self._key = logon["key"]
        self._hurried = bool(logon.get("cancel_on_disconnect_ms"))
        self._current = gateways[0]
        self._accepted: Json = {}
        self._sites: dict[Endpoint, str] = {}
        self._watches: dict[Endpoint, asyncio.Task[None]] = {}
        self._sightings: dict[Endpoint, _Sighting] = {}
        self._short_since = self._next_check_at = math.inf
        self._suggested = self._troubled = False

    def on_accepted(self, gateway: Endpoint, accepted: Json) -> None:
        self._current, self._accepted = gateway, accepted
        self._sites[gateway] = accepted["site"]
        self._short_since = self._next_check_at = math.inf
        self._suggested = self._troubled = False

    def on_other_site_suggested(self) -> None:
        self._suggested = True

    def judge(self, shards: list[Json]) -> Endpoint | None:
        """Takes each heartbeat of the current gateway. Returns the gateway to move to, if it is time."""
        now, reached = time.monotonic(), _reached(shards)
        reach = len(reached)
        if reach >= self._accepted.get("shard_count", len(shards)):
            self._short_since, self._next_check_at, self._suggested = math.inf, math.inf, False
        else:
            self._short_since = min(self._short_since, now)
        cut_off = reach < len(shards) and (self._hurried or self._suggested)
        self._troubled = cut_off or now - self._short_since >= _TROUBLE_S
        for gateway in self._gateways:
            if gateway not in self._watches and self._is_wanted(gateway):
                self._watches[gateway] = asyncio.create_task(self._watch(gateway))
        worth_of = self._exposure.worth_of
        for sighting in self._sightings.values():
            is_better = self._troubled and worth_of(sighting.reached) > worth_of(reached)
            sighting.better_since = min(sighting.better_since, now) if is_better else math.inf
        for gateway in self.live_gateways():
            # Each has spoken since it could have learned what the other knew.
            sighting = self._sightings[gateway]
            if min(now - sighting.better_since, sighting.heard_at - self._short_since) >= _SKEW_S:
                return gateway
        if self._troubled:
            self._check_exposure(reached, now)
        return None

    def live_gateways(self) -> list[Endpoint]:
        """The best come first, and among equals the nearest."""
        now = time.monotonic()
        reached = {other: seen.reached for other, seen in self._sightings.items() if seen.heard_at > now - _FRESH_S}
        live = [gateway for gateway in self._gateways if reached.get(gateway) and gateway != self._current]
        return sorted(live, key=lambda gateway: self._exposure.worth_of(reached[gateway]), reverse=True)

    def close(self) -> None:
        for watch in self._watches.values():
            watch.cancel()

    def _check_exposure(self, reached: frozenset[int], now: float) -> None:
        """If the client stays for some orders at the cost of others, it makes sure of the former, ever more rarely."""
        others = (self._sightings[gateway] for gateway in self.live_gateways())
        rivals = [other for other in others if self._exposure.has_orders_on(other.reached - reached)]
        if not rivals or any(rival.better_since < math.inf for rival in rivals):
            return
        if self._next_check_at == math.inf:
            self._next_check_at = now + _FIRST_CHECK_S
        elif now >= self._next_check_at:
            self._next_check_at = now + max(_SHORTEST_CHECK_PAUSE_S, now - self._short_since)
            for rival in rivals:
                self._exposure.doubt(reached - rival.reached)

    def _is_wanted(self, gateway: Endpoint) -> bool:
        if gateway == self._current or not (self._troubled or self._hurried):
            return False
        watched_sites = {self._sites[other] for other in (self._current, *self._sightings) if other != gateway}
        return self._troubled or self._sites.get(gateway) not in watched_sites

    async def _watch(self, gateway: Endpoint) -> None:
        try:
            with contextlib.suppress(OSError, ValueError):
                return await self._follow(gateway)
            await asyncio.sleep(random.uniform(0.5, 1))
        finally:
            del self._watches[gateway]

    async def _follow(self, gateway: Endpoint) -> None:
        socket = await dial(gateway, self._tls)
        try:
            socket.send(json.dumps({"type": "logon", "key": self._key, "session": 0}))
            accepted = json.loads(await socket.receive())
            if accepted["type"] != "logon_accepted" or accepted["venue_id"] != self._accepted["venue_id"]:
                raise ConnectionError("it would not take the session")
            self._sites[gateway] = accepted["site"]
            sighting = self._sightings[gateway] = _Sighting()
            pinged_at = time.monotonic()
            while self._is_wanted(gateway):
                message = json.loads(await socket.receive())
                if message["type"] == "heartbeat":
                    sighting.reached, sighting.heard_at = _reached(message["shards"]), time.monotonic()
                if time.monotonic() - pinged_at > _PING_INTERVAL_S:
                    pinged_at = time.monotonic()
                    socket.send('{"type":"ping"}')
        finally:
            self._sightings.pop(gateway, None)
            socket.close()


def _reached(shards: list[Json]) -> frozenset[int]:
    return frozenset(shard["shard"] for shard in shards if shard["reachable"])
