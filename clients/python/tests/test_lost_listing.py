"""A feed that names a symbol whose listing was lost with a shard's history."""

import unittest
from unittest import mock

from halyard import Client
from halyard.messages import Json

from .scripted import LISTING, ScriptedGateway, until

BOTH = [*LISTING, dict(LISTING[0], instrument="Y")]


class LostListingTest(unittest.IsolatedAsyncioTestCase):
    async def test_the_feed_goes_on_without_it_until_it_is_listed_again(self) -> None:
        self.enterContext(mock.patch.multiple("halyard.session", _RESUBSCRIBE_S=0, _RELISTING_S=0, create=True))
        self.enterContext(self.assertLogs("halyard", "WARNING"))
        gateway = await self.enterAsyncContext(ScriptedGateway("north"))
        followed: list[list[str]] = []

        def answer(request: Json) -> None:
            if set(request["instruments"]) <= {entry["instrument"] for entry in gateway.listing}:
                followed.append(request["instruments"])
                gateway.send({**request, "type": "subscribed"})
            else:
                gateway.send({**request, "type": "invalid", "reason": "there is no such instrument"})

        gateway.listing, gateway.on_request = BOTH, answer
        async with Client([gateway.url], "key", 1, silence_s=9) as client:
            await client.subscribe(["X", "Y"], print)
            await until(lambda: followed)
            gateway.listing = LISTING
            gateway.drop()
            await until(lambda: len(followed) == 2)
            gateway.listing = BOTH
            await until(lambda: len(followed) == 3)

        self.assertEqual(followed, [["X", "Y"], ["X"], ["X", "Y"]])
