"""When the client moves, when it stops, and when it does neither."""

import asyncio
import json
import time
import unittest
from typing import Any
from unittest import mock

from halyard import Client, Cut, HistoryChanged, Invalid, Refused, Rejected, Snapshot, Unanswered, Update, messages
from halyard.streams import Feed

from .scripted import LISTING, Peer, ScriptedGateway, until

SUPERSEDED = {"type": "close", "cause": "superseded", "reason": "the session has logged on again"}
BAD_KEY = {"type": "close", "cause": "bad_key", "reason": "no firm has this key"}


class SessionTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        asyncio.get_running_loop().set_debug(False)
        sites = ("north", "north", "north", "south", "west")
        self.gateways = [await self.enterAsyncContext(ScriptedGateway(site)) for site in sites]
        self.north, self.south, self.west = self.gateways[0], self.gateways[3], self.gateways[4]
        self.urls = [gateway.url for gateway in self.gateways]

    async def connect(self, urls: list[str] | None = None, **options: Any) -> Client:
        return await self.enterAsyncContext(Client(urls or self.urls, "key", 1, **options))

    async def test_a_cut_stops_it_with_cursors_that_work(self) -> None:
        saved: list[str] = []
        client = await self.connect([self.north.url], on_save=saved.append)
        resume = {"resume_position": "40", "resume_report_number": "3", "resume_era": 1}
        cut = {"shard": 0, "position": "41", "time_micros": "7", **resume}
        self.north.send({"type": "close", "cause": "bad_cursor", "reason": "lost", "cuts": [cut]})

        with self.assertRaises(HistoryChanged) as raised:
            await client.wait_until_stopped()

        self.assertEqual(raised.exception.cuts, [Cut(0, 41, 7)])
        cursor = {"shard": 0, "position": 40, "report_number": 3, "era": 1, "seen": 41}
        self.assertIn(cursor, json.loads(raised.exception.resume_from)["cursors"])
        self.assertNotIn(cursor, json.loads(saved[-1])["cursors"])

    async def test_it_leaves_a_gateway_that_does_not_hear_it(self) -> None:
        await self.connect([self.north.url, self.south.url])
        self.north.silence_ms = 60_000  # It may have begun while the program was held up.

        await until(lambda: self.south.sessions)

    async def test_each_logon_has_a_higher_generation(self) -> None:
        await self.connect([self.north.url])
        self.north.drop()
        await until(lambda: len(self.north.sessions) == 2)

        self.assertLess(*self.north.generations)

    async def test_a_shared_session_has_no_generation(self) -> None:
        await self.connect([self.north.url], share_session=True)

        self.assertTrue(self.north.sessions)
        self.assertEqual(self.north.generations, [])
        self.assertTrue(self.north.logons[0]["shares_session"])

    async def test_any_later_generation_stops_it(self) -> None:
        for message in ({"type": "later_generation", "generation": str(2**62)}, SUPERSEDED):
            client = await self.connect([self.north.url])
            self.north.send(message)
            with self.assertRaises(Refused):
                await asyncio.wait_for(client.wait_until_stopped(), 10)

    async def test_until_the_offer_it_only_cancels_and_each_logon_asks_again(self) -> None:
        self.north.offers = False
        self.north.on_request = lambda request: self.north.ack(request["client_id"], origin="own")
        client = await self.connect([self.north.url])
        with self.assertRaises(Rejected):
            await client.new(1, "X", "buy", 1, 1)
        self.assertFalse((await client.cancel(1, "X", "a", client_id="c")).repeat)
        await self.log_on_again(client)
        self.north.send({"type": "generation_offer", "generation": "77"})
        await until(lambda: self.north.generations)
        await client.new(1, "X", "buy", 1, 1, client_id="a")

        self.assertEqual([logon.get("wants_generation") for logon in self.north.logons], [True, True])
        self.assertEqual((self.north.generations, self.north.ids()), ([77], ["c", "a"]))

    async def test_a_logon_that_it_gave_up_never_answers_its_offer(self) -> None:
        def break_the_first(peer: Peer) -> None:
            peer.writer.close()
            self.north.on_logon = self.north.accept

        self.north.on_logon = break_the_first
        await self.connect([self.north.url])

        self.assertEqual(self.north.generations, [int(self.north.logons[1]["generation"])])

    async def test_a_refused_logon_is_tried_again_and_its_reason_is_told(self) -> None:
        refusal = {"type": "close", "cause": "unavailable", "reason": "shard 1 gives no position"}
        self.north.on_logon = lambda peer: self.north.accept(peer) if self.north.logons[2:] else peer.send(refusal)
        await self.connect([self.north.url])
        self.assertEqual(len(self.north.logons), 3)

        self.west.on_logon = lambda peer: peer.send(refusal)
        self.south.on_logon = lambda peer: peer.writer.close()
        with self.assertRaisesRegex(Unanswered, "shard 1 gives no position"):
            await self.connect([self.west.url, self.south.url], query_patience_s=1)

    async def test_it_starts_late_only_if_asked_and_sends_nothing_to_a_shard_without_a_cursor(self) -> None:
        await self.connect([self.south.url])
        self.north.reachable, self.north.listing = [True], [*LISTING, dict(LISTING[0], instrument="Y", shard=1)]
        client = await self.connect([self.north.url], starts_late=True)
        for symbol in ("Y", "unlisted"):
            with self.assertRaises(Rejected):
                await client.new(1, symbol, "buy", 1, 1)
        await self.log_on_again(client)

        logons = self.south.logons + self.north.logons
        self.assertEqual([logon.get("starts_late") for logon in logons], [None, True, True])
        self.assertNotIn("new", [request["type"] for request in self.north.requests])

    async def test_it_shows_which_shards_have_its_guard(self) -> None:
        client = await self.connect([self.north.url], cancel_on_disconnect_ms=3000)
        self.assertEqual(client.guarded_shards(), set())
        self.north.guarded = {1}

        await until(lambda: client.guarded_shards() == {1})

    async def test_but_not_for_a_silence_of_its_own(self) -> None:
        await self.connect([self.north.url, self.south.url], silence_s=3)
        self.north.silence_ms = 3300
        time.sleep(3.4)
        await asyncio.sleep(0.5)

        self.assertEqual((len(self.north.sessions), len(self.south.sessions)), (1, 0))

    async def test_a_missed_fill_is_heard_only_once_the_program_has_its_client(self) -> None:
        def replay(peer: Peer) -> None:
            self.north.accept(peer)
            self.north.report("fill", maker=True)

        self.north.on_logon = replay
        used: list[Client] = []
        async with Client(self.urls, "key", 1, on_report=lambda fill: used.append(client)) as client:
            await until(lambda: used)

        self.assertEqual(used, [client])

    async def test_cursors_that_were_saved_before_a_shard_was_heard_resume_it_from_the_first_logon(self) -> None:
        self.north.reachable = [True]
        saved: list[str] = []
        async with Client([self.north.url], "key", 1, on_save=saved.append):
            pass

        await self.connect([self.north.url], resume_from=saved[-1], on_save=saved.append)

        self.assertEqual(([each["shard"] for each in self.north.cursors], self.north.defers_start), ([0], True))
        self.assertEqual(self.north.requests, [{"type": "start_from", "first_logon": "first"}])
        self.assertEqual(json.loads(saved[-1])["first_logon"], "first")

    async def test_so_does_a_second_logon_before_it_was_heard(self) -> None:
        self.north.reachable = [True]
        await self.connect([self.north.url])

        self.north.drop()
        await until(lambda: self.north.requests)

        self.assertEqual(([each["shard"] for each in self.north.cursors], self.north.defers_start), ([0], True))
        self.assertEqual(self.north.requests, [{"type": "start_from", "first_logon": "first"}])

    async def test_the_gateways_of_a_silent_site_are_not_waited_for_in_turn(self) -> None:
        await self.connect()
        for gateway in self.gateways[:3]:
            gateway.frozen = True

        await until(lambda: self.south.sessions, 2.4)

    async def test_it_leaves_a_gateway_that_is_cut_off_from_one_shard(self) -> None:
        await self.connect(cancel_on_disconnect_ms=1000)
        for gateway in self.gateways[:4]:
            gateway.reachable[gateway is self.south] = False

        await until(lambda: self.west.sessions, 1)

        self.assertEqual([len(gateway.sessions) for gateway in self.gateways], [1, 0, 0, 0, 1])

    async def test_it_goes_where_its_open_orders_are_reached(self) -> None:
        await self.connect([self.north.url, self.south.url], cancel_on_disconnect_ms=3000)
        self.north.own_orders = {0: [{"instrument": "X", "order_id": "1"}]}  # So only the fill tells of its end.
        rested = {"kind": "new", "client_id": "a", "order_id": "1", "open_quantity": "5", "fill_count": 0}
        for shard in 0, 1:
            self.north.report("ack", shard=shard, **rested)
        self.north.report("fill", order_id="1", open_quantity="0.0", maker=True)

        self.north.reachable, self.south.reachable = [True, False], [False, True]

        await until(lambda: self.south.sessions)

    async def test_an_order_that_another_session_cancelled_does_not_keep_it(self) -> None:
        await self.connect([self.north.url, self.south.url], cancel_on_disconnect_ms=3000)
        rested = {"kind": "new", "client_id": "a", "order_id": "1", "open_quantity": "5", "fill_count": 0}
        for shard in 0, 1:
            self.north.report("ack", shard=shard, **rested)

        self.north.reachable, self.south.reachable = [True, False], [False, True]

        await until(lambda: self.south.sessions)

    async def test_a_shard_that_is_silent_about_earlier_orders_may_have_some(self) -> None:
        self.north.reachable, self.south.reachable = [True, True, False], [False, False, True]
        self.north.listing = [dict(LISTING[0], instrument=symbol, shard=shard) for shard, symbol in enumerate("XYZ")]

        await self.connect([self.north.url, self.south.url], cancel_on_disconnect_ms=3000)

        await until(lambda: self.south.sessions)

    async def test_after_a_restart_it_learns_which_shards_still_have_orders(self) -> None:
        self.north.own_orders = {0: [{"instrument": "X", "order_id": "1"}], 1: [{"instrument": "Y", "order_id": "1"}]}
        self.north.before_own_orders = lambda: self.north.report("fill", order_id="1", open_quantity="0", maker=True)
        heard: list[object] = []
        await self.connect([self.north.url, self.south.url], cancel_on_disconnect_ms=3000, on_report=heard.append)
        await until(lambda: heard[1:])

        self.north.reachable, self.south.reachable = [True, False], [False, True]

        await until(lambda: self.south.sessions)

    async def test_a_slow_message_is_no_silence(self) -> None:
        client = await self.connect()
        asked = asyncio.ensure_future(client.trades("X"))
        await until(lambda: self.north.requests)
        peer = self.north.sessions[0]
        peer.muted = True
        for byte in peer.encode({"type": "trades", "request": self.north.requests[0]["request"], "trades": []}):
            peer.writer.write(bytes([byte]))
            await asyncio.sleep(0.02)

        self.assertEqual(await asyncio.wait_for(asked, 1), [])
        self.assertEqual(sum(len(gateway.sessions) for gateway in self.gateways), 1)

    async def test_a_key_is_refused_only_if_no_gateway_takes_it(self) -> None:
        for gateway in self.gateways[:4]:
            gateway.on_logon = lambda peer: peer.send(BAD_KEY)
        await self.connect()
        self.assertTrue(self.west.sessions)

        with self.assertRaisesRegex(Refused, "no firm"):
            await self.connect(self.urls[:4])

    async def test_a_symbol_is_invalid_only_if_every_shard_was_heard(self) -> None:
        self.north.missing_shards = [{"shard": 1}]
        client = await self.connect()
        with self.assertRaises(Rejected):
            await client.instrument("Y")
        self.north.on_request = lambda request: self.north.send({**request, "type": "reject", "cause": "unreachable"})
        with self.assertRaises(Rejected) as raised:
            await client.new(1, "Y", "buy", 1, 1, client_id="a")
        self.assertEqual(raised.exception.client_id, "a")

        self.north.missing_shards = []
        with self.assertRaises(Invalid):
            await client.instrument("Y")
        self.north.on_request = lambda request: self.north.send({**request, "type": "invalid", "reason": "unlisted"})
        with self.assertRaises(Invalid):
            await client.new(1, "Y", "buy", 1, 1)

    async def test_a_listing_is_asked_for_again_after_a_logon(self) -> None:
        client = await self.connect([self.north.url])
        self.assertEqual((await client.instrument("X")).tick, 1)

        self.north.listing = [LISTING[0] | {"tick": "5"}]
        await self.log_on_again(client)
        self.assertEqual((await client.instrument("X")).tick, 5)

        self.north.listing = []
        await self.log_on_again(client)
        with self.assertRaises(Invalid):
            await client.instrument("X")

    async def log_on_again(self, client: Client) -> None:
        sessions = len(self.north.sessions)
        self.north.drop()
        await until(lambda: len(self.north.sessions) > sessions and client._session.away_for_s() == 0)

    async def test_heartbeats_that_are_read_late_do_not_shorten_deadlines(self) -> None:
        client = await self.connect()
        self.north.stale_ns = 5_000_000_000
        await asyncio.sleep(0.3)
        start_ns = time.monotonic_ns()
        order = asyncio.ensure_future(client.new(1, "X", "buy", 1, 1, client_id="a"))
        await until(lambda: self.north.requests)
        self.north.ack("a")
        await order

        self.assertAlmostEqual((int(self.north.requests[0]["deadline_ns"]) - start_ns) / 1e9, 1.5, delta=0.5)

    async def test_a_cancel_waits_for_a_gateway_no_longer_than_a_move_takes(self) -> None:
        client = await self.connect([self.north.url], patience_s=30)
        self.north.frozen = True
        await asyncio.sleep(1)

        with self.assertRaises(Rejected):
            await asyncio.wait_for(client.cancel(1, "X", "a"), 3)

    async def test_a_loop_that_has_run_late_gives_up_just_after_the_deadline(self) -> None:
        client = await self.connect()
        await asyncio.sleep(0.05)
        time.sleep(0.35)
        await asyncio.sleep(0.05)

        with mock.patch("asyncio.timeout", wraps=asyncio.timeout) as timeout:
            call = asyncio.create_task(client.cancel(1, "X", "a"))
            await asyncio.sleep(0)
        call.cancel()

        self.assertIn(1.55, [round(each.args[0], 2) for each in timeout.call_args_list])

    async def test_a_refused_subscription_is_tried_again_and_stops_nothing(self) -> None:
        client = await self.connect()
        await client.subscribe(["X"], lambda message: None)
        await until(lambda: self.north.requests)

        with self.assertLogs("halyard", "WARNING"):
            self.north.send({**self.north.requests[0], "type": "invalid", "reason": "no"})
            await until(lambda: len(self.north.requests) == 2, 3)

    def test_a_snapshot_is_decoded_part_by_part(self) -> None:
        heard: list[Snapshot | Update] = []
        feed = Feed([], heard.append)
        part = {"shard": 0, "era": 0, "position": "1", "orders": [{"price": "1"}] * 100}
        feed.on_snapshot({**part, "first": True, "last": False})

        with mock.patch.object(messages.BookOrder, "__init__", return_value=None) as made:
            feed.on_snapshot({**part, "first": False, "last": True})

        self.assertEqual(made.call_count, 100)
        self.assertEqual([len(snapshot.orders) for snapshot in heard if isinstance(snapshot, Snapshot)], [200])
