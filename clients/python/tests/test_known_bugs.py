"""What the client should do and doesn't yet. journal/python-outbox.md says why."""

import unittest

from halyard import Quote, Rejected

from .calling import CallingTest


class KnownBugsTest(CallingTest):
    @unittest.expectedFailure
    async def test_a_barrier_shows_that_a_mass_quote_was_lost(self) -> None:
        ends = await self.send(self.client.mass_quote(1, [Quote(instrument="X", bid_price=1, bid_quantity=1)]))

        self.gateway.drop()

        await self.assert_end_as(ends, Rejected)
