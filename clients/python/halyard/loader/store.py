"""The cursor. Each transaction moves it from where its rows begin to where they end, so none is ever stored twice."""

import time
from zoneinfo import ZoneInfo

from . import tables
from .cursors import places_in
from .database import Database, transaction
from .rows import Json, Rows, Starts
from .schema import log, prepare

_POLL_S = 0.25
_POLLS_OF_A_TAKEOVER = 8

_MOVE = """
update loader set resume_from = %(to)s, starts_late = case when resume_from is null then %(late)s else starts_late end
where resume_from is not distinct from %(from)s
"""
# Until a shard's first cut, nothing of the firm's lies between its start and its first row.
_NOTE_START = """
insert into starts (shard, era, position) select %(shard)s, %(era)s, least(%(read)s,
    (select min(position) - 1 from order_events where shard = %(shard)s),
    (select min(position) - 1 from fills where shard = %(shard)s))
from loader where starts_late and not exists (select from starts where shard = %(shard)s)
"""


class Overtaken(Exception):
    """Another loader has moved the cursor."""


class Store:
    def __init__(self, database: Database, time_zone: str | None, starts_late: bool = False) -> None:
        """Makes the tables, if they are new."""
        self._database = database
        self._starts_late = starts_late
        prepare(database, time_zone or "UTC", starts_late)
        ((stored,),) = database.execute("select time_zone from halyard.loader")
        if time_zone not in (None, stored):
            raise ValueError(f"this database counts its days in {stored}, not in {time_zone}")
        self.zone = ZoneInfo(stored)
        self.resume()

    def resume(self) -> None:
        """Finds where the next rows must begin."""
        self.cursor = self._stored_cursor()
        self.starts = Starts(self._database.execute("select shard, era, position from halyard.starts").fetchall())

    def await_turn(self) -> None:
        """Returns once the cursor has stood still for 2 s. In a quiet market, the next commit says who goes on."""
        last, polls = None, 0
        while polls < _POLLS_OF_A_TAKEOVER:
            time.sleep(_POLL_S)
            cursor = self._stored_cursor()
            last, polls = cursor, polls + 1 if cursor == last else 0

    def add(self, rows: Rows, cursor: str) -> None:
        with transaction(self._database):
            # Before the cursor's row is locked, since nothing limits how long a COPY waits for a dead loader.
            if rows.order_events:
                tables.EVENT.copy(self._database, "order_events", rows.order_events)
            self._move_to(cursor)
            tables.add_orders_and_fills(self._database, rows)
            if rows.is_caught_up:
                self._database.execute(tables.VOID_DOUBTED_FILLS)
        self.cursor = cursor

    def undo(self, cuts: list[Json], cursor: str) -> None:
        """An operator has cut the history. All after a cut is void unless it comes again, and its IDs are free."""
        for cut in cuts:
            log.warning("shard %s was cut after position %s", cut["shard"], cut["position"])
        which = tables.rows_after((cut["shard"], int(cut["position"])) for cut in cuts)
        with transaction(self._database):
            self._move_to(cursor)
            for cut in cuts:
                place = places_in(self.cursor or "")[cut["shard"]]
                self._database.execute(_NOTE_START, {"shard": cut["shard"], "era": place.era, "read": place.position})
            fills = tables.take_back(self._database, which, which)
            self._database.execute(f"insert into doubted_fills ({tables.FILL}) select * from taken_fills")
        self.resume()
        log.warning("that voids %s fills, but for any that come again", fills)

    def _stored_cursor(self) -> str | None:
        ((cursor,),) = self._database.execute("select resume_from from halyard.loader")
        return None if cursor is None else str(cursor)

    def _move_to(self, cursor: str) -> None:
        if not self._database.execute(_MOVE, {"from": self.cursor, "to": cursor, "late": self._starts_late}).rowcount:
            raise Overtaken
