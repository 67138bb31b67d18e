"""The tables. Each transaction ends with the cursor that follows its rows, so a kill may come at any moment."""

import csv
import io
import logging
import time
from importlib import resources
from typing import Any
from zoneinfo import ZoneInfo

import psycopg

from .rows import Json, Orders, Row, Rows

Database = psycopg.Connection[tuple[Any, ...]]

_LOCK_POLL_S = 0.2
# A machine that dies closes no connection, so each end gives the other up after 10 s. That frees a dead loader's lock.
_WATCH_LOADER = """
set tcp_keepalives_idle = 4; set tcp_keepalives_interval = 2; set tcp_keepalives_count = 3; set tcp_user_timeout = 10000
"""
_WATCH_DATABASE: Json = dict(keepalives_idle=4, keepalives_interval=2, keepalives_count=3, tcp_user_timeout=10_000)

# The planner knows nothing of temporary tables, and would scan all orders to change a few.
_PREPARE = """
set search_path = halyard; set enable_hashjoin = off; set enable_mergejoin = off; set jit = off;
create temporary table booked (like fills) on commit delete rows;
create temporary table changes on commit delete rows as
    select instrument, order_id, status, open_quantity, filled_quantity, price, quantity, stop_price
    from orders with no data;
"""
_CHANGE_ORDERS = """
update orders as o set
    status = coalesce(c.status, o.status), open_quantity = coalesce(c.open_quantity, o.open_quantity),
    filled_quantity = o.filled_quantity + c.filled_quantity, price = coalesce(c.price, o.price),
    quantity = coalesce(c.quantity, o.quantity), stop_price = coalesce(c.stop_price, o.stop_price)
from changes as c where o.order_id = c.order_id and o.instrument = c.instrument
"""
_BOOK = """
with sums as (
    select account, day, instrument,
        sum(quantity * (side = 'buy')::int) as bought, sum(quantity * (side = 'sell')::int) as sold,
        sum(price * quantity * (side = 'buy')::int) as paid, sum(price * quantity * (side = 'sell')::int) as received
    from booked group by 1, 2, 3),
days as (
    insert into daily_totals as t select * from sums on conflict (account, day, instrument) do update set
        bought = t.bought + excluded.bought, sold = t.sold + excluded.sold,
        paid = t.paid + excluded.paid, received = t.received + excluded.received)
insert into positions as p select account, instrument, sum(bought - sold) from sums group by 1, 2
on conflict (account, instrument) do update set quantity = p.quantity + excluded.quantity
"""
_VOID = """
with
void_fills as (delete from fills where shard = %(shard)s and position > %(position)s returning *),
void_events as (delete from order_events where shard = %(shard)s and position > %(position)s returning *),
kept as (insert into voided_fills select * from void_fills),
unbooked as (insert into booked select * from void_fills)
insert into void_orders
select account, instrument, order_id from void_fills union select account, instrument, order_id from void_events
"""
_UNBOOK_DAYS = """
delete from daily_totals as t using (select distinct account, day, instrument from booked) as b
where (t.account, t.day, t.instrument) = (b.account, b.day, b.instrument)
    and not exists (select from fills as f where (f.account, f.day, f.instrument) = (t.account, t.day, t.instrument))
"""
_STANDING = """
select * from {} as t where account = any(array(select distinct account from void_orders))
    and (instrument, order_id) in (select instrument, order_id from void_orders)
"""

log = logging.getLogger("halyard.loader")


def connect(address: str) -> Database:
    # With the encoding of a database that was made in the C locale, texts would come as bytes.
    # A prepared plan would date from when the tables were small.
    database = psycopg.connect(
        address, autocommit=True, client_encoding="utf8", prepare_threshold=None, **_WATCH_DATABASE
    )
    database.execute(_WATCH_LOADER)
    return database


def await_lock(database: Database) -> None:
    """Polls, since a statement that waited would keep its snapshot, and so hold back VACUUM in the whole database."""
    while database.execute("select pg_try_advisory_lock(hashtext('halyard.loader'))").fetchone() != (True,):
        time.sleep(_LOCK_POLL_S)


class Store:
    def __init__(self, database: Database, time_zone: str | None) -> None:
        """Makes the tables, if they are new. The caller has the lock."""
        self._database = database
        if database.execute("select to_regclass('halyard.loader')").fetchone() == (None,):
            with database.transaction():
                database.execute(resources.files(__package__).joinpath("schema.sql").read_bytes())
                database.execute("insert into loader values (null, %s)", [time_zone or "UTC"])
        database.execute(_PREPARE)
        ((stored,),) = database.execute("select time_zone from loader")
        if time_zone not in (None, stored):
            raise ValueError(f"this database counts its days in {stored}, not in {time_zone}")
        self.zone = ZoneInfo(stored)

    def cursor(self) -> str | None:
        ((cursor,),) = self._database.execute("select cursor from loader")
        return None if cursor is None else str(cursor)

    def add(self, rows: Rows, cursor: str) -> None:
        with self._database.transaction():
            self._copy("order_events", rows.order_events)
            self._copy("orders", rows.orders.placed())
            if self._copy("changes", rows.orders.changed()):
                self._database.execute(_CHANGE_ORDERS)
            if self._copy("booked", rows.fills):
                self._database.execute("insert into fills select * from booked;" + _BOOK)
            self._move_to(cursor)

    def undo(self, cuts: list[Json], cursor: str) -> None:
        """An operator has cut the history. All after a cut is void, and its IDs will be given out again."""
        execute = self._database.execute
        with self._database.transaction():
            execute("create temporary table void_orders (account int, instrument text, order_id bigint) on commit drop")
            for cut in cuts:
                execute(_VOID, {"shard": cut["shard"], "position": int(cut["position"])})
                log.warning("shard %s was cut after position %s", cut["shard"], cut["position"])
            execute("set local enable_hashjoin = on; analyze void_orders")
            fills = execute("update booked set quantity = -quantity").rowcount
            execute(_BOOK)
            execute(_UNBOOK_DAYS)
            self._fold_void_orders_again()
            self._move_to(cursor)
        log.warning("that voids %s fills", fills)

    def _fold_void_orders_again(self) -> None:
        execute = self._database.execute
        execute("delete from orders where (instrument, order_id) in (select instrument, order_id from void_orders)")
        orders = Orders()
        # Within a step, an order's open quantity only falls.
        for row in execute(_STANDING.format("order_events") + " order by sequence, open_quantity desc"):
            orders.apply_event(row)
        for row in execute(_STANDING.format("fills")):
            orders.apply_fill(row)
        self._copy("orders", orders.placed())

    def _move_to(self, cursor: str) -> None:
        self._database.execute("update loader set cursor = %s", [cursor])

    def _copy(self, table: str, rows: list[Row]) -> bool:
        if rows:
            text = io.StringIO()
            csv.writer(text).writerows(rows)
            with self._database.cursor().copy(f"copy {table} from stdin (format csv)") as copy:
                copy.write(text.getvalue())
        return bool(rows)
