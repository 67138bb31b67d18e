"""Offers gateways cursors that they must refuse, and some that they must not. Only the verdicts are recorded."""

import asyncio
import shutil

from . import wire
from .clients import Client, Trader, Venue
from .cluster import Cluster, ClusterError
from .dialect import Dialect, Holding
from .record import Trial
from .wire import SITES, Kind, Side, Submit, Tif

_SESSION = 100
_PATIENCE_S = 20
_LATE_REFUSAL_S = 5
_SHARD = 0


class _Bearer(Client):
    """Offers one cursor, for a session's reports or else for the feed."""

    def __init__(self, venue: Venue, session: int, site: str, cursor: tuple[int, ...]) -> None:
        super().__init__(venue, "bearer", session, site, False, Dialect(Holding.SHARES))
        self.started, self.refused = False, False
        self._cursor = cursor

    async def answer(self) -> str:
        """Listens on after the stream has started, because a refusal may take 2 s."""
        record = self.venue.record
        deadline = record.now() + _PATIENCE_S
        async with self.running():
            while not self.refused and record.now() < deadline:
                if self.started:
                    deadline = min(deadline, record.now() + _LATE_REFUSAL_S)
                await asyncio.sleep(0.02)
        if self.refused:
            return "started, then refused" if self.started else "refused"
        return "accepted" if self.started else "none"

    def report_cursors(self) -> wire.Rows:
        return (self._cursor,) if self.session else ()

    def on_connected(self) -> None:
        if not self.session:
            shard, position, _, era, seen = self._cursor
            self.send(wire.Subscribe(0, False, (), ((shard, position, era, seen),)))

    def on_message(self, message: object) -> None:
        if self.refused:
            return
        if isinstance(message, wire.Invalid) or (
            isinstance(message, wire.Close) and message.cause == wire.Closing.BAD_CURSOR
        ):
            self.refused = True
        elif isinstance(message, wire.Heartbeat):
            if any(shard == _SHARD and (self.session or feed >= 0) for shard, _, _, feed, *_ in message.shards):
                self.started = True


class CursorTrials:
    def __init__(self, venue: Venue, cluster: Cluster) -> None:
        self._record, self._cluster = venue.record, cluster
        self._venue = venue.off_the_record()
        self._instrument = next(i for i in venue.scope.instruments if venue.scope.shard_of(i) == _SHARD)

    async def run(self) -> None:
        """Makes the venue lose an acked order, so it must come after everything else."""
        kept = await self._trade("west", _SESSION, 1)
        shard, position, number, era, seen = kept
        await self._offer("a far position", (shard, position + 10**12, number, era, seen + 10**12), "refused")
        await self._offer("a later era", (shard, position, number, era + 1, seen), "refused")
        await self._cluster.halyard("fault", "isolate", "west")
        lost = await self._trade("north", _SESSION, 1)
        await self._resume_from_west()
        await self._trade("west", _SESSION + 1, 20)  # so that the lost positions exist again
        await self._offer("a lost position", lost, "refused")
        await self._offer("a kept position with a lost one seen", (*kept[:4], lost[4]), "refused")
        await self._offer("a kept position", kept, "accepted")
        await self._offer("position 0", (_SHARD, 0, 0, 0, 0), "accepted")

    async def _trade(self, site: str, session: int, orders: int) -> tuple[int, ...]:
        """Returns the session's cursor once the orders are acked."""
        trader = Trader(self._venue, "cursor-trader", session, site, False)
        account = self._venue.scope.first_account
        for _ in range(orders):
            name = f"cursor-{next(self._venue.numbers)}"
            trader.submit(Submit(0, 1, 1, account, self._instrument, Kind.NEW, Side.BUY, Tif.GTC, False, name, ""))
        deadline = self._record.now() + _PATIENCE_S
        async with trader.running():
            while trader.pending or trader.behind():
                if self._record.now() > deadline:
                    raise ClusterError(f"{site} acked no order for the cursor trials in {_PATIENCE_S} s")
                trader.retry_due()
                await asyncio.sleep(0.02)
        return trader.report_cursors()[_SHARD]

    async def _resume_from_west(self) -> None:
        cluster = self._cluster
        for site in ("north", "south"):
            await cluster.halyard("fault", "kill", f"{site}-engine")
            await asyncio.to_thread(shutil.rmtree, cluster.data(site))
        # So that West can't receive bytes that the cut only held up.
        await cluster.halyard("fault", "kill", "west-engine")
        await cluster.halyard("fault", "heal")
        await cluster.start_halted()
        await cluster.halyard("fault", "kill", "north-engine")
        await cluster.resume(without="north")
        await asyncio.to_thread(shutil.rmtree, cluster.data("north"))
        await cluster.halyard("up")
        await cluster.await_healthy()

    async def _offer(self, what: str, cursor: tuple[int, ...], expected: str) -> None:
        async def offer_at(site: str, session: int) -> None:
            answer = await _Bearer(self._venue, session, site, cursor).answer()
            name = f"{what} {cursor} for {'reports' if session else 'the feed'} in {site}"
            self._record.add(Trial(name, expected, answer))

        await asyncio.gather(*(offer_at(site, session) for site in SITES for session in (0, _SESSION)))
