"""One session uses every order type, through calls, busts and a lost site. Each report is foretold."""

import asyncio
import contextlib
import struct
import time

from . import wire
from .clients import Venue
from .cluster import Cluster, ClusterError
from .decimals import quantity_text, symbol_of
from .market_book import BUY, MARKET, SELL, MarketBook, Order, Report

_SESSION = 99
_ROUNDS, _ACTIONS = 8, 60
_CORRIDOR_PERCENT, _RISK_LIMIT = 3, 120
_PATIENCE_S = 60
_MODES = "CANCEL_INCOMING CANCEL_RESTING CANCEL_BOTH DECREMENT".split()
_SUBMIT_WITH_TERMS, _MASS_QUOTE, _BUST_REPORT = 120, 121, 122


def _ids(*ids: str) -> bytes:
    return b"".join(bytes([len(each)]) + each.encode() for each in ids)


class MarketTrial:
    def __init__(self, venue: Venue, cluster: Cluster) -> None:
        self._venue, self._cluster, self._chance = venue, cluster, venue.chance
        self._instrument = venue.scope.market_instrument
        self._symbol, self._shard = symbol_of(self._instrument), venue.scope.shard_of(self._instrument)
        self._book = MarketBook(_CORRIDOR_PERCENT, _RISK_LIMIT)
        self._heard: list[Report] = []
        self._cursors: wire.Rows = ()
        self._link: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None

    async def run(self) -> str:
        """Sums up what it heard. Raises ClusterError at the first report that differs."""
        halyard, limit = self._cluster.halyard, quantity_text(_RISK_LIMIT)
        await halyard("auction corridors", self._symbol, f"--dynamic={_CORRIDOR_PERCENT}", "--seconds=3600")
        await halyard("risk limit", "audit", f"--symbol={self._symbol}", f"--long={limit}", f"--short={limit}")
        try:
            await self._let_one_expire()
            for number in range(_ROUNDS):
                await self._play_round(number)
        finally:
            self._hang_up()
        await halyard("up")
        await self._cluster.await_healthy()
        kinds = [report.kind for report in self._heard]
        return ", ".join(f"{kinds.count(kind)} {kind}" for kind in sorted(set(kinds)))

    async def _play_round(self, number: int) -> None:
        halyard, book = self._cluster.halyard, self._book
        if number % 2:
            await halyard("auction call", self._symbol, "--kind=reopening", "--seconds=3600")
            book.in_call = True
        home, sent = wire.SITES[self._shard % 2], 0
        kill = asyncio.create_task(halyard("fault", "kill", home)) if number == _ROUNDS // 2 else None
        while sent < _ACTIONS or (kill and not kill.done()):
            await self._hear(self._act(f"m{number}-{sent}"))
            await asyncio.sleep(0.02 if kill else 0)
            sent += 1
        if kill:
            await kill
        if book.in_call:
            await halyard("auction uncross", self._symbol)
            book.uncross()
        if book.trades and number % 2:
            trade = self._chance.choice(book.trades[-10:])
            await halyard("desk bust", self._symbol, f"--trade={self._instrument}-{trade.sequence}-{trade.fill}")
            book.bust(trade)
        await self._hear(b"")

    async def _let_one_expire(self) -> None:
        order = Order(self._venue.scope.first_account, "dated", BUY, 1, 1)
        frame = self._submit(order, expires_micros=time.time_ns() // 1000 + 5_000_000)
        self._book.place(order)
        self._book.cancel(order)
        await self._hear(frame)

    def _act(self, name: str) -> bytes:
        """Tells the book of a random action, and returns its frame."""
        chance, book = self._chance, self._book
        account, side = self._venue.scope.first_account + chance.randrange(4), chance.choice((BUY, SELL))
        order = Order(account, name, side, 100 - side * chance.randint(-2, 3), chance.randint(1, 20))
        pick = chance.choice("plain plain cancel cancel quote stop iceberg auction".split())
        if pick == "cancel" and (orders := [each for each in book.open_orders() if not each.is_quote]):
            book.cancel(order := chance.choice(orders))
            return self._submit(order, cancel_id=name)
        if pick == "quote":
            bid = Order(account, name, BUY, chance.randint(98, 100), chance.randrange(12))
            offer = Order(account, name, SELL, bid.price + 2, chance.randrange(12))
            sides = (bid.price, bid.open, offer.price, offer.open)
            entries = struct.pack("<HH6qii", 56, 1, 1, 0, *sides, self._instrument, 0)
            book.quote(bid, offer)
            return wire.frame(_MASS_QUOTE, struct.pack("<i?", account, True), entries + _ids(name), wire.VERSION)
        order.mode, order.for_auction = chance.choice(_MODES), pick == "auction"
        order.stop = 100 + side * chance.randrange(3) if pick == "stop" else 0
        order.peak = chance.randint(1, 5) if pick == "iceberg" else 0
        order.price = MARKET if pick in ("stop", "auction") and chance.random() < 0.5 else order.price
        frame = self._submit(order)
        book.place(order)
        return frame

    def _submit(self, order: Order, cancel_id: str = "", expires_micros: int = 0) -> bytes:
        terms = (order.stop, order.peak, expires_micros, _MODES.index(order.mode), order.for_auction)
        block = struct.pack(
            "<qqqiiBBB?qiqqqB?", 1, order.price, order.open, order.account, self._instrument, bool(cancel_id),
            order.side == SELL, wire.Tif.GTC, True, 0, 0, *((0, 0, 0, 0, False) if cancel_id else terms),
        )
        ids = _ids(cancel_id, order.name) if cancel_id else _ids(order.name, "")
        return wire.frame(_SUBMIT_WITH_TERMS, block, ids, wire.VERSION)

    async def _hear(self, frame: bytes) -> None:
        """Sends the frame, again and at other gateways if need be, until all the reports that are due have come."""
        due, deadline = self._book.reports, time.monotonic() + _PATIENCE_S
        while len(self._heard) < len(due):
            if time.monotonic() > deadline:
                raise ClusterError(f"the market's session never got {due[len(self._heard)]}")
            try:
                async with asyncio.timeout(2):
                    reader, writer = self._link or await self._log_on()
                    writer.write(frame + wire.ping(wire.VERSION))
                    while len(self._heard) < len(due):
                        await self._read(reader)
            except (OSError, asyncio.IncompleteReadError):
                self._hang_up()

    async def _log_on(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        gateway = self._chance.choice([each for each in self._venue.gateways if each.site != "west"])
        self._link = reader, writer = await asyncio.open_connection(gateway.host, gateway.port)
        writer.write(wire.encode(wire.Logon(_SESSION, self._cursors), self._cluster.key))
        while not self._cursors:
            await self._read(reader)
        return reader, writer

    def _hang_up(self) -> None:
        if self._link:
            with contextlib.suppress(OSError):
                self._link[1].close()
        self._link = None

    async def _read(self, reader: asyncio.StreamReader) -> None:
        body = await reader.readexactly(int.from_bytes(await reader.readexactly(4), "little"))
        message = wire.decode(body)
        if isinstance(message, wire.Heartbeat) and not self._cursors:
            self._cursors = tuple((s[0], s[1], 0, s[5], s[1]) for s in message.shards if s[0] == self._shard)
        elif isinstance(message, wire.Invalid):
            raise ClusterError(f"the market's session was told: {message.reason}")
        elif isinstance(message, wire.Ack):
            outcome = (wire.Outcome(message.outcome).name, message.open_quantity, message.filled_quantity)
            self._on_report(body, message.epoch, wire.Kind(message.kind).name, outcome)
        elif isinstance(message, wire.Fill):
            self._on_report(body, message.epoch, "FILL", (message.price, message.quantity, message.open_quantity))
        elif int.from_bytes(body[2:4], "little") == _BUST_REPORT:
            price, quantity, _, epoch = struct.unpack_from("<qqqi", body, 8 + 40)
            self._on_report(body, epoch, "BUST", (price, quantity))

    def _on_report(self, body: bytes, epoch: int, kind: str, details: tuple[str | int, ...]) -> None:
        position, number, sequence, _, order_id = struct.unpack_from("<5q", body, 8)  # Every report begins alike.
        if number:
            report, due = Report(kind, sequence, order_id, details), self._book.reports[len(self._heard)]
            if (number, report) != (len(self._heard) + 1, due):
                raise ClusterError(f"the market's report {number} is {report}, and {len(self._heard) + 1} is {due}")
            self._heard.append(report)
            self._cursors = ((self._shard, position - 1, number, wire.era_of(epoch), position),)
