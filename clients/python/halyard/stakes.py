"""The orders that cancel-on-disconnect would take: those listed at the start, as the reports have changed them.

No report tells of another session's cancel, so a shard's are checked when they keep the client from moving, and when
they pile up.
"""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Set

from .messages import Json
from .streams import Cursors

# Fewer orders than this on a shard aren't worth a query to forget.
_PILE = 4096


class Stakes:
    def __init__(self, cursors: Cursors, is_counting: bool) -> None:
        self._cursors = cursors
        self._is_counting = is_counting
        self._open_orders: defaultdict[int, set[tuple[str, str]]] = defaultdict(set)
        self._inherited: set[int] = set()
        # While a list is awaited, which may be older than the reports.
        self._ended_since_asked: set[tuple[str, str]] | None = None
        self._doubted: set[int] = set()
        self._has_doubts = asyncio.Event()
        # How many orders each shard had after its last check.
        self._checked_sizes: dict[int, int] = {}

    def on_resume(self) -> None:
        """An earlier program may have left orders wherever it had reports, until the venue has listed them."""
        self._inherited = self._used()

    def on_asked(self) -> None:
        self._ended_since_asked = set()

    def on_asking_ended(self) -> None:
        self._ended_since_asked = None

    def on_listed(self, parts: list[Json]) -> None:
        for part in parts:
            self._open_orders[part["shard"]] |= _orders_in(part) - (self._ended_since_asked or set())
        self._inherited = set()

    def on_report(self, report: Json) -> None:
        if not self._is_counting or report["repeat"] or "open_quantity" not in report:
            return
        orders, order = self._open_orders[report["shard"]], (report["instrument"], report["order_id"])
        if not float(report["open_quantity"]):
            orders.discard(order)
            if self._ended_since_asked is not None:
                self._ended_since_asked.add(order)
        elif report.get("kind") == "new":  # An amendment may be of another session's order, whose end isn't told here.
            orders.add(order)
            if len(orders) >= max(_PILE, 2 * self._checked_sizes.get(report["shard"], 0)):
                self.doubt({report["shard"]})

    def has_orders_on(self, shards: Set[int]) -> bool:
        return any(self._open_orders[shard] for shard in shards)

    def doubt(self, shards: Set[int]) -> None:
        self._doubted |= shards
        self._has_doubts.set()

    async def check_doubted(self, list_shard_of: Callable[[str], Awaitable[list[Json] | None]]) -> None:
        """Never ends. An order that was known before the venue was asked, and that it doesn't list, has ended."""
        while True:
            while not self._doubted:
                self._has_doubts.clear()
                await self._has_doubts.wait()
            for shard in sorted(self._doubted):
                known = set(self._open_orders[shard])
                if known and (parts := await list_shard_of(next(iter(known))[0])):
                    self._open_orders[shard] -= known.difference(*map(_orders_in, parts))
                self._checked_sizes[shard] = len(self._open_orders[shard])
                self._doubted.remove(shard)

    def worth_of(self, reached: Set[int]) -> tuple[int, int, int, int]:
        """Ranks a gateway by the shards that it reaches, and first by those where orders are, or may be."""
        with_orders = sum(bool(self._open_orders[shard]) for shard in reached)
        return with_orders, len(reached & self._inherited), len(reached), len(reached & self._used())

    def _used(self) -> set[int]:
        return {shard for shard, cursor in self._cursors.items() if cursor.report_number and self._is_counting}


def _orders_in(part: Json) -> set[tuple[str, str]]:
    return {(order["instrument"], order["order_id"]) for order in part["orders"]}
