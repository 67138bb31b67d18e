"""Finds a gateway that answers, and tells a refusal that is final from one that isn't."""

import asyncio
import logging
import random
import ssl
from collections.abc import Sequence

from .errors import Refused
from .websocket import Endpoint, WebSocket

log = logging.getLogger("halyard")

LOGON_LIMIT_S = 2.0
# A session stays where it lands, so a gateway that is preferred for a reason gets longer.
_HEAD_START_S, _PREFERRED_HEAD_START_S = 0.1, 0.5
_MOST_PAUSES = 3


async def dial(gateway: Endpoint, tls: ssl.SSLContext) -> WebSocket:
    async with asyncio.timeout(LOGON_LIMIT_S):
        socket = await WebSocket.connect(gateway, "/v1/stream", tls)
    socket.silence_s = LOGON_LIMIT_S
    return socket


class Finder:
    def __init__(self, gateways: Sequence[Endpoint], tls: ssl.SSLContext) -> None:
        self.last_problem = "no gateway has answered"
        self._gateways = list(dict.fromkeys(gateways))
        self._tls = tls
        self._order = self._gateways
        self._head_start_s = _PREFERRED_HEAD_START_S
        self._key_refusal: str | None = None
        self._failed_since_refusal: set[Endpoint] = set()
        self._failed_dials = 0

    async def connect(self) -> tuple[Endpoint, WebSocket]:
        """Dials in order without waiting for the slow ones. Only the winner gets a logon."""
        waiting = [gateway for gateway in self._order if gateway not in self._failed_since_refusal]
        dials: dict[asyncio.Task[WebSocket], Endpoint] = {}
        try:
            while True:
                if waiting:
                    gateway = waiting.pop(0)
                    dials[asyncio.create_task(dial(gateway, self._tls))] = gateway
                limit_s = self._head_start_s if waiting else None
                done, _ = await asyncio.wait(dials, timeout=limit_s, return_when=asyncio.FIRST_COMPLETED)
                for task in [task for task in dials if task in done]:
                    gateway = dials.pop(task)
                    try:
                        return gateway, task.result()
                    except OSError as problem:
                        self._note(gateway, problem)
                        dials[asyncio.create_task(self._dial_again(gateway))] = gateway
        finally:
            for task in dials:
                task.cancel()
                task.add_done_callback(_close_loser)

    def on_accepted(self) -> None:
        self._failed_dials = 0
        self._key_refusal = None
        self._failed_since_refusal.clear()

    def on_key_refused(self, reason: str) -> None:
        """That gateway may only have an outdated venue file, so the others are asked too."""
        self._key_refusal = reason

    def on_left(self, gateway: Endpoint, problem: OSError, preferred: Sequence[Endpoint]) -> None:
        after = self._gateways.index(gateway) + 1
        self._order = list(dict.fromkeys([*preferred, *self._gateways[after:], *self._gateways[:after]]))
        self._head_start_s = _PREFERRED_HEAD_START_S if isinstance(problem, Moving) else _HEAD_START_S
        self._note(gateway, problem)

    async def _dial_again(self, gateway: Endpoint) -> WebSocket:
        """Each round in which all have failed lengthens the pause, so a gateway that comes back meets no storm."""
        rounds = self._failed_dials // len(self._gateways)
        self._failed_dials += 1
        await asyncio.sleep(min(1 + rounds, _MOST_PAUSES) * random.uniform(0.05, 0.15))
        return await dial(gateway, self._tls)

    def _note(self, gateway: Endpoint, problem: OSError) -> None:
        self.last_problem = f"{gateway}: {str(problem) or 'it went silent'}"
        log.info("left %s", self.last_problem)
        if self._key_refusal is not None:
            self._failed_since_refusal.add(gateway)
            if len(self._failed_since_refusal) == len(self._gateways):
                raise Refused(self._key_refusal)


class Moving(ConnectionError):
    """The client has found a better gateway."""


def _close_loser(dialling: asyncio.Task[WebSocket]) -> None:
    if not dialling.cancelled() and not dialling.exception():
        dialling.result().close()
