"""Which orders the client forgets when it checks them."""

import asyncio
import unittest

from halyard.exposure import _PILE, Exposure
from halyard.messages import Json


class ExposureTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        self.exposure = Exposure(True, self.list_shard_of)
        self.answer: asyncio.Future[list[Json] | None] = asyncio.Future()
        self.asked = 0
        self.addCleanup(asyncio.create_task(self.exposure.check_doubted()).cancel)

    async def list_shard_of(self, instrument: str | None) -> list[Json] | None:
        self.asked += 1
        return await self.answer

    async def rest(self, order_id: int) -> None:
        order = {"shard": 0, "instrument": "X", "order_id": str(order_id), "open_quantity": "1"}
        self.exposure.on_report({"kind": "new", "repeat": False, **order})
        await asyncio.sleep(0)

    async def pile_up(self) -> None:
        asyncio.get_running_loop().set_debug(False)
        for order_id in range(_PILE):
            await self.rest(order_id)

    async def list_orders(self, *order_ids: int) -> None:
        self.answer.set_result([{"orders": [{"instrument": "X", "order_id": str(each)}]} for each in order_ids])
        await asyncio.sleep(0)

    async def test_orders_whose_end_it_never_heard_do_not_pile_up(self) -> None:
        await self.pile_up()

        await self.list_orders(-1)

        self.assertFalse(self.exposure.has_orders_on({0}))

    async def test_an_order_that_is_newer_than_the_question_stays(self) -> None:
        await self.pile_up()
        await self.rest(_PILE)

        await self.list_orders(-1)

        self.assertTrue(self.exposure.has_orders_on({0}))

    async def test_open_orders_stay_and_are_not_checked_again_until_they_have_doubled(self) -> None:
        await self.pile_up()
        await self.list_orders(*range(_PILE))

        for order_id in range(_PILE, 2 * _PILE - 1):
            await self.rest(order_id)
        self.assertEqual(self.asked, 1)
        await self.rest(2 * _PILE)

        self.assertEqual(self.asked, 2)
