"""The orders that cancel-on-disconnect would take: those listed at the start, as the reports have changed them.

A shard that has yet to list them may have some. No report tells of another session's cancel, so a shard's are checked
when they keep the client from moving, and when they pile up.
"""

import asyncio
import random
from collections import defaultdict
from collections.abc import Awaitable, Callable, Set

from .messages import Json

# Fewer orders than this on a shard aren't worth a query to forget.
_PILE = 4096
# No caller waits, and thousands of sessions may be asking while a shard is down.
_RETRY_S = 1.0


class Exposure:
    def __init__(self, is_counting: bool, list_orders: Callable[[str | None], Awaitable[list[Json] | None]]) -> None:
        """list_orders tries once to list the session's orders on a symbol's shard, or on every shard."""
        self._is_counting = is_counting
        self._list_orders = list_orders
        self._open_orders: defaultdict[int, set[tuple[str, str]]] = defaultdict(set)
        self._listed: set[int] = set()
        # While a list is awaited, which may be older than the reports.
        self._ended_since_asked: set[tuple[str, str]] | None = None
        self._doubted: set[int] = set()
        self._has_doubts = asyncio.Event()
        # How many orders each shard had after its last check.
        self._checked_sizes: dict[int, int] = {}

    async def list_earlier_orders(self, shards: Set[int], symbols_by_shard: Callable[[], dict[int, str]]) -> None:
        """Asks each shard by itself, so that one which is away hides no other's."""
        while self._is_counting and (silent := shards - self._listed):
            symbols = symbols_by_shard()
            ended: set[tuple[str, str]] = set()
            self._ended_since_asked = ended
            await asyncio.gather(*(self._list(symbol, ended) for symbol in {symbols.get(shard) for shard in silent}))
            self._ended_since_asked = None
            if shards - self._listed:
                await asyncio.sleep(_RETRY_S * random.uniform(1, 2))

    async def _list(self, symbol: str | None, ended: Set[tuple[str, str]]) -> None:
        for part in await self._list_orders(symbol) or ():
            self._open_orders[part["shard"]] |= _orders_in(part) - ended
            self._listed.add(part["shard"])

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

    async def check_doubted(self) -> None:
        """Never ends. An order that was known before the venue was asked, and that it doesn't list, has ended."""
        while True:
            while not self._doubted:
                self._has_doubts.clear()
                await self._has_doubts.wait()
            for shard in sorted(self._doubted):
                known = set(self._open_orders[shard])
                if known and (parts := await self._list_orders(next(iter(known))[0])):
                    self._open_orders[shard] -= known.difference(*map(_orders_in, parts))
                self._checked_sizes[shard] = len(self._open_orders[shard])
                self._doubted.remove(shard)

    def worth_of(self, reached: Set[int]) -> tuple[int, int, int]:
        """Ranks a gateway by the shards that it reaches, and first by those where orders are, or may be."""
        with_orders = sum(bool(self._open_orders[shard]) for shard in reached)
        return with_orders, len(reached - self._listed) * self._is_counting, len(reached)


def _orders_in(part: Json) -> set[tuple[str, str]]:
    return {(order["instrument"], order["order_id"]) for order in part["orders"]}
