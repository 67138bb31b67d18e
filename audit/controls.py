"""Mass cancels and trading halts, which go on all through the faults."""

import asyncio
import contextlib

from .clients import Client, Venue
from .cluster import Cluster, ClusterError
from .decimals import symbol_of
from .record import Span, Trouble
from .wire import SITES, Invalid, MassCancel, MassCancelled, Reach, Reject, Unknown


class Canceller(Client):
    """Has one mass cancel under way at a time, so that each of the venue's cancels has just one possible cause."""

    def __init__(self, venue: Venue, sessions: list[int]) -> None:
        super().__init__(venue, "canceller", 0, SITES[0], True)
        self.waiting: MassCancel | None = None
        self._sessions = sessions
        self._answered: list[MassCancel] = []
        self._request, self._due = 0, 0.0

    def work(self, may_start: bool) -> None:
        now = self.venue.record.now()
        if self.connected and now >= self._due and (self.waiting or may_start):
            self.waiting = self.waiting or self._choose()
            self._request, self._due = self.send(self.waiting), now + 4

    def _choose(self) -> MassCancel:
        chance, scope = self.venue.chance, self.venue.scope
        if self._answered and chance.random() < 0.4:
            return chance.choice(self._answered)
        reach = chance.choice(list(Reach))
        target = (chance.randint(scope.first_account, scope.last_account), chance.choice(self._sessions), 0)[reach]
        instrument = 0 if chance.random() < 0.2 else chance.choice(scope.instruments)
        return MassCancel(0, target, instrument, reach, str(len(self._answered)))

    def on_connected(self) -> None:
        self._due = 0

    def on_message(self, message: object) -> None:
        if isinstance(message, (MassCancelled, Reject, Unknown, Invalid)) and message.request == self._request:
            self._due = self.venue.record.now() + 0.1
            if self.waiting and isinstance(message, (MassCancelled, Invalid)):
                self._answered.append(self.waiting)
                for _, end, _, _, shard in message.shards if isinstance(message, MassCancelled) else ():
                    self.venue.latest[shard] = max(self.venue.latest.get(shard, 0), end)
                self.waiting = None
                self._due += self.venue.chance.random()
                if self.venue.chance.random() < 0.5:
                    self.move(self.venue.chance.choice(SITES))


async def halt_now_and_then(venue: Venue, cluster: Cluster, stop: asyncio.Event) -> None:
    async def rest(seconds: float) -> None:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(stop.wait(), seconds)

    async def command(verb: str, instrument: int) -> bool:
        """It fails while the shard has no primary, and is safe to run again."""
        while True:
            with contextlib.suppress(ClusterError):
                await cluster.halyard(f"instrument {verb}", symbol_of(instrument))
                return True
            if stop.is_set():
                return False
            await rest(1)

    record = venue.record
    while not stop.is_set():
        instrument, asked = venue.chance.choice(venue.scope.instruments), record.now()
        if await command("halt", instrument):
            halted = record.now()
            await rest(venue.chance.uniform(2, 12))
            record.add(Span("closed", str(instrument), halted))
        if not await command("open", instrument):
            record.add(Trouble(f"instrument {instrument} could not be opened after the faults"))
        record.add(Span("closing", str(instrument), asked))
        await rest(2)
