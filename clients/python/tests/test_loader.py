"""The PostgreSQL loader, on scripted streams. test_cluster.py runs it against real gateways."""

import http.server
import json
import os
import random
import socket
import ssl
import threading
import unittest
from collections.abc import Iterator
from typing import Any
from unittest import mock

import psycopg

from halyard.loader import schema
from halyard.loader.database import Database, connect, transaction
from halyard.loader.follower import Follower
from halyard.loader.rows import Json, Rows
from halyard.loader.store import Overtaken, Store

from .cluster import free_base_port
from .postgres import Loader, pooler, postgres

AWKWARD = "\"',);--\\N"
DAY = 86_400_000_000
ORDERS = "select order_id, status, open_quantity, filled_quantity, price from orders order by 1"
TABLES = ("orders", "order_events", "fills", "daily_totals", "positions")


def stamp(sequence: int, micros: int = 1, shard: int = 0, era: int = 0) -> Json:
    place = dict(shard=shard, era=era, position=str(sequence))
    return dict(instrument="AB"[shard], sequence=str(sequence), time_micros=str(micros), **place)


def at(position: int, era: int = 0) -> str:
    return f"firm_81_{era}.{position}.0-0.0.0"


def party(order_id: int, left: int = 0) -> Json:
    owner = dict(firm_id=1, firm="acme", account=1, session=1, client_id=AWKWARD)
    return dict(owner, order_id=str(order_id), open_quantity=str(left))


def order(when: Json, kind: str, outcome: str, own: Json, **more: str | None) -> Json:
    return dict(type="order", kind=kind, outcome=outcome, side="buy", cancel_cause="none", **when, **own, **more)


def trade(when: Json, quantity: int, taker_side: str | None, **sides: Json) -> Json:
    fields = dict(trade_id=f"1-{when['sequence']}-0", price="10", quantity=str(quantity), taker_side=taker_side)
    return dict(type="trade", **fields, **when, **sides)


def batch(cursor: str, *events: Json, more: bool = False) -> bytes:
    fields = dict(type="batch", events=events, cursor=cursor, unreachable_shards=[], more=more)
    return json.dumps(fields).encode() + b"\n"


def next_event(dice: random.Random, history: list[Json], era: int) -> Json:
    """Of an order that is new or has been seen, or a bust of a trade."""
    when = stamp(len(history) + 1, micros=dice.randrange(3 * DAY), era=era)
    placed = [int(event["sequence"]) for event in history if event.get("kind") == "new"]
    busted = {event["trade_id"] for event in history if event["type"] == "bust"}
    trades = [event for event in history if event["type"] == "trade" and event["trade_id"] not in busted]
    price, quantity = dice.choice([None, "10", "11.5"]), str(dice.randint(5, 9))
    terms = dict(price=price, quantity=quantity, stop_price=dice.choice([None, "12", "13"]))
    choices = [order(when, "new", dice.choice(["rested", "parked"]), party(len(history) + 1, 5), **terms)]
    if placed:
        own = party(dice.choice(placed), dice.randrange(4))
        choices += [
            order(when, "replace", dice.choice(["rested", "parked", "refused_halted"]), own, **terms),
            order(when, dice.choice(["cancel", "trigger"]), dice.choice(["cancelled", "refused_halted"]), own),
            *[trade(when, dice.randint(1, 3), "sell", buyer=own)] * 2,
        ]
    return dice.choice(choices + [{**each, **when, "type": "bust"} for each in trades[-1:]])


PLACED = order(stamp(1), "new", "rested", party(1, 9), price="10", quantity="9")
MADE = trade(stamp(2), 4, "sell", buyer=party(1, 5))


class TablesTest(unittest.TestCase):
    address: str

    @classmethod
    def setUpClass(cls) -> None:
        cls.address = cls.enterClassContext(postgres()).info.dsn

    def setUp(self) -> None:
        self.database = self.enterContext(connect(self.address))
        self.database.execute("set search_path = halyard")
        self.start_anew()

    def start_anew(self, starts_late: bool = False) -> None:
        self.database.execute("drop schema if exists halyard cascade")
        self.use(Store(self.database, "Asia/Tokyo", starts_late))

    def use(self, store: Store) -> None:
        self.store = store
        self.follower = Follower(store, "key", ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))

    def load(self, *events: Json, era: int = 0, more: bool = False) -> None:
        self.follower.load([batch(at(int(events[-1]["position"]) if events else 0, era), *events, more=more)])

    def cut(self, position: int, era: int = 1) -> None:
        with self.assertLogs("halyard.loader"):
            self.store.undo([{"shard": 0, "position": str(position)}], at(position, era))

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

        self.cut(2)
        self.assertEqual((self.tables(), self.store.cursor), (before, at(2, era=1)))
        self.load(era=1)
        self.assertCountEqual(self.rows("select trade_id, quantity from voided_fills"), [("1-4-0", 6), ("1-2-0", -4)])
        self.load(*lost)
        self.assertEqual(self.tables(), after)

    def test_no_commit_cut_or_setting_changes_what_is_stored(self) -> None:
        self.database.execute("set datestyle = 'SQL, DMY'; set default_transaction_isolation = serializable")
        for seed in range(12):
            dice, history, told, start = random.Random(seed), list[Json](), list[Json](), seed % 2 * 8
            self.start_anew(starts_late=start > 0)
            read = start
            for era in range(4):
                for _ in range(15):
                    history.append(next_event(dice, history, era))
                wanted = [event for event in history if event["era"] > 0 or int(event["position"]) > start]
                while read < len(history):
                    events = history[read:(read := read + dice.randint(1, 6))]
                    self.load(*events, era=era, more=read < len(history))
                told += wanted
                if era < 3:
                    del history[dice.randint(3, len(history)):]
                    read = dice.choice([0, dice.randint(0, len(history)), len(history)])
                    self.cut(read, era + 1)
            self.database.execute("set datestyle = 'ISO'")
            stored, voided = self.tables(), self.rows("select extract(epoch from time) * 1000000 from voided_fills")
            lost = {int(each["time_micros"]) for each in told if each["type"] != "order" and each not in history}
            self.assertCountEqual([micros for micros, in voided], lost, seed)
            self.start_anew()
            self.load(*wanted)
            self.assertEqual(stored, self.tables(), seed)
            self.database.execute("set datestyle = 'SQL, DMY'")

    def test_a_fill_is_void_only_once_the_stream_has_caught_up_without_it(self) -> None:
        self.load(PLACED, MADE, trade(stamp(3), 1, "sell", buyer=party(1, 4)))
        self.cut(1)
        self.load(MADE, era=1, more=True)
        self.assertEqual(self.rows("select trade_id from voided_fills"), [])
        self.load(trade(stamp(3, micros=2, era=1), 1, "sell", buyer=party(1, 4)), era=1)
        self.assertEqual(self.rows("select trade_id from voided_fills"), [("1-3-0",)])

    def test_a_cut_keeps_an_order_whose_events_the_firm_has_deleted(self) -> None:
        self.load(PLACED, MADE)
        self.database.execute("delete from order_events")
        self.load(trade(stamp(3), 1, "sell", buyer=party(1, 4)))
        self.cut(2)
        self.assertEqual(self.rows(ORDERS), [(1, None, None, 4, 10)])

    def test_two_loaders_store_each_row_once_behind_a_pooler_and_leave_it_no_settings(self) -> None:
        for mode in ("transaction", "session"):
            self.start_anew()
            with pooler(self.database, mode) as pooled, connect(pooled) as first, connect(pooled) as second:
                standby = Store(second, None)
                self.use(Store(first, None))
                self.load(PLACED, MADE)
                self.use(standby)
                with self.assertRaises(Overtaken):
                    self.load(PLACED, MADE)
                with mock.patch("time.sleep"):
                    standby.await_turn()
                standby.resume()
                self.load(trade(stamp(3), 1, "sell", buyer=party(1, 4)))
                self.assertEqual(first.execute("show search_path").fetchone(), ('"$user", public',))
            self.assertEqual(self.rows("select quantity from positions"), [(5,)])
            self.assertEqual(self.rows("select count(*) from order_events"), [(3,)])

    def test_it_holds_back_no_vacuum_and_bears_what_administrators_do(self) -> None:
        self.database.execute("drop schema halyard cascade; create schema halyard")
        self.database.execute("create publication everything for all tables")
        self.addCleanup(self.database.execute, "drop publication everything")
        Store(self.database, None)
        for table in ("fills", "orders", "order_events", "positions", "daily_totals", "voided_fills"):
            self.database.execute(f"alter table {table} add note text default 'none'".encode())
        self.use(Store(self.database, None))
        self.load(PLACED, MADE, trade(stamp(3), 1, "sell", buyer=party(1, 4)))
        self.cut(2)
        self.load(era=1)

        self.assertEqual(self.rows("select quantity, note from positions"), [(4, "none")])
        self.assertEqual(self.rows("select relname from pg_class where relpersistence = 't'"), [])

    def test_what_the_loader_of_0_5_0_stored_is_kept_and_mended(self) -> None:
        lifted = order(stamp(3), "replace", "parked", party(1, 5), price=None, quantity="9", stop_price="12")
        ahead = [order(stamp(4), "reduce", "rested", party(1, 3)), trade(stamp(5), 1, "sell", buyer=party(1, 2))]
        self.load(PLACED, MADE, lifted, *ahead)
        sound = self.tables()
        self.database.execute("drop schema if exists sound cascade; alter schema halyard rename to sound")
        self.addCleanup(self.database.execute, "drop schema sound cascade")
        self.database.execute("create schema halyard")
        schema._run(self.database, "schema-1.sql")
        for table in TABLES:
            self.database.execute(f"insert into {table} select * from sound.{table}".encode())
        self.database.execute("""
            insert into loader values ('firm_81_0.3.1-0.0.0', 'Asia/Tokyo');
            alter table fills add loaded timestamptz not null default now();
            insert into voided_fills select * from sound.fills;
            update voided_fills set time = time - interval '1 s' where position = 5;
            insert into fills select * from sound.fills where position = 2;
            insert into order_events select * from order_events where position = 2;
            update positions set quantity = quantity + 4;
            update daily_totals set bought = bought + 4, paid = paid + 40;
            update orders set price = 10, filled_quantity = filled_quantity + 4, open_quantity = 5""")

        with self.assertLogs("halyard.loader"):
            self.use(Store(self.database, None))
        self.assertEqual(self.store.cursor, at(3))
        self.load(*ahead)
        self.assertEqual(self.rows("select position from voided_fills"), [(5,)])
        self.cut(4)
        self.load(ahead[1], era=1)
        self.database.execute("alter table fills drop loaded")
        self.assertEqual(self.tables(), sound)

    def test_a_restore_brings_back_the_first_fills_that_an_earlier_cut_took(self) -> None:
        self.start_anew(starts_late=True)
        self.load(MADE)
        self.cut(1)
        self.follower.load([batch(at(7, era=1))])
        self.cut(0, era=2)
        self.load(trade(stamp(1), 100, "sell", buyer=party(1, 9)), MADE, era=2)
        self.assertEqual(self.rows("select quantity from positions"), [(4,)])

    def test_a_statement_is_one_message_which_the_idle_limit_covers(self) -> None:
        ((query, text),) = self.database.execute("select current_query(), %s", [AWKWARD])
        self.assertNotIn("$1", query)
        self.assertEqual(text, AWKWARD)

    def test_rows_are_never_stored_without_their_cursor(self) -> None:
        self.database.execute("alter table loader add check (resume_from is null)")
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
        "/v1/firm/orders?from=now": (200, batch(at(2), PLACED, MADE) + b'{"type":"ba'),
        f"/v1/firm/orders?cursor={at(2)}": (400, b'{"cuts":[{"shard":0,"position":"1"}],"cursor":"b"}'),
        "/v1/firm/orders?cursor=b": (200, batch("c", trade(stamp(2), 7, "sell", buyer=party(1, 2)))),
        "/v1/firm/orders?cursor=c": (401, b'{"reason":"no firm has this key"}'),
    }

    def do_GET(self) -> None:
        status, body = self.ANSWERS.get(self.path, (403, b"<html>"))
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

    def test_no_proxy_gets_the_key_and_another_servers_refusal_is_named(self) -> None:
        with http.server.HTTPServer(("127.0.0.1", 0), Gateway) as server:
            threading.Thread(target=server.serve_forever).start()
            self.addCleanup(server.shutdown)
            url = f"http://127.0.0.1:{server.server_port}"
            follower = Follower(mock.Mock(cursor="c"), "key", ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
            # As a proxy, this server would be asked for a whole URL, which it refuses.
            with mock.patch.dict(os.environ, http_proxy=url, no_proxy=""):
                self.assertRaisesRegex(ValueError, "no firm has this key", follower.follow, url)
            self.assertRaisesRegex(ValueError, "/x/v1/venue answers with status 403", follower.follow, url + "/x")

    def test_it_connects_again_when_the_database_drops_it(self) -> None:
        with postgres() as database, socket.socket() as nobody:
            nobody.bind(("127.0.0.1", 0))
            loader = Loader(database, "key", f"http://127.0.0.1:{nobody.getsockname()[1]}")
            self.addCleanup(loader.kill)
            loader.await_line("leaving")
            others = "from pg_stat_activity where pid <> pg_backend_pid() and backend_type = 'client backend'"
            database.execute(f"select pg_terminate_backend(pid) {others}".encode())
            loader.await_line("connecting to the database again")
            loader.await_line("leaving")

    def test_it_waits_for_a_standby_to_be_promoted(self) -> None:
        with postgres() as database:
            database.execute("alter database postgres set default_transaction_read_only = on")
            self.run_until("connecting to the database again", database, "http://127.0.0.1:1")

    def test_each_end_gives_a_silent_connection_up_within_ten_seconds(self) -> None:
        port = free_base_port()
        with postgres(tcp_port=port), connect(f"host=127.0.0.1 port={port} user=test dbname=postgres") as database:
            with transaction(database):
                settings = database.execute("select name, setting::int from pg_settings where name ~ '^(tcp|idle_in)'")
            server = {name: value for name, value in settings}
            with socket.socket(fileno=os.dup(database.fileno())) as own:
                self.assertEqual(database.info.get_parameters()["tcp_user_timeout"], "10000")
                self.assertLess(own.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE), 10)

        self.assertEqual(server["tcp_user_timeout"], 10_000)
        self.assertIn(server["tcp_keepalives_idle"], range(1, 10))
        self.assertIn(server["idle_in_transaction_session_timeout"], range(1, 10_000))

    def test_a_loader_that_waits_for_one_of_0_5_0_holds_no_snapshot(self) -> None:
        with postgres() as first, psycopg.connect(first.info.dsn, autocommit=True) as second:
            second.execute("set statement_timeout = '20s'")
            first.execute("select pg_advisory_lock(hashtext('halyard.loader'))")
            snapshots: list[object] = []

            def look_and_leave(_: float) -> None:
                activity = "select backend_xmin from pg_stat_activity where pid = %s"
                snapshots.extend(first.execute(activity, [second.info.backend_pid]))
                first.execute("select pg_advisory_unlock_all()")

            with mock.patch("time.sleep", look_and_leave), self.assertLogs("halyard.loader"):
                Store(second, None)

        self.assertEqual(snapshots, [(None,)])

    def run_until(self, line: str, database: Database, *arguments: str) -> None:
        loader = Loader(database, "key", *arguments)
        try:
            loader.await_line(line)
        finally:
            loader.kill()
