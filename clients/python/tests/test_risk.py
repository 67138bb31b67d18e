"""What a risk change returns."""

import unittest

from halyard import Client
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
