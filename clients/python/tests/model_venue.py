"""A venue of two shards that keeps only the promises of docs/protocol.md, and is otherwise as awkward as it can be.

Any message may be slow. A connection that has broken loses what it was being sent, and may still deliver.
"""

import asyncio
import json
import random
import time
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass

from halyard.messages import Json

SHARDS = {"A": 0, "B": 0, "C": 1, "NEW": 1}
_LISTED = [{"instrument": symbol, "shard": shard} for symbol, shard in SHARDS.items() if symbol != "NEW"]
_RANK = 1 << 32


@dataclass
class Entry:
    """A request, or a generation if it has none."""

    request: Json
    rank: int
    shared: bool = False
    sender: str | None = None
    is_other_sessions: bool = False


class Wire:
    """Delays its messages, and keeps their order."""

    def __init__(self, delay_s: Callable[[], float]) -> None:
        self._delay_s = delay_s
        self._queue: deque[Callable[[], object]] = deque()
        self._free_at = 0.0

    def carry(self, deliver: Callable[[], object]) -> None:
        self._queue.append(deliver)
        self._free_at = max(self._free_at, time.monotonic() + self._delay_s())
        asyncio.get_running_loop().call_at(self._free_at, lambda: self._queue.popleft()())


class ModelVenue:
    def __init__(self, chance: random.Random, barriers_only_read: bool = False) -> None:
        self.chance = chance
        self.barriers_only_read = barriers_only_read
        self.is_calm = False
        self.journals: list[list[Entry]] = [[], []]
        self.holders = [0, 0]
        self.connections: list[Connection] = []
        self.rank = 0

    async def connect(self, *_: object) -> "Connection":
        await asyncio.sleep(self.delay_s())
        self.connections.append(Connection(self))
        return self.connections[-1]

    def happens(self, odds: float) -> bool:
        return not self.is_calm and self.chance.random() < odds

    def delay_s(self) -> float:
        return self.chance.uniform(0, 0.3 if self.happens(0.02) else 0.004)

    def position_of(self, shard: int, request: Json) -> int | None:
        name = [request.get(field) for field in ("account", "instrument", "client_id")]
        for position, entry in enumerate(self.journals[shard], 1):
            if [entry.request.get(field) for field in ("account", "instrument", "client_id")] == name:
                return position
        return None

    def append(self, shard: int, entry: Entry) -> int:
        self.journals[shard].append(entry)
        for connection in self.connections:
            connection.report_soon(shard)
        return len(self.journals[shard])


class Connection:
    """It stands in for the client's WebSocket."""

    def __init__(self, venue: ModelVenue) -> None:
        self.is_open = True
        self._venue = venue
        self._generation = 0
        self._program_name = ""
        self._inbox: asyncio.Queue[Json | None] = asyncio.Queue()
        self._to_gateway, self._to_client = Wire(venue.delay_s), Wire(venue.delay_s)
        self._to_shards: dict[int, Wire] = defaultdict(lambda: Wire(venue.delay_s))
        self._from_shards: dict[int, Wire] = defaultdict(lambda: Wire(venue.delay_s))
        self._reported: dict[int, int] = {}
        self._loses_the_rest = False

    def send(self, text: str) -> None:
        if self.is_open:
            self._to_gateway.carry(lambda: self._on_request(json.loads(text)))

    async def receive(self) -> str:
        if (message := await self._inbox.get()) is None:
            raise ConnectionError("it broke")
        return json.dumps(message)

    def has_message(self) -> bool:
        return not self._inbox.empty()

    def allow_silence(self, silence_s: float) -> None:
        pass

    def unsent_bytes(self) -> int:
        return 0

    def close(self) -> None:
        self.is_open, self._loses_the_rest = False, self._venue.happens(0.3)
        self._inbox.put_nowait(None)

    def report_soon(self, shard: int) -> None:
        if self.is_open and shard in self._reported:
            self._from_shards[shard].carry(lambda: self._report(shard))

    def _tell(self, message: Json) -> None:
        self._to_client.carry(lambda: self._inbox.put_nowait(message) if self.is_open else None)

    def _answer(self, request: Json, kind: str, **fields: object) -> None:
        self._tell({"type": kind, "request": request["request"], **fields})

    def _on_request(self, request: Json) -> None:
        match request["type"]:
            case "logon":
                self._log_on(request)
            case "generation":
                self._generation = int(request["generation"])
            case "instruments":
                self._answer(request, "instruments", instruments=_LISTED)
            case "barrier":
                self._forward(request["shard"], request, self._pass_barrier)
            case "mass_cancel":
                self._forward(SHARDS[request["instrument"]], request, self._sequence)
            case "mass_quote":
                self._forward(SHARDS[request["quotes"][0]["instrument"]], request, self._sequence)
            case "new" | "replace" | "cancel":
                self._forward(SHARDS[request["instrument"]], request, self._sequence)

    def _log_on(self, logon: Json) -> None:
        venue = self._venue
        self._generation, self._program_name = int(logon.get("generation", 0)), logon["program_name"]
        if logon.get("wants_generation"):
            venue.rank += 1
            offer = {"type": "generation_offer", "generation": str(venue.rank * _RANK)}
            asyncio.get_running_loop().call_later(1.2 * venue.happens(0.1), self._tell, offer)
        self._tell({"type": "logon_accepted", "site": "north", "venue_id": "1", "shard_count": 2, "first_logon": ""})
        cursors = {cursor["shard"]: max(cursor["position"], cursor["report_number"]) for cursor in logon["cursors"]}
        self._reported = {shard: cursors.get(shard, len(venue.journals[shard])) for shard in (0, 1)}
        self._beat()
        for shard in self._reported:
            self.report_soon(shard)

    def _beat(self) -> None:
        if self.is_open:
            shards = [dict(shard=s, era=0, reachable=True, report_position=at) for s, at in self._reported.items()]
            self._tell({"type": "heartbeat", "shards": shards, "silence_ms": 0})
            asyncio.get_running_loop().call_later(0.1, self._beat)

    def _forward(self, shard: int, request: Json, handle: Callable[[int, Json, int], None]) -> None:
        generation = self._generation
        if self._venue.happens(0.1):
            return self._answer(request, "reject", cause="overload", retry_after_ms=10)
        if request["type"] != "barrier" and self._venue.happens(0.04):
            self._answer(request, "unknown")
            if self._venue.happens(0.5):
                return
        self._to_shards[shard].carry(lambda: self._loses_the_rest or handle(shard, request, generation))

    def _hold(self, shard: int, generation: int) -> None:
        if generation > self._venue.holders[shard]:
            self._venue.holders[shard] = generation
            self._venue.append(shard, Entry({}, generation // _RANK))

    def _pass_barrier(self, shard: int, request: Json, generation: int) -> None:
        assert generation, "a barrier needs a generation"
        if not self._venue.barriers_only_read:
            self._hold(shard, generation)
        ranks = [entry.rank for entry in self._venue.journals[shard]] + [generation // _RANK]
        program_position = 1 + ranks.index(generation // _RANK)

        def answer() -> None:
            self._report(shard)
            self._answer(request, "barrier_passed", shard=shard, era=0, program_position=str(program_position))

        if generation >= self._venue.holders[shard]:
            self._from_shards[shard].carry(answer)

    def _sequence(self, shard: int, request: Json, generation: int) -> None:
        venue = self._venue
        if 0 < generation < venue.holders[shard] and request["type"] != "cancel":
            return
        self._hold(shard, generation)
        is_sharers = generation // _RANK < venue.holders[shard] // _RANK or not generation
        used_at = venue.position_of(shard, request)
        sender = self._program_name if not generation or venue.happens(0.3) else None
        position = used_at or venue.append(shard, Entry(request, generation // _RANK, is_sharers, sender))
        if request["type"] == "mass_cancel":
            self._answer(request, "mass_cancelled", cancelled=0)
        elif request["type"] == "mass_quote":
            self._answer(request, "mass_quoted", quotes=[])
        elif used_at or venue.happens(0.1):  # A copy passes reports that are far behind.
            self._tell(self._ack(shard, position) | {"repeat": True, "request": request["request"]})

    def _report(self, shard: int) -> None:
        for entry in self._venue.journals[shard][self._reported[shard]:]:
            self._reported[shard] += 1
            if "attempt_tag" in entry.request and not entry.is_other_sessions:
                self._tell(self._ack(shard, self._reported[shard]))

    def _ack(self, shard: int, position: int) -> Json:
        entry = self._venue.journals[shard][position - 1]
        ack = {field: entry.request[field] for field in ("account", "instrument", "client_id", "attempt_tag")}
        place = {"shard": shard, "era": 0, "epoch": 1, "position": position, "report_number": position}
        origin = "own" if entry.sender == self._program_name else "other" if entry.sender or entry.shared else None
        return ack | place | {"type": "ack", "fill_count": 0, "repeat": False, "origin": origin}
