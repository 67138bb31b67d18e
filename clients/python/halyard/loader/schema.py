"""Makes the schema, or brings an earlier release's up to date."""

import logging
import time
from importlib import resources

from .cursors import places_in, without_parts_of_steps
from .database import Database, transaction
from .tables import EVENT, UNVOID_STANDING_FILLS, rows_after, take_back

_LOCK_POLL_S = 0.2
_COPIES = """
ctid = any(array(
    select ctid from (select ctid, row_number() over (partition by {}) as copy from {}) as numbered where copy > 1))
"""

log = logging.getLogger("halyard.loader")


def prepare(database: Database, time_zone: str, starts_late: bool) -> None:
    if not _try_to_prepare(database, time_zone, starts_late):
        log.info("waiting until no other loader runs")
        # A statement that waited would keep its snapshot, and so hold back VACUUM in the whole database.
        while not _try_to_prepare(database, time_zone, starts_late):
            time.sleep(_LOCK_POLL_S)


def _try_to_prepare(database: Database, time_zone: str, starts_late: bool) -> bool:
    def holds(condition: str) -> bool:
        return database.execute(f"select {condition}").fetchone() == (True,)

    with transaction(database):
        if holds("to_regclass('halyard.starts') is not null"):
            return True
        # The loader of 0.5.0 has this lock for as long as it runs.
        if not holds("pg_try_advisory_xact_lock(hashtext('halyard.loader'))"):
            return False
        if holds("exists (select from pg_tables where (schemaname, tablename) = ('halyard', 'starts'))"):
            return True
        if holds("to_regnamespace('halyard') is null"):
            database.execute("create schema halyard")
        if holds("to_regclass('halyard.loader') is null"):
            _run(database, "schema-1.sql")
            database.execute("insert into loader values (null, %s)", [time_zone])
        _mend_rows_of_0_5_0(database)
        database.execute("update loader set starts_late = %s", [starts_late])
        return True


def _mend_rows_of_0_5_0(database: Database) -> None:
    """Behind a pooler it could store rows twice and move its cursor back. It listed fills as void that stood."""
    for table in ("fills", "order_events", "loader"):  # A published table needs that before a row is deleted.
        database.execute(f"alter table {table} replica identity full")
    fills = _COPIES.format("shard, position, trade_id, type, side", "fills")
    ((cursor,),) = database.execute("select cursor from loader")
    ahead = rows_after(enumerate(place.position for place in (places_in(cursor) if cursor else [])))
    database.execute("update loader set cursor = %s", [cursor and without_parts_of_steps(cursor)])
    if count := take_back(database, f"{fills} or {ahead}", f"{_COPIES.format(EVENT, 'order_events')} or {ahead}"):
        log.warning("%s fills had been stored twice or ahead of the cursor, and are taken back", count)
    _run(database, "schema-2.sql")
    database.execute(UNVOID_STANDING_FILLS)


def _run(database: Database, script: str) -> None:
    database.execute(resources.files(__package__).joinpath(script).read_bytes())
