"""The PostgreSQL loader, on scripted streams. test_cluster.py runs it against real gateways."""

import http.server
import json
import os
import socket
import ssl
import threading
import unittest
from collections.abc import Iterator
from typing import Any
from unittest import mock

import psycopg

from halyard.loader.follower import Follower
from halyard.loader.rows import Json, Rows
from halyard.loader.store import Database, Store, await_lock, connect

from .cluster import free_base_port
from .postgres import Loader, postgres

AWKWARD = "\"',);--\\N"
DAY = 86_400_000_000
ORDERS = "select order_id, status, open_quantity, filled_quantity, price from orders order by 1"
TABLES = ("orders", "order_events", "fills", "daily_totals", "positions where quantity <> 0")


def stamp(sequence: int, micros: int = 1, shard: int = 0) -> Json:
    number = str(sequence)
    return dict(instrument="AB"[shard], shard=shard, position=number, sequence=number, time_micros=str(micros))


def party(order_id: int, left: int = 0) -> Json:
    owner = dict(firm_id=1, firm="acme", account=1, session=1, client_id=AWKWARD)
    return dict(owner, order_id=str(order_id), open_quantity=str(left))


def order(at: Json, kind: str, outcome: str, own: Json, **more: str) -> Json:
    return dict(type="order", kind=kind, outcome=outcome, side="buy", cancel_cause="none", **at, **own, **more)


def trade(at: Json, quantity: int, taker_side: str | None, **sides: Json) -> Json:
    fields = dict(trade_id=f"1-{at['sequence']}-0", price="10", quantity=str(quantity), taker_side=taker_side)
    return dict(type="trade", **fields, **at, **sides)


def batch(cursor: str, *events: Json) -> bytes:
    return json.dumps(dict(type="batch", events=events, cursor=cursor, unreachable_shards=[])).encode() + b"\n"


PLACED = order(stamp(1), "new", "rested", party(1, 9), price="10", quantity="9")
MADE = trade(stamp(2), 4, "sell", buyer=party(1, 5))


class TablesTest(unittest.TestCase):
    address: str

    @classmethod
    def setUpClass(cls) -> None:
        cls.address = cls.enterClassContext(postgres()).info.dsn

    def setUp(self) -> None:
        self.database = self.enterContext(connect(self.address))
        self.database.execute("drop schema if exists halyard cascade")
        self.store = Store(self.database, "Asia/Tokyo")
        self.follower = Follower(self.store, "key", ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))

    def load(self, *events: Json) -> None:
        self.follower.load([batch("cursor", *events)])

    def rows(self, query: str) -> list[tuple[Any, ...]]:
        return self.database.execute(query.encode()).fetchall()

    def tables(self) -> list[set[tuple[Any, ...]]]:
        return [set(self.rows(f"select * from {table}")) for table in TABLES]

    def test_orders_end_alike_however_their_events_are_batched(self) -> None:
        events = [
            PLACED,
            MADE,
            order(stamp(3), "replace", "rested", party(1, 6), price="11", quantity="10"),
            order(stamp(4), "replace", "refused_would_cross", party(1, 0), price="99", quantity="1"),
            order(stamp(5), "new", "cancelled_unfilled", party(5, 0), price="10", quantity="3"),
            trade(stamp(5), 1, "buy", buyer=party(5, 2)),
            order(stamp(6), "new", "refused_halted", party(6, 0), price="10", quantity="3"),
            order(stamp(7), "cancel", "cancelled", party(0, 0)),
        ]
        self.load(*events)
        at_once = self.tables()
        self.assertEqual(self.rows(ORDERS), [(1, "open", 6, 4, 11), (5, "cancelled", 0, 1, 10)])
        self.assertEqual(self.rows("select client_id from orders union select client_id from fills"), [(AWKWARD,)])

        self.database.execute("truncate orders, order_events, fills, daily_totals, positions")
        for event in events:
            self.load(event)
        self.assertEqual(self.tables(), at_once)

    def test_a_bust_is_booked_on_its_own_day_in_the_databases_zone(self) -> None:
        self.load(PLACED, MADE, trade(stamp(3), 1, "sell", buyer=party(1, 4)))
        self.load({**MADE, **stamp(4, micros=DAY + DAY * 2 // 3), "type": "bust"})

        statements = [self.rows(f"select * from statement(1, '1970-01-0{day}')") for day in (1, 2, 3)]
        self.assertEqual(
            statements, [[("A", 0, 5, 0, 5, 50, 0)], [("A", 5, 0, 0, 5, 0, 0)], [("A", 5, -4, 0, 1, -40, 0)]]
        )
        self.assertEqual(self.rows(ORDERS), [(1, "open", 4, 1, 10)])
        with connect(self.address) as other, self.assertRaisesRegex(ValueError, "counts its days in Asia/Tokyo"):
            Store(other, "UTC")

    def test_an_auction_moves_both_orders_and_a_delisting_leaves_the_position(self) -> None:
        self.load(PLACED, {**order(stamp(2), "new", "rested", party(2, 3), price="8", quantity="3"), "side": "sell"})
        self.load(
            order(stamp(3), "uncross", "rested", party(1, 6), price="9", quantity="9"),
            trade(stamp(3), 3, None, buyer=party(1, 6), seller={**party(2, 0), "account": 2}),
        )
        self.assertEqual(self.rows(ORDERS), [(1, "open", 6, 3, 10), (2, "filled", 0, 3, 8)])
        self.assertEqual(self.rows("select is_taker from fills"), [(False,), (False,)])

        self.load({**order(stamp(4), "cancel", "cancelled", party(1, 0)), "cancel_cause": "delisting"})
        self.assertEqual(self.rows(ORDERS)[0], (1, "cancelled", 0, 3, 10))
        self.assertEqual(self.rows("select * from positions order by 1"), [(1, "A", 3), (2, "A", -3)])

    def test_a_cut_puts_every_table_back_and_frees_the_ids(self) -> None:
        self.load(PLACED, MADE, order(stamp(9, shard=1), "new", "rested", party(9, 1), price="1", quantity="1"))
        before = self.tables()
        lost = [
            order(stamp(3), "replace", "rested", party(1, 6), price="11", quantity="10"),
            trade(stamp(4, micros=DAY), 6, "sell", buyer=party(1, 0)),
            {**MADE, **stamp(5), "type": "bust"},
            order(stamp(6), "new", "rested", party(6, 1), price="1", quantity="1"),
        ]
        self.load(*lost)
        after = self.tables()

        with self.assertLogs("halyard.loader"):
            self.store.undo([{"shard": 0, "position": "2"}], "past the cut")
        self.assertEqual((self.tables(), self.store.cursor()), (before, "past the cut"))
        self.assertCountEqual(self.rows("select trade_id, quantity from voided_fills"), [("1-4-0", 6), ("1-2-0", -4)])
        self.load(*lost)
        self.assertEqual(self.tables(), after)

    def test_rows_are_never_stored_without_their_cursor(self) -> None:
        self.database.execute("alter table loader add check (cursor is null)")
        with self.assertRaises(psycopg.errors.CheckViolation):
            self.load(PLACED, MADE)
        self.assertFalse(any(self.tables()))

    def test_a_slow_database_stops_the_reading(self) -> None:
        stored: list[tuple[int, str]] = []
        is_free = threading.Event()

        def add(rows: Rows, cursor: str) -> None:
            is_free.wait()
            stored.append((len(rows), cursor))

        def lines() -> Iterator[bytes]:
            yield batch("a", PLACED)
            yield batch("b", PLACED)
            threading.Timer(0.05, is_free.set).start()
            yield batch("c", PLACED)
            self.assertEqual(stored[0], (1, "a"))

        with mock.patch.object(self.store, "add", add), mock.patch("halyard.loader.follower._MOST_WAITING_ROWS", 2):
            self.follower.load(lines())
        self.assertEqual(stored, [(1, "a"), (2, "c")])


class Gateway(http.server.BaseHTTPRequestHandler):
    ANSWERS = {
        "/v1/venue": (200, b'{"role":"read_only"}'),
        "/v1/firm/orders?from=now": (200, batch("a", PLACED, MADE) + b'{"type":"ba'),
        "/v1/firm/orders?cursor=a": (400, b'{"cuts":[{"shard":0,"position":"1"}],"cursor":"b"}'),
        "/v1/firm/orders?cursor=b": (200, batch("c", trade(stamp(2), 7, "sell", buyer=party(1, 2)))),
        "/v1/firm/orders?cursor=c": (401, b'{"reason":"no firm has this key"}'),
    }

    def do_GET(self) -> None:
        status, body = self.ANSWERS[self.path]
        self.send_response_only(status)
        self.end_headers()
        self.wfile.write(body)


class CommandTest(unittest.TestCase):
    def test_it_goes_through_a_cut_and_ends_with_its_key_even_in_the_c_locale(self) -> None:
        with postgres("SQL_ASCII") as database, http.server.HTTPServer(("127.0.0.1", 0), Gateway) as server:
            threading.Thread(target=server.serve_forever).start()
            self.addCleanup(server.shutdown)
            for line in ("shard 0 was cut after position 1", "halyard-loader: no firm has this key"):
                self.run_until(line, database, "--from", "now", f"http://127.0.0.1:{server.server_port}")
            self.run_until("would send the key in the clear", database, "http://gateway.invalid:1")

            database.execute("set search_path = halyard")
            self.assertEqual(database.execute(ORDERS).fetchall(), [(1, "open", 2, 7, 10)])
            voided = database.execute("select quantity, client_id from voided_fills").fetchall()
            self.assertEqual(voided, [(4, AWKWARD)])

    def test_each_end_gives_a_silent_connection_up_within_ten_seconds(self) -> None:
        port = free_base_port()
        with postgres(tcp_port=port), connect(f"host=127.0.0.1 port={port} user=test dbname=postgres") as database:
            settings = database.execute("select name, setting::int from pg_settings where name like 'tcp%'")
            server = {name: value for name, value in settings}
            with socket.socket(fileno=os.dup(database.fileno())) as own:
                self.assertEqual(database.info.get_parameters()["tcp_user_timeout"], "10000")
                self.assertLess(own.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE), 10)

        self.assertEqual(server["tcp_user_timeout"], 10_000)
        self.assertIn(server["tcp_keepalives_idle"], range(1, 10))

    def test_a_loader_that_waits_for_another_holds_no_snapshot(self) -> None:
        with postgres() as first, psycopg.connect(first.info.dsn, autocommit=True) as second:
            second.execute("set statement_timeout = '20s'")
            await_lock(first)
            snapshots: list[object] = []

            def look_and_leave(_: float) -> None:
                activity = "select backend_xmin from pg_stat_activity where pid = %s"
                snapshots.extend(first.execute(activity, [second.info.backend_pid]))
                first.execute("select pg_advisory_unlock_all()")

            with mock.patch("time.sleep", look_and_leave):
                await_lock(second)

        self.assertEqual(snapshots, [(None,)])

    def run_until(self, line: str, database: Database, *arguments: str) -> None:
        loader = Loader(database, "key", *arguments)
        try:
            loader.await_line(line)
        finally:
            loader.kill()
