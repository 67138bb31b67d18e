"""Connections and transactions. Nothing outlasts a transaction, so a pooler may give each one another server."""

import contextlib
import csv
import io
import json
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import psycopg

from .rows import Json, Row

Database = psycopg.Connection[tuple[Any, ...]]

# A machine that dies closes no connection, so each end gives the other up within 10 s.
_WATCH_DATABASE: Json = dict(keepalives_idle=4, keepalives_interval=2, keepalives_count=3, tcp_user_timeout=10_000)
_WATCH_LOADER = """
set local tcp_keepalives_idle = 4; set local tcp_keepalives_interval = 2; set local tcp_keepalives_count = 3;
set local tcp_user_timeout = 10000; set local idle_in_transaction_session_timeout = '7s';
"""
_OWN_SETTINGS = """
set transaction isolation level read committed;
set local search_path = halyard; set local statement_timeout = 0; set local lock_timeout = 0; set local jit = off;
"""


def connect(address: str) -> Database:
    # With the encoding of a database that was made in the C locale, texts would come as bytes.
    # A prepared plan would date from when the tables were small.
    database = psycopg.connect(
        address, autocommit=True, client_encoding="utf8", prepare_threshold=None, **_WATCH_DATABASE
    )
    # Each statement is then one message. The server would wait for the rest of several with no time limit.
    database.cursor_factory = psycopg.ClientCursor
    return database


@contextlib.contextmanager
def transaction(database: Database) -> Iterator[None]:
    with database.transaction():
        database.execute(_OWN_SETTINGS + _WATCH_LOADER)
        yield


@dataclass(frozen=True)
class Columns:
    """Those that the loader writes, in the order of its rows' values. A table may have more."""

    definitions: str

    def _pairs(self) -> list[list[str]]:
        return [column.split() for column in self.definitions.split(",")]

    def __str__(self) -> str:
        return ", ".join(name for name, _ in self._pairs())

    def given(self) -> str:
        """Selects the rows that as_parameter has made. Unlike a COPY, it can't wait for a dead loader with no limit."""
        values = (f"nullif(r ->> {at}, '')::{kind} as {name}" for at, (name, kind) in enumerate(self._pairs()))
        return f"select {', '.join(values)} from jsonb_array_elements(%(rows)s::jsonb) as r"

    def copy(self, database: Database, table: str, rows: list[Row]) -> None:
        text = io.StringIO()
        csv.writer(text).writerows(rows)
        with database.cursor().copy(f"copy {table} ({self}) from stdin (format csv)") as copy:
            copy.write(text.getvalue())


def as_parameter(rows: list[Row]) -> Json:
    return {"rows": json.dumps(rows, default=str, ensure_ascii=False, check_circular=False, separators=(",", ":"))}
