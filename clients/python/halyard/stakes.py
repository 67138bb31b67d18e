"""The orders that cancel-on-disconnect would take: those listed at the start, as the reports have changed them."""

from collections import defaultdict
from collections.abc import Set

from .messages import Json
from .streams import Cursors


class Stakes:
    def __init__(self, cursors: Cursors, is_counting: bool) -> None:
        self._cursors = cursors
        self._is_counting = is_counting
        self._open_orders: defaultdict[int, set[tuple[str, str]]] = defaultdict(set)
        self._inherited: set[int] = set()
        # While a list is awaited, which may be older than the reports.
        self._ended_since_asked: set[tuple[str, str]] | None = None

    def on_resume(self) -> None:
        """An earlier program may have left orders wherever it had reports, until the venue has listed them."""
        self._inherited = self._used()

    def on_asked(self) -> None:
        self._ended_since_asked = set()

    def on_asking_ended(self) -> None:
        self._ended_since_asked = None

    def on_listed(self, parts: list[Json]) -> None:
        for part in parts:
            listed = {(order["instrument"], order["order_id"]) for order in part["orders"]}
            self._open_orders[part["shard"]] |= listed - (self._ended_since_asked or set())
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

    def worth_of(self, reached: Set[int]) -> tuple[int, int, int, int]:
        """Ranks a gateway by the shards that it reaches, and first by those where orders are, or may be."""
        with_orders = sum(bool(self._open_orders[shard]) for shard in reached)
        return with_orders, len(reached & self._inherited), len(reached), len(reached & self._used())

    def _used(self) -> set[int]:
        return {shard for shard, cursor in self._cursors.items() if cursor.report_number and self._is_counting}
