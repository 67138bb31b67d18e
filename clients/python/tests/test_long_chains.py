"""A run of failed actions may have more IDs than one request can tell."""

import asyncio
import unittest
from unittest import mock

from halyard import Ack, Client, Invalid, Rejected
from halyard.messages import Json

from .scripted import ScriptedGateway


class LongChainTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        self.gateway = await self.enterAsyncContext(ScriptedGateway("north"))
        self.gateway.on_request = self.answer
        self.client = await self.enterAsyncContext(Client([self.gateway.url], "key", 1, patience_s=9, silence_s=9))
        # The first ID of the order that each sequenced ID leads to.
        self.orders = {"a0": "a0"}

    def answer(self, request: Json) -> None:
        earlier_ids = request.get("earlier_ids", [])
        chain = [request["ref_id"], *earlier_ids, request.get("first_id")]
        *names, first_id = [name for name in chain if name]
        if len(earlier_ids) > 32 or any(self.orders.get(name, first_id) != first_id for name in names):
            self.gateway.send({"type": "invalid", "request": request["request"], "reason": "ambiguous"})
        else:
            self.gateway.report("ack", client_id=request["client_id"], ref_id=first_id, fill_count=0)

    async def fail_replaces(self, count: int) -> None:
        with mock.patch("halyard.session.Session.socket_for", return_value=None):
            for n in range(count):
                with self.assertRaises(Rejected):
                    await self.client.replace(1, "X", f"a{n}", 1, 1, client_id=f"a{n + 1}")

    async def test_no_request_reaches_the_first_order_if_any_id_has_gone_to_another(self) -> None:
        for reused in ("a99", "a70", "a69", "a35", "a1"):
            self.orders = {"a0": "a0", reused: "z"}
            await self.fail_replaces(100)
            with self.subTest(reused), self.assertRaises(Invalid):
                await self.client.cancel(1, "X", "a100")

    async def test_otherwise_it_does_and_cleared_ids_are_not_asked_about_again(self) -> None:
        await self.fail_replaces(100)
        self.orders["a50"] = "a0"

        acks = [await self.client.replace(1, "X", "a100", 1, 1), await self.client.cancel(1, "X", "a100")]

        self.assertEqual([ack.ref_id for ack in acks], ["a0", "a0"])
        self.assertEqual(len(self.gateway.requests), 4 + len(acks))

    async def test_ids_that_the_reports_show_to_be_the_orders_own_need_no_check(self) -> None:
        await self.fail_replaces(100)
        for n in range(1, 90):
            self.orders[f"a{n}"] = "a0"
            self.gateway.report("ack", client_id=f"a{n}", ref_id="a0", fill_count=0)
        await self.client.instruments()  # Its answer comes behind those reports.

        await self.client.cancel(1, "X", "a100", client_id="c")

        self.assertEqual(self.gateway.ids(), ["c"])

    async def test_an_action_whose_check_is_in_doubt_is_not(self) -> None:
        await self.fail_replaces(40)
        self.gateway.on_request = lambda request: self.gateway.send({**request, "type": "unknown"})

        with self.assertRaises(Rejected):
            await self.client.replace(1, "X", "a40", 1, 1)

    async def test_a_replace_is_not_sent_behind_a_call_that_passed_its_check(self) -> None:
        await self.fail_replaces(40)
        self.gateway.on_request = lambda request: self.gateway.ack(request["client_id"])

        calls = self.client.replace(1, "X", "a40", 1, 1, client_id="r"), self.client.new(1, "X", "buy", 1, 1)
        ends = await asyncio.gather(*calls, return_exceptions=True)

        self.assertEqual([type(end) for end in ends], [Rejected, Ack])
        self.assertNotIn("r", self.gateway.ids())

    async def test_a_cancel_that_names_a_replace_during_its_check_reaches_the_order(self) -> None:
        await self.fail_replaces(40)

        replace = asyncio.ensure_future(self.client.replace(1, "X", "a40", 1, 1, client_id="r"))
        await asyncio.sleep(0)
        ack = await self.client.cancel(1, "X", "r")
        await asyncio.gather(replace, return_exceptions=True)

        self.assertEqual(ack.ref_id, "a0")

    async def test_a_run_that_is_too_long_to_remember_is_invalid(self) -> None:
        with mock.patch("halyard.overtaking._REMEMBERED_IDS", 50):
            await self.fail_replaces(52)

        with self.assertRaisesRegex(Invalid, "first ID"):
            await self.client.cancel(1, "X", "a52")
        self.assertEqual(self.gateway.requests, [])
