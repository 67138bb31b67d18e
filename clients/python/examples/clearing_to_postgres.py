"""Loads every trade and bust of a venue into PostgreSQL, exactly once. Its clearing key is in HALYARD_KEY.

Rows and the cursor that follows them are committed together, so it can be killed at any moment.
"""

import argparse
import http.client
import itertools
import json
import logging
import os
import ssl
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Iterable
from typing import Any

import psycopg

Json = dict[str, Any]
Database = psycopg.Connection[tuple[Any, ...]]

SCHEMA = """
create table if not exists trade_events (
    type text, trade_id text, shard int, position bigint, time_micros bigint,
    instrument text, price numeric, quantity numeric,
    buyer_firm_id int, buyer_firm text, buyer_account int, buyer_order_id bigint, buyer_client_id text,
    seller_firm_id int, seller_firm text, seller_account int, seller_order_id bigint, seller_client_id text,
    primary key (trade_id, type));
create table if not exists voided_trade_events (like trade_events);
create table if not exists trade_cursor as select ''::text as cursor;
"""
FIELDS = ("type", "trade_id", "shard", "position", "time_micros", "instrument", "price", "quantity")
PARTY_FIELDS = ("firm_id", "firm", "account", "order_id", "client_id")
VOID = """
with voided as (delete from trade_events where shard = %s and position > %s returning *)
insert into voided_trade_events select * from voided
"""
COMMIT_EVERY_S = 0.05
# A gateway sends a batch at least every 100 ms, and a takeover takes at most this long.
PATIENCE_S = 2.0
RETRY_S = 0.2
# A machine that dies closes no connection, so each end gives the other up after 10 s. That frees a dead loader's lock.
WATCH_LOADER = """
set tcp_keepalives_idle = 4; set tcp_keepalives_interval = 2; set tcp_keepalives_count = 3; set tcp_user_timeout = 10000
"""
WATCH_DATABASE: Json = dict(keepalives_idle=4, keepalives_interval=2, keepalives_count=3, tcp_user_timeout=10_000)

log = logging.getLogger("clearing")


def connect(address: str) -> Database:
    # With the encoding of a database that was made in the C locale, texts would come as bytes.
    database = psycopg.connect(address, autocommit=True, client_encoding="utf8", **WATCH_DATABASE)
    database.execute(WATCH_LOADER)
    return database


def await_lock(database: Database) -> None:
    """Polls, since a statement that waited would keep its snapshot, and so hold back VACUUM in the whole database."""
    while database.execute("select pg_try_advisory_lock(hashtext('halyard trade_cursor'))").fetchone() != (True,):
        time.sleep(RETRY_S)


def store(database: Database, events: list[Json], cursor: str) -> None:
    with database.transaction():
        with database.cursor().copy("copy trade_events from stdin") as copy:
            for event in events:
                parties = [event[side][name] for side in ("buyer", "seller") for name in PARTY_FIELDS]
                copy.write_row([event[name] for name in FIELDS] + parties)
        database.execute("update trade_cursor set cursor = %s where cursor <> %s", [cursor, cursor])


def undo(database: Database, cuts: list[Json], cursor: str) -> None:
    """An operator has cut the history. Trades after a cut are void, and their IDs will be given out again."""
    with database.transaction():
        for cut in cuts:
            rows = database.execute(VOID, [cut["shard"], int(cut["position"])]).rowcount
            log.warning("shard %s was cut after position %s, which voids %s rows", cut["shard"], cut["position"], rows)
        database.execute("update trade_cursor set cursor = %s", [cursor])


def load(database: Database, lines: Iterable[bytes]) -> str:
    """Returns why it is time for another gateway."""
    events: list[Json] = []
    committed_s = in_touch_s = time.monotonic()
    for line in itertools.takewhile(lambda text: text.endswith(b"\n"), lines):
        message, now_s = json.loads(line), time.monotonic()
        if message["type"] == "close":
            if message["cause"] == "bad_cursor":
                raise ValueError(message["reason"])
            return str(message["reason"])
        events += message["events"]
        if now_s - committed_s > COMMIT_EVERY_S:
            store(database, events, message["cursor"])
            events, committed_s = [], time.monotonic()
        if not message["unreachable_shards"]:
            in_touch_s = now_s
        elif now_s - in_touch_s > PATIENCE_S:
            return f"it can't reach shards {message['unreachable_shards']}"
    return "the connection has ended"


def follow(database: Database, gateway: str, key: str, tls: ssl.SSLContext) -> str:
    ((cursor,),) = database.execute("select cursor from trade_cursor")
    url = gateway.rstrip("/") + "/v1/clearing/trades" + (f"?cursor={cursor}" if cursor else "")
    request = urllib.request.Request(url)
    request.add_unredirected_header("Authorization", f"Bearer {key}")
    try:
        with urllib.request.urlopen(request, timeout=PATIENCE_S, context=tls) as lines:
            log.info("following %s", gateway)
            return load(database, lines)
    except urllib.error.HTTPError as error:
        if error.code == 429 or error.code >= 500:
            raise
        refusal = json.load(error)
        if "cuts" not in refusal:
            raise ValueError(refusal["reason"]) from error
        undo(database, refusal["cuts"], refusal["cursor"])
        return "the history was cut"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("gateways", nargs="+", metavar="URL", help="one in each site, nearest first")
    parser.add_argument("--database", required=True, help="a connection string, such as dbname=clearing")
    parser.add_argument("--ca-file", help="the venue's ca.pem")
    arguments = parser.parse_args()
    key = os.environ.get("HALYARD_KEY", "").strip() or parser.error("put a clearing key in HALYARD_KEY")
    tls = ssl.create_default_context(cafile=arguments.ca_file)
    with connect(arguments.database) as database:
        log.info("waiting until no other loader runs")
        await_lock(database)
        database.execute(SCHEMA)
        for gateway in itertools.cycle(arguments.gateways):
            try:
                log.info("leaving %s: %s", gateway, follow(database, gateway, key, tls))
            except (OSError, http.client.HTTPException) as problem:
                log.info("leaving %s: %s", gateway, problem)
            time.sleep(RETRY_S)


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s", stream=sys.stdout)
    try:
        main()
    except (psycopg.Error, OSError, ValueError) as problem:
        sys.exit(f"clearing_to_postgres: {problem}")
    except KeyboardInterrupt:
        sys.exit(130)
