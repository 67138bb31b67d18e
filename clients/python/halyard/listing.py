"""The instruments, as the gateways have listed them."""

from collections.abc import Awaitable, Callable

from .errors import Invalid, Rejected
from .messages import Instrument, Json, decode


class Listing:
    def __init__(self, ask: Callable[[Json], Awaitable[list[Json]]]) -> None:
        self._ask = ask
        # A resume may lose a listing, and ends every logon.
        self.is_of_this_logon = False
        self._is_whole = False
        self._latest: dict[str, Instrument] = {}
        # An answer lacks the symbols of a shard that its gateway has yet to hear.
        self._shards: dict[str, int] = {}

    async def fetch(self) -> list[Instrument]:
        answer = (await self._ask({"type": "instruments"}))[0]
        listed = [decode(Instrument, entry) for entry in answer["instruments"]]
        self._latest = {entry.instrument.upper(): entry for entry in listed}
        self._shards.update((symbol, entry.shard) for symbol, entry in self._latest.items())
        self._is_whole, self.is_of_this_logon = not answer.get("missing_shards"), True
        return listed

    async def find(self, symbol: str) -> Instrument:
        if not self.is_of_this_logon or symbol.upper() not in self._latest:
            await self.fetch()
        if symbol.upper() in self._latest:
            return self._latest[symbol.upper()]
        raise Invalid(f"there is no instrument {symbol!r}") if self._is_whole else Rejected("unreachable", "")

    def shard_of(self, symbol: str) -> int | None:
        return self._shards.get(symbol.upper())

    def symbols_by_shard(self) -> dict[int, str]:
        """One of each."""
        return {shard: symbol for symbol, shard in self._shards.items()}

    def on_new_era(self) -> None:
        """A symbol whose listing was lost may be listed again on another shard."""
        self._shards.clear()
