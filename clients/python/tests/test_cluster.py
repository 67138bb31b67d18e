"""The client and the examples against real nodes. Tests run in the order of their names; the last kills North."""

import asyncio
import os
import sys
import unittest
from collections.abc import Callable
from decimal import Decimal
from typing import Any
from unittest import mock

from halyard import (
    Ack,
    Bust,
    Client,
    Fill,
    Invalid,
    Notice,
    Quote,
    Refused,
    Restated,
    Snapshot,
    StatusChange,
    TradingStatus,
    Unanswered,
    Update,
)
from halyard.websocket import WebSocket

from .cluster import ROOT, Cluster
from .postgres import Database, Loader, another, postgres

RIVAL_ACCOUNT = 225_001


async def until(condition: Callable[[], bool]) -> None:
    async with asyncio.timeout(30):
        while not condition():
            await asyncio.sleep(0.02)


class ClusterTest(unittest.IsolatedAsyncioTestCase):
    cluster: Cluster

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = Cluster()
        cls.addClassCleanup(cls.cluster.stop)
        cls.cluster.start()

    async def asyncSetUp(self) -> None:
        asyncio.get_running_loop().set_debug(False)

    def client(self, firm: int, session: int, **options: Any) -> Client:
        options = {"ca_file": self.cluster.ca_file, "patience_s": 30, "retry_rejected": True, **options}
        return Client(self.cluster.gateways, self.cluster.key(firm), session, **options)

    async def test_a_long_run_of_failed_actions_reaches_its_own_order(self) -> None:
        async with self.client(1, 71) as client, self.client(1, 72) as other:
            listed = await client.instrument("I0039")
            symbol, terms = listed.instrument, (listed.lot, listed.tick)
            for account, reused in enumerate((None, "a1", "a55", "a99", "a100"), 710):
                for first_id in ("a0", "z"):
                    await client.new(account, symbol, "buy", *terms, client_id=first_id)
                for n in range(100):
                    with self.assertRaises(Invalid):
                        await client.replace(account, symbol, f"a{n}", 1, "1.005", client_id=f"a{n + 1}")
                if reused:
                    await other.replace(account, symbol, "z", *terms, client_id=reused)

                ack = await client.cancel(account, symbol, "a100")

                self.assertEqual((ack.outcome, ack.ref_id), ("cancelled", "a0"))
                self.assertEqual([order.client_id for order in await client.open_orders(account)], ["z"])

    async def test_a_restarted_program_with_the_same_ids_and_tags_hears_of_repeats(self) -> None:
        repeats = []
        for session in (73, 73, 74):
            with mock.patch("halyard.outbox.secrets", randbelow=lambda _: 0):
                client = self.client(1, session)
            async with client:
                repeats.append((await client.new(720, "I0039", "buy", 1, 1, client_id="same")).repeat)

        self.assertEqual(repeats, [False, True, True])

    async def test_sharers_trade_at_one_gateway_and_each_knows_its_own_acks(self) -> None:
        async with self.client(1, 76, share_session=True) as one, self.client(1, 76, share_session=True) as other:
            calls = ((one, "a"), (other, "b"), (one, "b"), (one, "c"))
            acks = [await client.new(722, "I0039", "buy", 1, 1, client_id=name) for client, name in calls]

        self.assertEqual([ack.repeat for ack in acks], [False, False, True, False])

    async def test_its_guard_is_confirmed_and_its_own_resend_of_a_block_is_no_repeat(self) -> None:
        receive, lost = WebSocket.receive, list[str]()

        async def lose_the_first_answer(socket: WebSocket) -> str:
            if "risk_changed" in (text := await receive(socket)) and not lost:
                lost.append(text)
                raise ConnectionError("it broke")
            return text

        with mock.patch.object(WebSocket, "receive", lose_the_first_answer):
            async with self.client(1, 75, cancel_on_disconnect_ms=5000) as client:
                await until(lambda: client.guarded_shards() == {0, 1})
                changes = [await client.risk.block(721, client_id="block") for _ in range(2)]

        self.assertEqual((len(lost), changes), (1, [True, False]))

    async def test_a_quote_a_stop_a_limit_and_a_bust(self) -> None:
        news: list[Restated | Bust] = []
        feed: list[Snapshot | Update | Notice] = []
        async with self.client(1, 40, on_restatement=news.append) as own, self.client(2, 40) as maker:
            await own.subscribe(["I0040"], feed.append, on_notice=feed.append)
            self.assertTrue(await own.risk.limit(40, "I0040", max_long=5, max_short=None))
            quote = Quote(instrument="I0040", offer_price=10, offer_quantity=5)
            (quoted,) = await maker.mass_quote(RIVAL_ACCOUNT, [quote])
            self.assertEqual(quoted.offer and quoted.offer.open_quantity, 5)
            stop = await own.new(40, "I0040", "buy", 4, "market", stop_price=10)
            self.assertEqual((stop.outcome, stop.stop_price), ("parked", 10))
            self.assertEqual((await own.new(40, "I0040", "buy", 2, 10)).outcome, "refused_risk")
            await own.new(40, "I0040", "buy", 1, 10)
            await until(lambda: bool(news and feed))
            await asyncio.to_thread(self.cluster.run, "desk bust", "I0040", f"--trade=40-{news[0].sequence}-0")
            await until(lambda: len(news) == 2 and isinstance(feed[-1], Notice))

            self.assertEqual([type(report) for report in news], [Restated, Bust])
            risk = await own.risk.of(40, "I0040")
            self.assertEqual((risk.long_use, risk.by_firm.max_long, risk.by_firm.max_short), (1, 5, None))

    async def test_actions_and_queries(self) -> None:
        reports: list[Ack | Fill] = []
        async with self.client(1, 2, on_report=reports.append) as own, self.client(2, 2) as rival:
            await own.new(1, "i0002", "sell", 10, Decimal("1E+2"), client_id="a")
            await own.reduce(1, "I0002", "a", 1)
            await own.replace(1, "I0002", "a", 8, "99.99")
            taken = await rival.new(RIVAL_ACCOUNT, "I0002", "buy", 3, "market", client_id="b")
            again = await rival.new(RIVAL_ACCOUNT, "I0002", "buy", 3, "market", client_id="b")

            self.assertEqual([(fill.price, fill.quantity) for fill in taken.fills], [(Decimal("99.99"), 3)])
            self.assertEqual((again.repeat, again.sequence, again.fills), (True, taken.sequence, taken.fills))
            await until(lambda: len(reports) == 1)
            self.assertEqual((await own.status(1, "I0002", "a")).open_quantity, 5)
            self.assertEqual([order.client_id for order in await own.open_orders(1)], ["a"])
            self.assertEqual((await rival.depth("I0002")).asks[0].quantity, 5)
            self.assertEqual([trade.taker_side for trade in await rival.trades("I0002")], ["buy"])
            self.assertEqual(await own.mass_cancel("account", account=1), 1)
            self.assertEqual([type(report) for report in reports], [Fill, Ack])

    async def test_an_order_that_is_delayed_on_its_way_does_not_enter_late(self) -> None:
        send = WebSocket.send

        def delayed(socket: WebSocket, text: str) -> None:
            asyncio.get_running_loop().call_later(2.1 if '"late"' in text else 0, send, socket, text)

        async with self.client(1, 6, patience_s=1.9, retry_rejected=False, silence_s=5) as client:
            with mock.patch.object(WebSocket, "send", delayed), self.assertRaises(Unanswered):
                await client.new(4, "I0005", "buy", 1, 1, client_id="late")
            await asyncio.sleep(1)
            self.assertEqual(await client.open_orders(4), [])

    async def test_mistakes_are_errors(self) -> None:
        async with self.client(1, 3) as client:
            with self.assertRaisesRegex(Invalid, "not a multiple of 0.01"):
                await client.new(2, "I0003", "buy", 1, "1.005")
            with self.assertRaisesRegex(Invalid, "not the firm's"):
                await client.cancel(RIVAL_ACCOUNT, "I0003", "b")
            inexact: Any = 0.1
            with self.assertRaises(TypeError):
                await client.new(2, "I0003", "buy", 1, inexact)
            async with self.client(1, 3) as later:
                await later.new(2, "I0003", "buy", 1, 1)
                with self.assertRaises(Refused):
                    await asyncio.wait_for(client.wait_until_stopped(), 30)
        with self.assertRaisesRegex(Refused, "no firm has this key"):
            await Client(self.cluster.gateways, "wrong", ca_file=self.cluster.ca_file).__aenter__()
        with self.assertRaisesRegex(Unanswered, "CERTIFICATE_VERIFY_FAILED"):
            await self.client(1, 3, ca_file=None, query_patience_s=1).__aenter__()
        with self.assertRaisesRegex(ValueError, "in the clear"):
            Client(["http://gateway.invalid:1"], "key")

    async def test_reports_resume_in_a_later_client(self) -> None:
        saved: list[str] = []
        async with self.client(1, 4, on_save=saved.append) as client:
            await client.new(3, "I0004", "sell", 5, 1)
        async with self.client(2, 4) as rival:
            await rival.new(RIVAL_ACCOUNT, "I0004", "buy", 2, 1)

        reports: list[Ack | Fill] = []
        async with self.client(1, 4, resume_from=saved[-1], on_report=reports.append):
            await until(lambda: bool(reports))
        self.assertEqual([(type(report), report.open_quantity) for report in reports], [(Fill, 3)])

    async def test_status_changes_and_the_end_of_a_day(self) -> None:
        reports: list[Ack | Fill] = []
        feed: list[Snapshot | Update] = []
        changes: list[StatusChange] = []
        await asyncio.to_thread(self.cluster.run, "instrument limits", "I0009", "--max-price", "50")
        async with self.client(1, 9, on_report=reports.append) as own:
            await own.subscribe(["I0009"], feed.append, changes.append)
            await until(lambda: len(feed) == 2)
            banded = TradingStatus("I0009", "open", None, None, Decimal(50))
            self.assertEqual([each for part in feed if isinstance(part, Snapshot) for each in part.statuses], [banded])
            self.assertEqual(await own.trading_status("i0009"), [banded])
            await own.new(1, "I0009", "buy", 1, 10, "day", client_id="goes")
            await own.new(1, "I0009", "buy", 1, 10, client_id="stays")

            await asyncio.to_thread(self.cluster.run, "instrument halt", "I0009")
            await asyncio.to_thread(self.cluster.run, "end-of-day")
            await until(lambda: bool(reports and changes))

            self.assertEqual([(change.kind, change.state) for change in changes], [("state", "halted")])
            cancels = [(report.ref_id, report.cancel_cause) for report in reports if isinstance(report, Ack)]
            self.assertEqual(cancels, [("goes", "end_of_day")])
            self.assertEqual([order.client_id for order in await own.open_orders(1, "I0009")], ["stays"])

    async def test_the_market_maker_and_the_loader_go_on_through_the_loss_of_their_site(self) -> None:
        database = self.enterContext(postgres())
        self.cluster.run("key add", "firm-3", "--role", "clearing", "--out", str(self.cluster.folder / "clearing.key"))
        self.cluster.run("key add", "firm-1", "--role", "read-only", "--out", str(self.cluster.folder / "firm.key"))
        loader = self.start_loader(database)
        makers_database = self.enterContext(another(database, "maker"))
        makers_loader = self.start_loader(makers_database, "firm.key", "--from", "2001-01-01T00:00:00+01:00")
        trades_database = self.enterContext(another(database, "trades"))
        trades_loader = self.start_loader(trades_database, "clearing.key", "--only-trades")
        maker = await self.start_market_maker()
        fills: list[Ack | Fill] = []
        feed: list[Snapshot | Update] = []
        acks: list[Ack] = []
        async with self.client(2, 5, on_report=fills.append) as taker:
            await taker.subscribe(["I0001"], feed.append)
            await until(lambda: sum(isinstance(part, Snapshot) for part in feed) == 2)

            async def trade(times: int) -> None:
                goal = len(fills) + times
                while len(fills) < goal:
                    # It buys a little more than it sells, so that a lost or doubled fill shows in the inventory.
                    buys = len(fills) % 2 == 0
                    acks.append(
                        await taker.new(RIVAL_ACCOUNT, "I0001", "buy" if buys else "sell", 1 + buys, "market", "ioc")
                    )
                    await asyncio.sleep(0.02)

            async with asyncio.timeout(120):
                await trade(10)
                loader.kill()
                await trade(2)
                # Its second death comes between the rows and their cursor.
                with database.transaction():
                    database.execute("lock halyard.loader in share mode")
                    loader = await asyncio.to_thread(self.start_loader, database)
                    await until(lambda: bool(loader.rows("select pid from pg_locks where not granted")))
                    loader.kill()
                loader = await asyncio.to_thread(self.start_loader, database)
                kill = asyncio.create_task(asyncio.to_thread(self.cluster.run, "fault", "kill", "north"))
                while not kill.done():
                    await trade(2)
                await kill
                await trade(10)
            maker.terminate()
            log = (await maker.communicate())[0].decode()
            depth = await taker.depth("I0001")
            await until(lambda: isinstance(feed[-1], Update) and feed[-1].sequence >= depth.sequence)

        taken = [fill for ack in acks for fill in ack.fills]
        inventory = sum(fill.quantity if fill.side == "sell" else -fill.quantity for fill in taken)
        self.assertEqual(fills, taken)
        self.assertIn(f"stopped with inventory {inventory}\n", log)
        self.assertRegex(log, "(?s)in north.*in (south|west).*rested")
        self.assertGreater(taken[-1].epoch, taken[0].epoch)
        self.assertEqual((depth.bids, depth.asks), ((), ()))
        sequences = [update.sequence for update in feed if isinstance(update, Update)]
        self.assertEqual(sequences, list(range(sequences[0], depth.sequence + 1)))

        makers = [(fill.trade_id, "firm-1", 9, fill.quantity, fill.side == "sell") for fill in taken]
        takers = [(fill.trade_id, "firm-2", RIVAL_ACCOUNT, fill.quantity, fill.side == "buy") for fill in taken]
        where = " where instrument = 'I0001'"
        for each, expected in ((loader, makers + takers), (makers_loader, makers), (trades_loader, makers + takers)):
            await until(lambda: (taken[-1].trade_id,) in each.rows("select trade_id from halyard.fills"))
            await until(lambda: not each.rows("select from halyard.orders" + where + " and status = 'open'"))
            columns = "select trade_id, firm, account, quantity, side = 'buy' from halyard.fills"
            self.assertCountEqual(each.rows(columns + where), expected)
            self.assertIn((9, inventory), each.rows("select account, quantity from halyard.positions" + where))
        self.assertEqual(trades_loader.rows("select from halyard.orders"), [])
        for each in (loader, makers_loader):
            filled = each.rows("select sum(filled_quantity) from halyard.orders" + where + " and account = 9")
            self.assertEqual(filled, [(sum(fill.quantity for fill in taken),)])
        public = [event.trade_id for update in feed if isinstance(update, Update) for event in update.events]
        self.assertEqual(list(filter(None, public)), [fill.trade_id for fill in taken])

    def start_loader(self, database: Database, key_file: str = "clearing.key", *options: str) -> Loader:
        key = (self.cluster.folder / key_file).read_text()
        loader = Loader(database, key, *options, "--ca-file", str(self.cluster.ca_file), *self.cluster.gateways)
        self.addCleanup(loader.kill)
        loader.await_line(f"following {self.cluster.gateways[0]}")
        return loader

    async def start_market_maker(self) -> asyncio.subprocess.Process:
        folder = ROOT / "clients" / "python"
        maker = await asyncio.create_subprocess_exec(
            sys.executable,
            "-B",
            folder / "examples" / "market_maker.py",
            *("--account", "9", "--size", "100", "--ca-file", str(self.cluster.ca_file), *self.cluster.gateways),
            env={**os.environ, "HALYARD_KEY": self.cluster.key(1), "PYTHONPATH": str(folder)},
            stdout=asyncio.subprocess.PIPE,
        )
        self.addCleanup(lambda: maker.kill() if maker.returncode is None else None)
        return maker
