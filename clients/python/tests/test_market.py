"""Reports that the market's orders bring, and what an idle connection does."""

import asyncio
import unittest
from unittest import mock

from halyard import Ack, Client, Fill, Notice, Quote, Unanswered, pings
from halyard.streams import Feed

from .scripted import ScriptedGateway, until


class MarketTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        self.gateway = await self.enterAsyncContext(ScriptedGateway("north"))
        self.reports: list[Ack | Fill] = []
        self.client = await self.enterAsyncContext(Client([self.gateway.url], "key", 1, on_report=self.reports.append))

    async def test_a_cancel_among_an_orders_fills_loses_neither(self) -> None:
        call = asyncio.create_task(self.client.new(1, "X", "buy", 2, 5, client_id="a", self_trade="cancel_resting"))
        await until(lambda: self.gateway.requests)
        self.gateway.ack("a", fill_count=2)
        self.gateway.report("fill", maker=False)
        self.gateway.report("ack", client_id=None, ref_id="own", fill_count=0)
        self.gateway.report("fill", maker=False)

        self.assertEqual(len((await call).fills), 2)
        self.assertEqual([type(report) for report in self.reports], [Fill, Ack, Fill])

    async def test_a_mass_quote_in_doubt_is_not_sent_again(self) -> None:
        call = asyncio.create_task(self.client.mass_quote(1, [Quote(instrument="X")], client_id="q"))
        await until(lambda: self.gateway.requests)
        self.gateway.drop()

        with self.assertRaises(Unanswered):
            await call
        await until(lambda: len(self.gateway.sessions) == 2)
        self.assertEqual(self.gateway.ids(), ["q"])

    async def test_an_idle_client_polls_and_stays(self) -> None:
        with mock.patch.object(pings, "_IDLE_AFTER_S", 0):
            await until(lambda: self.gateway.sessions[0].polls)
            await asyncio.sleep(1.2)
        self.assertEqual(len(self.gateway.sessions), 1)


class PartsTest(unittest.TestCase):
    def test_a_resumed_feed_gives_a_notice_once(self) -> None:
        heard: list[Notice] = []
        feed = Feed([], print, None, heard.append)
        notice = {"shard": 0, "era": 0, "position": "7", "kind": "bust", "instrument": "X"}
        feed.on_notice(notice)
        self.assertEqual(feed.restart()["cursors"][0]["position"], 6)
        feed.on_notice(notice)
        feed.on_notice(notice | {"position": "8"})
        self.assertEqual(len(heard), 2)

    def test_a_short_grace_period_rules_polls_out(self) -> None:
        with mock.patch.object(pings, "_IDLE_AFTER_S", 0):
            hurried, idle = pings.Pings(0.5, 1000), pings.Pings(0.5, None)
            self.assertEqual({hurried.on_turn() for _ in range(8)}, {'{"type":"ping"}'})
            self.assertEqual([idle.on_turn() for _ in range(8)].count(None), 6)

    def test_each_silent_gateway_in_a_row_gets_longer(self) -> None:
        policy, allowed = pings.Pings(0.5, None), []
        with mock.patch("time.monotonic", return_value=1.0):
            for _ in range(3):
                policy.on_silent_gateway()
                allowed.append(policy.silence_s())
        self.assertEqual(allowed, [0.5, 1.0, 1.2])
