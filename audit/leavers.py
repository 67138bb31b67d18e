"""Sessions with cancel-on-disconnect, which rest orders on every shard and now and then go away."""

import asyncio
from collections.abc import Callable

from .clients import Trader
from .record import Span
from .wire import SITES, Submit

GRACE_MS = 2000
_ORDER_GAP_S = 0.2
# The last two are long enough for the grace period to pass twice.
_ABSENCES = (("away", 0.2), ("away", 0.8), ("away", 6.5), ("silent", 9.0))


class Leaver:
    def __init__(self, trader: Trader, new_order: Callable[[int], Submit]) -> None:
        trader.grace_ms = GRACE_MS
        self.trader, self._new_order = trader, new_order
        self._venue = trader.venue

    async def come_and_go(self, trading: Callable[[], bool]) -> None:
        chance = self._venue.chance
        while trading():
            for _ in range(chance.randint(10, 40)):
                if trading() and self.trader.connected and len(self.trader.pending) < 50:
                    for instrument in self._venue.scope.instruments[:self._venue.scope.shards]:
                        self.trader.submit(self._new_order(instrument))
                await asyncio.sleep(_ORDER_GAP_S)
            if trading():
                await self.leave(*chance.choice(_ABSENCES))

    async def leave(self, manner: str = "away", seconds: float = GRACE_MS / 1000 + 2) -> None:
        """It closes its connection, or keeps it and says nothing. It comes back in any site."""
        trader, start = self.trader, self._venue.record.now()
        trader.away = True
        if manner == "away":
            trader.move(trader.site)
        await asyncio.sleep(seconds)
        self._venue.record.add(Span(manner, str(trader.session), start))
        trader.move(self._venue.chance.choice(SITES))
        trader.away = False
