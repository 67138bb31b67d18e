"""What a risk change returns."""

import asyncio
import unittest
from unittest import mock

from halyard import Client, Invalid, Rejected, Unanswered
from halyard.messages import Json

from .scripted import Peer, ScriptedGateway, until


class RiskTest(unittest.IsolatedAsyncioTestCase):
    async def test_its_own_resend_is_no_repeat_but_a_second_call_is(self) -> None:
        gateway = await self.enterAsyncContext(ScriptedGateway("north"))

        def answer(request: Json) -> None:
            if (first := gateway.requests[0]) is request:
                return gateway.drop()
            gateway.send(request | {"type": "risk_changed", "repeat": request["attempt_tag"] != first["attempt_tag"]})

        gateway.on_request = answer
        async with Client([gateway.url], "key", 1, silence_s=9) as client:
            self.assertEqual([await client.risk.block(1, client_id="b") for _ in range(2)], [True, False])

    async def test_a_change_is_not_sent_again_behind_a_later_one_that_it_would_undo(self) -> None:
        gateway = await self.enterAsyncContext(ScriptedGateway("north"))

        def reject_the_first_two(request: Json) -> None:
            kind = "risk_changed" if gateway.requests[2:] else "reject"
            gateway.send(request | {"type": kind, "cause": "overload", "repeat": False})

        gateway.on_request = reject_the_first_two
        async with Client([gateway.url], "key", 1, silence_s=9) as client:
            calls = client.risk.unblock(1), client.risk.block(2), client.risk.block(1), client.risk.block(2)
            ends = await asyncio.gather(*calls, return_exceptions=True)

        self.assertEqual([type(end) for end in ends], [Unanswered, bool, bool, bool])

    async def test_nor_is_it_sent_late_for_the_first_time(self) -> None:
        gateway = await self.enterAsyncContext(ScriptedGateway("north"))
        gateway.on_request = lambda request: gateway.send(request | {"type": "risk_changed", "repeat": False})
        async with Client([gateway.url], "key", 1, silence_s=9) as client:
            later: list[asyncio.Task[bool]] = []
            unanswered: list[Peer] = []
            gateway.on_logon = unanswered.append
            gateway.drop()
            await until(lambda: unanswered)
            earlier = asyncio.create_task(client.risk.unblock(1))
            await asyncio.sleep(0)
            # The client logs this just before it wakes those that wait for a gateway.
            with mock.patch("halyard.session.log") as log:
                log.info.side_effect = lambda *_: later.append(asyncio.create_task(client.risk.block(1)))
                gateway.accept(unanswered[0])
                await until(lambda: later)
            ends = await asyncio.gather(earlier, *later, return_exceptions=True)

        self.assertEqual([request["change"] for request in gateway.requests], ["block"])
        self.assertEqual([type(end) for end in ends], [Rejected, bool])

    async def test_one_in_doubt_stays_so_if_its_resend_is_invalid(self) -> None:
        gateway = await self.enterAsyncContext(ScriptedGateway("north"))

        def answer(request: Json) -> None:
            gateway.send(request | {"type": "invalid" if gateway.requests[1:] else "unknown", "reason": "the account"})

        gateway.on_request = answer
        async with Client([gateway.url], "key", 1, silence_s=9) as client:
            with self.assertRaises(Unanswered):
                await client.risk.block(1)
            with self.assertRaises(Invalid):
                await client.risk.block(1)
