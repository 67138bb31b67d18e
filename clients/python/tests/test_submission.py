"""What a caller hears, and how soon, from a scripted gateway."""

import asyncio
import json
import time
import unittest
from collections.abc import Callable
from unittest import mock

from halyard import Client, Rejected, Unanswered
from halyard.messages import Json
from halyard.websocket import WebSocket

CLOCK_AHEAD_NS = 5_000_000_000_000
LISTING = [{"instrument": "X", "id": 1, "shard": 0, "tick": "1", "lot": "1"}]
REJECT = {"type": "reject", "cause": "overload", "retry_after_ms": 20}


class ScriptedSocket:
    def __init__(self) -> None:
        self.actions: list[Json] = []
        self.answer: Callable[[], Json | None] = lambda: None
        self.unsent = 0
        self._inbox: asyncio.Queue[Json] = asyncio.Queue()

    def send(self, text: str) -> None:
        request = json.loads(text)
        if request["type"] == "logon":
            self._inbox.put_nowait({"type": "generation_offer", "generation": "1"})
            venue = {"venue_id": "1", "shard_count": 1, "first_logon": "first"}
            self._inbox.put_nowait({"type": "logon_accepted", "site": "north", **venue})
        elif request["type"] == "instruments":
            self._inbox.put_nowait({"type": "instruments", "request": request["request"], "instruments": LISTING})
        elif request["type"] not in ("ping", "generation", "barrier"):
            self.actions.append(request)
            if answer := self.answer():
                self._inbox.put_nowait(answer | {"request": request["request"]})

    def has_message(self) -> bool:
        return False

    async def receive(self) -> bytes:
        try:
            async with asyncio.timeout(0.05):
                message = await self._inbox.get()
        except TimeoutError:
            shards = [{"shard": 0, "era": 0, "report_position": "0", "reachable": True}]
            clock_ns = str(time.monotonic_ns() + CLOCK_AHEAD_NS)
            message = {"type": "heartbeat", "shards": shards, "clock_ns": clock_ns, "silence_ms": 0}
        return json.dumps(message).encode()

    def allow_silence(self, silence_s: float) -> None:
        pass

    def unsent_bytes(self) -> int:
        return self.unsent

    def close(self) -> None:
        pass


class SubmissionTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        self.gateway = ScriptedSocket()
        self.enterContext(mock.patch.object(WebSocket, "connect", mock.AsyncMock(return_value=self.gateway)))
        self.client = await self.enterAsyncContext(Client(["http://127.0.0.1:1"], "key", 1))

    async def test_a_rejected_order_comes_back_at_once(self) -> None:
        self.gateway.answer = lambda: REJECT
        with self.assertRaises(Rejected) as raised:
            await self.client.new(1, "X", "buy", 1, 1, client_id="a")
        with self.assertRaises(Rejected):
            await self.client.replace(1, "X", "a", 2, 2)

        rejected = raised.exception
        self.assertEqual((rejected.cause, rejected.client_id, rejected.retry_after_s), ("overload", "a", 0.02))
        self.assertEqual(len(self.gateway.actions), 2)

    async def test_a_reject_has_its_cause(self) -> None:
        self.gateway.answer = lambda: REJECT | {"cause": "recovering"}
        with self.assertRaises(Rejected) as raised:
            await self.client.new(1, "X", "buy", 1, 1)

        self.assertEqual(raised.exception.cause, "recovering")

    async def test_a_rejected_cancel_is_sent_again_for_under_two_seconds(self) -> None:
        self.gateway.answer = lambda: REJECT
        with self.assertRaises(Rejected):
            async with asyncio.timeout(2):
                await self.client.cancel(1, "X", "a")
        self.assertGreater(len(self.gateway.actions), 5)

    async def test_an_order_in_doubt_is_resent_only_with_its_first_deadline(self) -> None:
        self.gateway.answer = lambda: {"type": "unknown"} if len(self.gateway.actions) == 1 else REJECT
        start_ns = time.monotonic_ns() + CLOCK_AHEAD_NS
        with self.assertRaises(Unanswered):
            async with asyncio.timeout(2):
                await self.client.new(1, "X", "buy", 1, 1)

        self.assertGreater(len(self.gateway.actions), 5)
        for attempt in self.gateway.actions:
            self.assertAlmostEqual((int(attempt["deadline_ns"]) - start_ns) / 1e9, 1.5, delta=0.1)

    async def test_a_reduce_has_a_deadline(self) -> None:
        self.gateway.answer = lambda: REJECT
        with self.assertRaises(Rejected):
            await self.client.reduce(1, "X", "a", 1)
        self.assertIn("deadline_ns", self.gateway.actions[0])

    async def test_silence_ends_as_unknown_within_two_seconds(self) -> None:
        with self.assertRaises(Unanswered):
            async with asyncio.timeout(2):
                await self.client.new(1, "X", "buy", 1, 1)

    async def test_a_full_socket_rejects_at_once(self) -> None:
        self.gateway.unsent = 5 << 20
        with self.assertRaisesRegex(Rejected, "overload"):
            await self.client.new(1, "X", "buy", 1, 1)
        self.assertEqual(self.gateway.actions, [])
