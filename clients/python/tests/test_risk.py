"""What a risk change returns."""

import unittest

from halyard.messages import Json
from halyard.risk import Risk


async def answer_as_a_repeat(request: Json) -> list[Json]:
    return [{"repeat": True}]


class RiskTest(unittest.IsolatedAsyncioTestCase):
    async def test_only_an_id_of_the_callers_can_be_a_repeat(self) -> None:
        risk = Risk(answer_as_a_repeat)

        self.assertEqual([await risk.block(1), await risk.block(1, client_id="used")], [True, False])
