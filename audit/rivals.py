"""Programs meet on one session, at different sites and at one gateway. Only what became of each is recorded."""

import asyncio
import contextlib

from . import wire
from .clients import Trader, Venue
from .dialect import Dialect, Holding
from .record import Contest
from .websocket import WebSocket
from .wire import Kind, Side, Submit, Tif, key_of

_FIRST_SESSION = 110
_PATIENCE_S = 20
_LATE_ACK_S = 1


class _Program(Trader):
    is_stopped = False

    def on_message(self, message: object) -> None:
        super().on_message(message)
        if isinstance(message, wire.Close) and message.cause == wire.Closing.SUPERSEDED:
            self.is_stopped = self.away = True

    async def log_on(self) -> None:
        deadline = self.venue.record.now() + _PATIENCE_S
        while not self.connected and self.venue.record.now() < deadline:
            await asyncio.sleep(0.02)

    async def trade(self, witness: "_Program") -> str:
        """The witness follows the same reports, and so hears of an order whose own connection was closed."""
        scope, record = self.venue.scope, self.venue.record
        name = f"rival-{next(self.venue.numbers)}"
        order = Submit(0, 1, 1, scope.first_account, scope.instruments[0], Kind.NEW, Side.BUY, Tif.IOC, False, name, "")
        self.submit(order)
        deadline = record.now() + _PATIENCE_S
        while self.pending and not self.is_stopped and record.now() < deadline:
            self.retry_due()
            await asyncio.sleep(0.02)
        if not self.is_stopped:
            return "no answer" if self.pending else "trades"
        witness.pending.update(self.pending)
        await asyncio.sleep(_LATE_ACK_S)
        return "is stopped" if witness.pending.pop(key_of(order), None) else "is stopped, but trades"


class RivalTrials:
    def __init__(self, venue: Venue) -> None:
        self._record = venue.record
        self._venue = venue.off_the_record()

    async def run(self) -> None:
        await asyncio.gather(
            self._meet(_FIRST_SESSION, ("north", Dialect()), ("west", Dialect())),
            self._meet(_FIRST_SESSION + 1, ("west", WebSocket()), ("south", Dialect(Holding.ANEW))),
            self._meet(_FIRST_SESSION + 2, ("south", Dialect()), ("south", WebSocket())),
            self._meet(_FIRST_SESSION + 3, ("north", Dialect()), ("north", Dialect())),
        )

    async def _meet(self, session: int, first: tuple[str, Dialect], second: tuple[str, Dialect]) -> None:
        async def start(site: str, dialect: Dialect) -> _Program:
            program = _Program(self._venue, f"rival-{next(self._venue.numbers)}", session, site, False, dialect)
            await programs.enter_async_context(program.running())
            await program.log_on()
            return program

        async def expect(story: str, program: _Program, expected: str) -> None:
            self._record.add(Contest(f"on session {session}, {story}", expected, await program.trade(sharer)))

        async with contextlib.AsyncExitStack() as programs:
            sharer = await start(first[0], Dialect(Holding.SHARES))
            earlier = await start(*first)
            await expect("a program beside a sharer", earlier, "trades")
            await expect("that sharer", sharer, "trades")
            later = await start(*second)
            await expect("the program, while a later one only listens", earlier, "trades")
            await expect("the later program", later, "trades")
            await expect("the earlier program after that", earlier, "is stopped")
            await expect("the sharer after that", sharer, "trades")
            await expect("the later program after that", later, "trades")
