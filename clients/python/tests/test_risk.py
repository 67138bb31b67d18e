"""What a risk change returns."""

import asyncio
import unittest

from halyard import Client, Unanswered
from halyard.messages import Json

from .scripted import ScriptedGateway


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
