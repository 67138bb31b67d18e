"""When the client moves, when it stops, and when it does neither."""

import asyncio
import json
import time
import unittest
from typing import Any
from unittest import mock

from halyard import Ack, Client, Cut, Fill, HistoryChanged, Invalid, Refused, Rejected, Snapshot, Update, messages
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

    async def test_it_goes_above_an_ended_programs_generation_and_stops_for_a_rivals(self) -> None:
        self.north.offers_from_every_shard = False
        client = await self.connect([self.north.url])
        order = asyncio.ensure_future(client.new(1, "X", "buy", 1, 1, client_id="a"))
        await until(lambda: self.north.requests)
        self.north.send({"type": "later_generation", "shard": 0, "generation": str(2**61), "connected": False})
        await until(lambda: len(self.north.requests) == 2)
        self.assertGreater(self.north.generations[1] >> 32, self.north.generations[0] >> 32)
        self.north.report("ack", client_id="a", fill_count=0, request=self.north.requests[-1]["request"])
        await order

        await self.assert_stops_for_a_later_generation(client, is_connected=False)

    async def test_it_stops_without_having_acted_if_every_shard_has_ranked_it(self) -> None:
        await self.assert_stops_for_a_later_generation(await self.connect([self.north.url]), is_connected=False)

    async def test_it_never_takes_the_session_from_a_connected_program(self) -> None:
        self.north.offers_from_every_shard = False
        await self.assert_stops_for_a_later_generation(await self.connect([self.north.url]), is_connected=True)

    async def test_it_goes_above_a_connected_rival_that_started_earlier(self) -> None:
        await self.connect([self.north.url])
        rival = {"generation": str(2**61), "connected": True, "started_earlier": True}
        self.north.send({"type": "later_generation", "shard": 0, **rival})
        await until(lambda: len(self.north.generations) > 1)

        self.assertGreater(self.north.generations[-1] >> 32, self.north.generations[0] >> 32)

    async def test_without_an_offer_it_dials_a_cut_off_address_again_and_keeps_its_age(self) -> None:
        gateways = self.north, self.south
        self.north.reachable = self.south.reachable = [False, False]
        await self.connect([self.north.url, self.south.url])
        await until(lambda: any(len(each.ages_micros) > 1 and each.ages_micros[-1] > 1_000_000 for each in gateways))
        self.assertEqual(self.north.generations + self.south.generations, [])

        other = self.south if self.north.sessions else self.north
        other.reachable = [True, True]
        await until(lambda: other.generations)
        self.assertGreater(other.ages_micros[-1], 1_000_000)

    async def test_it_does_so_with_a_single_address_too(self) -> None:
        self.north.reachable = [False, False]
        await self.connect([self.north.url])
        await until(lambda: len(self.north.ages_micros) > 1 and self.north.ages_micros[-1] > 1_000_000)

        self.assertEqual(self.north.generations, [])

    async def assert_stops_for_a_later_generation(self, client: Client, is_connected: bool) -> None:
        self.north.send({"type": "later_generation", "shard": 0, "generation": str(2**62), "connected": is_connected})
        with self.assertRaisesRegex(Refused, "taken the session over"):
            await asyncio.wait_for(client.wait_until_stopped(), 10)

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

    async def test_so_does_a_second_logon_before_it_was_heard_whatever_the_time_of_day(self) -> None:
        self.north.reachable = [True]
        heard: list[Ack | Fill] = []
        before_ns = time.monotonic_ns()
        await self.connect([self.north.url], on_report=heard.append)
        connected_ns = time.monotonic_ns()

        self.north.drop()
        await until(lambda: len(self.north.sessions) == 2)
        self.north.report("fill", shard=1, maker=True, time_micros="499")
        await until(lambda: heard and self.north.requests)

        self.assertEqual(([each["shard"] for each in self.north.cursors], self.north.defers_start), ([0], True))
        earliest_ns = before_ns - (time.monotonic_ns() - before_ns)
        self.assertIn(int(self.north.requests[0]["clock_ns"]), range(earliest_ns, connected_ns))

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
        self.north.lists_one_shard = False
        await self.connect([self.north.url, self.south.url], cancel_on_disconnect_ms=3000)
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

    async def test_or_those_that_it_may_have_from_before_a_restart(self) -> None:
        saved = {"venue_id": "1", "cursors": [{"shard": 2, "position": 7, "report_number": 1}]}
        self.north.reachable, self.south.reachable = [True, True, False], [False, False, True]

        await self.connect(
            [self.north.url, self.south.url], cancel_on_disconnect_ms=3000, resume_from=json.dumps(saved)
        )

        await until(lambda: self.south.sessions)

    async def test_after_a_restart_it_learns_which_shards_still_have_orders(self) -> None:
        self.north.lists_one_shard = False
        saved = {"venue_id": "1", "cursors": [{"shard": shard, "report_number": 1} for shard in (0, 1)]}
        self.north.own_orders = {0: [{"instrument": "X", "order_id": "1"}], 1: [{"instrument": "Y", "order_id": "1"}]}
        self.north.before_own_orders = lambda: self.north.report("fill", order_id="1", open_quantity="0", maker=True)
        await self.connect(
            [self.north.url, self.south.url], cancel_on_disconnect_ms=3000, resume_from=json.dumps(saved)
        )

        self.north.reachable, self.south.reachable = [True, False], [False, True]

        await until(lambda: self.south.sessions)

    async def test_one_that_shares_its_session_leaves_a_gateway_to_the_other(self) -> None:
        await self.connect([self.north.url, self.south.url, self.west.url], share_session=True)
        self.south.on_logon = lambda peer: self.south.accept(peer) if peer.is_probe else peer.send(SUPERSEDED)

        self.north.reachable[0] = False

        await until(lambda: self.west.sessions)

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

    async def test_its_own_late_logon_does_not_stop_it_but_a_rival_does(self) -> None:
        client = await self.connect([self.north.url])
        held: list[Peer] = []
        self.north.on_logon = lambda peer: self.north.accept(peer) if held else held.append(peer)
        self.north.drop()
        await until(lambda: len(self.north.sessions) == 2)
        self.north.send(SUPERSEDED)
        self.north.accept(held[0])
        await until(lambda: len(self.north.sessions) == 4)

        self.north.send(SUPERSEDED)

        with self.assertRaisesRegex(Refused, "logged on again"):
            await asyncio.wait_for(client.wait_until_stopped(), 5)

    async def test_a_logon_whose_connection_broke_may_be_the_one_that_supersedes_it(self) -> None:
        await self.connect([self.north.url])
        broken: list[Peer] = []

        def break_the_first(peer: Peer) -> None:
            broken.append(peer)
            peer.writer.close()
            self.north.on_logon = self.north.accept

        self.north.on_logon = break_the_first
        self.north.drop()
        await until(lambda: len(self.north.sessions) == 2)
        self.north.send(SUPERSEDED)

        await until(lambda: len(self.north.sessions) == 3)
        self.assertEqual(len(broken), 1)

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
