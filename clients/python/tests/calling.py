"""A client whose calls stay open until the test has its scripted gateway answer them."""

import asyncio
import unittest
from collections.abc import Coroutine
from typing import Any

from halyard import Ack, Client, Invalid, Rejected

from .scripted import LISTING, ScriptedGateway, until


class CallingTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        self.gateway = await self.enterAsyncContext(ScriptedGateway("north"))
        self.gateway.listing = [*LISTING, dict(LISTING[0], instrument="FAR", shard=1)]
        await self.connect()

    async def connect(self, **options: Any) -> None:
        options = {"patience_s": 20, "silence_s": 9, **options}
        self.client = await self.enterAsyncContext(Client([self.gateway.url], "key", 1, **options))

    async def send(self, *calls: Coroutine[Any, Any, object]) -> asyncio.Future[list[Any]]:
        count = len(self.gateway.requests) + len(calls)
        ends = asyncio.gather(*calls, return_exceptions=True)
        await until(lambda: len(self.gateway.requests) >= count)
        return ends

    async def break_and_ack(self, last_resend: str) -> list[str]:
        self.gateway.requests.clear()
        self.gateway.drop()
        await until(lambda: last_resend in self.gateway.ids())
        await self.settle()
        for client_id in self.gateway.ids():
            self.gateway.ack(client_id)
        return self.gateway.ids()

    async def settle(self) -> None:
        """The client reads all that it has been sent, and the gateway what that makes it send."""
        for _ in range(2):
            await self.client.instruments()

    def new(self, client_id: str, account: int = 1, symbol: str = "X") -> Coroutine[Any, Any, Ack]:
        return self.client.new(account, symbol, "buy", 1, 1, client_id=client_id)

    def replace(self, ref_id: str, client_id: str) -> Coroutine[Any, Any, Ack]:
        return self.client.replace(1, "X", ref_id, 1, 1, client_id=client_id)

    def cancel(self, ref_id: str, client_id: str) -> Coroutine[Any, Any, Ack]:
        return self.client.cancel(1, "X", ref_id, client_id=client_id)

    def answer(self, index: int, kind: str, **fields: object) -> None:
        request = self.gateway.requests[index]["request"]
        self.gateway.send({"type": kind, "request": request, "cause": "overload", "reason": "the tick", **fields})

    async def refused(self, call: Coroutine[Any, Any, Ack], kind: str = "reject") -> None:
        ends = await self.send(call)
        self.answer(-1, kind)
        self.assertIsInstance((await ends)[0], Invalid if kind == "invalid" else Rejected)

    async def acked(self, call: Coroutine[Any, Any, Ack], **fields: object) -> Ack:
        ends = await self.send(call)
        self.gateway.ack(self.gateway.ids()[-1], **fields)
        ack: Ack = (await ends)[0]
        return ack

    async def assert_end_as(self, ends: asyncio.Future[list[Any]], *kinds: type) -> None:
        self.assertEqual([type(end) for end in await ends], list(kinds))
