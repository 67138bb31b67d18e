"""The example that loads PostgreSQL, against a scripted gateway. test_cluster.py runs it against real ones."""

import http.server
import json
import os
import runpy
import socket
import threading
import time
import unittest
from unittest import mock

import psycopg

from .postgres import EXAMPLE, Loader, postgres

PARTY = {"firm_id": 1, "firm": "acme", "account": 1, "order_id": "1", "client_id": "');--\\N"}


def batch(cursor: str, *trades: tuple[str, int, int, int]) -> str:
    alike = {"type": "trade", "time_micros": "1", "instrument": "A", "quantity": "1", "buyer": PARTY, "seller": PARTY}
    events = [dict(zip(("trade_id", "shard", "position", "price"), trade), **alike) for trade in trades]
    return json.dumps({"type": "batch", "events": events, "cursor": cursor, "unreachable_shards": []}) + "\n"


class Gateway(http.server.BaseHTTPRequestHandler):
    ANSWERS = {
        "": (200, batch("a", ("1-1-0", 0, 5, 10), ("1-2-0", 0, 6, 11), ("2-1-0", 1, 9, 12)) + '{"type":"ba'),
        "a": (400, json.dumps({"cuts": [{"shard": 0, "position": "5"}], "cursor": "b"})),
        "b": (200, batch("c", ("1-2-0", 0, 7, 13))),
        "c": (401, json.dumps({"reason": "no firm has this key"})),
    }

    def do_GET(self) -> None:
        status, body = self.ANSWERS[self.path.partition("cursor=")[2]]
        self.send_response_only(status)
        self.end_headers()
        time.sleep(0.1)  # As long as between heartbeats, so that a commit is due.
        self.wfile.write(body.encode())


class ClearingLoaderTest(unittest.TestCase):
    def test_a_cut_voids_only_what_lies_past_it_and_frees_those_ids(self) -> None:
        self.load_through_a_cut("UTF8")

    def test_it_resumes_in_a_database_of_the_c_locale(self) -> None:
        self.load_through_a_cut("SQL_ASCII")

    def test_each_end_gives_a_silent_connection_up_within_ten_seconds(self) -> None:
        connect = runpy.run_path(str(EXAMPLE))["connect"]
        with socket.create_server(("127.0.0.1", 0)) as free:
            port = free.getsockname()[1]
        with postgres(tcp_port=port), connect(f"host=127.0.0.1 port={port} user=test dbname=postgres") as database:
            server = dict(database.execute("select name, setting::int from pg_settings where name like 'tcp%'"))
            with socket.socket(fileno=os.dup(database.fileno())) as own:
                self.assertEqual(database.info.get_parameters()["tcp_user_timeout"], "10000")
                self.assertLess(own.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE), 10)

        self.assertEqual(server["tcp_user_timeout"], 10_000)
        self.assertIn(server["tcp_keepalives_idle"], range(1, 10))

    def test_a_loader_that_waits_for_another_holds_no_snapshot(self) -> None:
        await_lock = runpy.run_path(str(EXAMPLE))["await_lock"]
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

    def load_through_a_cut(self, encoding: str) -> None:
        with postgres(encoding) as database, http.server.HTTPServer(("127.0.0.1", 0), Gateway) as server:
            threading.Thread(target=server.serve_forever).start()
            loader = Loader(database, "key", f"http://127.0.0.1:{server.server_port}")
            try:
                loader.await_line("shard 0 was cut after position 5, which voids 1 rows")
                loader.await_line("clearing_to_postgres: no firm has this key")
            finally:
                loader.kill()
                server.shutdown()

            standing = database.execute("select trade_id, price from trade_events order by 1").fetchall()
            voided = database.execute("select trade_id, price, buyer_client_id from voided_trade_events").fetchall()
            self.assertEqual(standing, [("1-1-0", 10), ("1-2-0", 13), ("2-1-0", 12)])
            self.assertEqual(voided, [("1-2-0", 11, PARTY["client_id"])])
