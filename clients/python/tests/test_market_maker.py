"""The example program, beside a scripted gateway."""

import asyncio
import os
import sys
import unittest
from pathlib import Path

from halyard.messages import Json

from .scripted import ScriptedGateway, until

FOLDER = Path(__file__).parents[1]


class MarketMakerTest(unittest.IsolatedAsyncioTestCase):
    async def test_a_bust_leaves_its_inventory(self) -> None:
        gateway = await self.enterAsyncContext(ScriptedGateway("north"))

        def answer(request: Json) -> None:
            if request["type"] == "mass_cancel":
                gateway.send(request | {"type": "mass_cancelled", "cancelled": 0})
            else:
                gateway.ack(request["client_id"], outcome="rested")

        gateway.on_request = answer
        arguments = "examples/market_maker.py", gateway.url, "--account=1", "--instrument=X"
        environment = os.environ | {"HALYARD_KEY": "key", "PYTHONPATH": str(FOLDER)}
        maker = await asyncio.create_subprocess_exec(
            sys.executable, "-B", *arguments, cwd=FOLDER, env=environment, stdout=asyncio.subprocess.PIPE
        )
        try:
            await until(lambda: len(gateway.requests) >= 3, 60)
            for kind, quantity in (("fill", 3), ("bust", 3), ("fill", 20)):
                gateway.report(kind, client_id="old", side="buy", price=99, quantity=quantity, maker=True)
            # Only the last fill is enough to move its prices.
            await until(lambda: any(request["type"] == "cancel" for request in gateway.requests), 60)
        finally:
            maker.terminate()
            log = (await maker.communicate())[0].decode()

        self.assertIn("stopped with inventory 20\n", log)
