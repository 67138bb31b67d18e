"""Keeps a firm's orders, fills and positions in PostgreSQL, or all firms'. The key is in HALYARD_KEY."""

import argparse
import gc
import http.client
import itertools
import logging
import os
import ssl
import sys
import time
import zoneinfo

import psycopg

from ..websocket import Endpoint
from .database import connect
from .follower import Follower
from .schema import log
from .store import Overtaken, Store

_RETRY_S = 0.2
_RECONNECT_S = 1.0
# A standby that takes over is read-only at first.
_PASSING = (
    psycopg.OperationalError, psycopg.errors.IdleInTransactionSessionTimeout, psycopg.errors.ReadOnlySqlTransaction
)


def _run() -> None:
    parser = argparse.ArgumentParser(prog="halyard-loader", description=__doc__)
    parser.add_argument("gateways", nargs="+", metavar="URL", help="one in each site, nearest first")
    parser.add_argument("--database", required=True, help="a connection string, such as dbname=acme")
    parser.add_argument("--ca-file", help="the venue's ca.pem")
    parser.add_argument("--from", dest="start", metavar="TIME", help="where a new database starts: now, or a time")
    parser.add_argument("--time-zone", help="where a new database's days begin, such as Europe/London (default: UTC)")
    parser.add_argument("--only-trades", action="store_true", help="with a clearing key, leave the orders out")
    arguments = parser.parse_args()
    key = os.environ.get("HALYARD_KEY", "").strip() or parser.error("put a key in HALYARD_KEY")
    if arguments.time_zone not in (None, *zoneinfo.available_timezones()):
        parser.error(f"there is no time zone {arguments.time_zone}")
    for gateway in arguments.gateways:
        Endpoint.parse(gateway)
    tls = ssl.create_default_context(cafile=arguments.ca_file)
    has_connected = False
    while True:
        try:
            with connect(arguments.database) as database:
                has_connected = True
                store = Store(database, arguments.time_zone, starts_late=bool(arguments.start))
                _follow(Follower(store, key, tls, arguments.start, arguments.only_trades), arguments.gateways)
        except _PASSING as problem:
            if not has_connected:
                raise
            log.warning("connecting to the database again: %s", problem)
            time.sleep(_RECONNECT_S)


def _follow(follower: Follower, gateways: list[str]) -> None:
    for gateway in itertools.cycle(gateways):
        try:
            log.info("leaving %s: %s", gateway, _follow_in_turn(follower, gateway))
        except (OSError, http.client.HTTPException) as problem:
            log.info("leaving %s: %s", gateway, problem)
        time.sleep(_RETRY_S)


def _follow_in_turn(follower: Follower, gateway: str) -> str:
    while True:
        try:
            return follower.follow(gateway)
        except Overtaken:
            log.info("waiting while another loader stores")
            follower.store.await_turn()


def main() -> None:
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s", stream=sys.stdout)
    gc.set_threshold(200_000)  # Waiting rows are many, and form no cycles.
    try:
        _run()
    except (psycopg.Error, OSError, ValueError) as problem:
        sys.exit(f"halyard-loader: {problem}")
    except KeyboardInterrupt:
        sys.exit(130)


if __name__ == "__main__":
    main()
