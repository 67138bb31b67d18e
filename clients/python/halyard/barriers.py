"""Has each shard journal the connection's generation, behind which no earlier connection's order can be sequenced."""

import asyncio
from collections.abc import Callable, Iterable

from .messages import Json

_SHORTEST_PAUSE_S = 0.02


class Barriers:
    def __init__(self, send: Callable[[Json], str], on_news: Callable[[], None]) -> None:
        self._send = send
        self._on_news = on_news
        self._shards_by_request: dict[str, int] = {}
        # Those whose barrier is on its way, or must not be sent again yet.
        self._busy: set[int] = set()
        # Of those that have passed: where this program's first generation stands.
        self._program_positions: dict[int, int] = {}

    def have_passed(self, shards: Iterable[int]) -> bool:
        """On this connection. The answer follows the reports, so an earlier one's order without an ack has none."""
        return all(shard in self._program_positions for shard in shards)

    def program_position(self, shard: int) -> int | None:
        """The program has held the shard from there on. A successor ends this connection before its acks come."""
        return self._program_positions.get(shard)

    def ask(self, shard: int) -> None:
        if shard not in self._busy:
            self._busy.add(shard)
            self._shards_by_request[self._send({"type": "barrier", "shard": shard})] = shard

    def ask_those_unpassed(self, shards: Iterable[int]) -> None:
        for shard in shards:
            if shard not in self._program_positions:
                self.ask(shard)

    def on_answer(self, answer: Json) -> None:
        if (shard := self._shards_by_request.pop(answer["request"], None)) is None:
            return
        if answer["type"] == "barrier_passed":
            self._program_positions[shard] = int(answer["program_position"])
            self._free(self._busy, shard)
        else:
            pause_s = max(_SHORTEST_PAUSE_S, answer.get("retry_after_ms", 0) / 1000)
            asyncio.get_running_loop().call_later(pause_s, self._free, self._busy, shard)

    def on_disconnect(self) -> None:
        self._shards_by_request, self._busy, self._program_positions = {}, set(), {}

    def _free(self, busy: set[int], shard: int) -> None:
        """The set may be that of a connection which has ended."""
        busy.discard(shard)
        self._on_news()
