"""What the audit's clients do: ordinary trading in tight books, and all that a nervous client might add."""

import asyncio
import functools
import uuid
from collections import Counter
from collections.abc import Callable

from .clients import Client, Spawn, Subscriber, Trader, Venue
from .controls import Canceller
from .dialect import Dialect, Holding
from .fix import DropCopy, Fix, FixTrader
from .leavers import Leaver
from .naming import LATE_PREFIX
from .newcomers import come_one_by_one
from .onlookers import ask_around, watch_streams
from .past import FillPager, OrderReader
from .record import Candles, Depth, FreshStart, Span, Trades, Trouble
from .web import WebTrader
from .websocket import WebSocket
from .wire import (
    OLDEST_VERSION, SITES, VERSION, Key, Kind, OpenOrdersRequest, Side, StatusRequest, Submit, Tif, key_of,
)

_TICK_S = 0.02
_PIPELINE_GAP_S = 0.005
_WINDOW = 150
_PATIENCE_S = 60
_MID = 1000
# By site. Of the versions, the second row is the roamers'.
_HOLDINGS = (Holding.COUNTS, Holding.ANEW, Holding.COUNTS)
_VERSIONS = ((VERSION, OLDEST_VERSION, VERSION), (VERSION, VERSION, VERSION))


class Workload:
    def __init__(self, venue: Venue, spawn: Spawn) -> None:
        self._venue, self._chance, self._spawn = venue, venue.chance, spawn
        self._actions: dict[Key, Submit] = {}
        self._orders: list[Submit] = []
        self._id_counts: Counter[tuple[int, int]] = Counter()
        self._trading = True
        self._traders = [
            Trader(venue, f"{site}-{name}", 1 + index + 3 * roams, site, roams, Dialect(holding, version))
            for name, roams in (("trader", False), ("roamer", True))
            for index, (site, holding, version) in enumerate(zip(SITES, _HOLDINGS, _VERSIONS[roams]))
        ]
        self._traders.append(WebTrader(venue, "north-web-trader", 7, "north", False, spawn))
        self._traders.append(WebTrader(venue, "web-roamer", 8, "south", True, spawn))
        self._readers: list[Client] = [
            Subscriber(venue, f"{site}-feed", site, False, False, Dialect(version=version))
            for site, version in zip(SITES, _VERSIONS[False])
        ]
        self._readers.append(Subscriber(venue, "roaming-feed", "north", True, True))
        self._binary_feeds = tuple(self._readers)
        self._readers.append(Subscriber(venue, "node-feed", "south", True, True).at_feed_nodes_too())
        self._movers = [[*self._traders, *self._readers], self._add_text_clients()]
        self._leavers = [
            Leaver(Trader(venue, "leaver", 13, "north", True), self._far_order),
            Leaver(Trader(venue, "socket-leaver", 14, "south", True, WebSocket()), self._far_order),
            Leaver(FixTrader(venue, "fix-leaver", 15, "west", True, Fix(keeps_numbers=False)), self._far_order),
        ]
        self._senders = [*self._traders, *(leaver.trader for leaver in self._leavers)]
        self._readers += [sender.twin for sender in self._senders if isinstance(sender, FixTrader)]
        sessions = [trader.session for trader in self._traders]
        self._canceller = Canceller(venue, sessions)
        self._tasks = [spawn(client.run()) for client in (*self._senders, *self._readers, self._canceller)]
        self._past_readers = (OrderReader(venue), FillPager(venue))
        self._tasks += [spawn(reader.run()) for reader in self._past_readers]
        chores = ask_around(venue, spawn), watch_streams(venue), come_one_by_one(venue, sessions, spawn), self._tick()
        self._tasks += map(spawn, chores)
        self._leaving = [spawn(leaver.come_and_go(lambda: self._trading)) for leaver in self._leavers]
        self._start = venue.record.now()

    def _add_text_clients(self) -> list[Client]:
        venue = self._venue
        traders = [
            Trader(venue, "south-socket-trader", 9, "south", False, WebSocket(Holding.ANEW)),
            Trader(venue, "socket-roamer", 10, "north", True, WebSocket()),
            FixTrader(venue, "north-fix-trader", 11, "north", False, Fix(keeps_numbers=False)),
            FixTrader(venue, "fix-roamer", 12, "south", True, Fix(keeps_numbers=True)),
        ]
        readers = [
            Subscriber(venue, "socket-feed", "south", True, True, WebSocket()).at_feed_nodes_too(),
            DropCopy(venue, "drop-copy", 16, "west"),
        ]
        self._traders += traders
        self._readers += readers
        return [*traders, *readers]

    async def pipeline(self) -> None:
        """Keeps several orders of each session on their way to one shard, so that a new epoch could swap them."""
        traders = [trader for trader in self._traders if not trader.roams and not isinstance(trader, WebTrader)]
        while self._trading:
            for trader in traders:
                if trader.connected and len(trader.pending) < _WINDOW:
                    trader.submit(self._far_order(self._venue.scope.instruments[0], Tif.IOC), gives_up=True)
            await asyncio.sleep(_PIPELINE_GAP_S)

    async def finish(self) -> None:
        """Stops trading, resubmits every ID in every site, and reads each site's streams again from the start."""
        record = self._venue.record
        self._trading = False
        record.add(Span("trading", "", self._start))
        await asyncio.gather(*self._leaving)
        await self._wait("actions have no final answer", lambda: sum(len(t.pending) for t in self._senders))
        await asyncio.gather(*(leaver.leave() for leaver in self._leavers))
        await self._wait("mass cancel has no final answer", lambda: int(self._canceller.waiting is not None))
        start = record.now()
        await asyncio.gather(*map(self._resubmit_all, self._traders[:3]))
        for trader in self._traders[:3]:
            site = trader.site
            trader.send(OpenOrdersRequest(0, 0, 0))
            self._read(Subscriber(self._venue, f"{site}-last-snapshot", site, False, True))
            self._read(Subscriber(self._venue, f"{site}-feed-replay", site, False, False))
            session, dialect = 1 + trader.session % 3, Dialect(Holding.SHARES)
            self._read(Trader(self._venue, f"{site}-report-replay", session, site, False, dialect))
        self._read(Trader(self._venue, "socket-report-replay", 9, "west", False, WebSocket(Holding.SHARES)))
        for client in (*self._readers, *self._senders, *self._readers):  # Twins first, and again after any late news.
            await self._wait(f"positions have not reached {client.name}", client.behind)
        for reader in self._past_readers:
            await self._wait(f"positions have not reached {reader.name}", functools.partial(reader.behind, start))
        await self._replay_over_fix()
        for kind in {Candles, Depth, FreshStart, Trades} - {type(entry.message) for entry in record.entries}:
            record.add(Trouble(f"no client ever got a {kind.__name__}, so its checks prove nothing"))
        record.add(Span("ending", "", start))

    async def _replay_over_fix(self) -> None:
        """Last, because its receipts move the session's marks. The original leaves, or each would log the other out."""
        original = next(trader for trader in self._traders if isinstance(trader, FixTrader))
        original.away = True
        original.move(original.site)
        replay = FixTrader(self._venue, "fix-replay", original.session, "south", False, Fix(False, replays_all=True))
        replay.twin = original.twin
        self._read(replay)
        await self._wait("reports were not replayed over FIX", replay.behind)
        await asyncio.sleep(0.2)  # The cancel of a rest has no number to wait for.

    def stop(self) -> None:
        for task in self._tasks:
            task.cancel()

    def _read(self, client: Client) -> None:
        self._readers.append(client)
        self._tasks.append(self._spawn(client.run()))

    async def _wait(self, what: str, left: Callable[[], int]) -> bool:
        least, since = left(), self._venue.record.now()
        while left():
            await asyncio.sleep(0.01)
            if left() < least:
                least, since = left(), self._venue.record.now()
            elif self._venue.record.now() - since > _PATIENCE_S:
                self._venue.record.add(Trouble(f"{left()} {what} after {_PATIENCE_S} s without progress"))
                return False
        return True

    async def _resubmit_all(self, trader: Trader) -> None:
        actions = list(self._actions.values())
        for first in range(0, len(actions), 1000):
            for action in actions[first:first + 1000]:
                trader.submit(action._replace(resubmission=True))
            if not await self._wait(f"resubmissions of {trader.name} have no ack", lambda: len(trader.pending)):
                return

    async def _tick(self) -> None:
        record = self._venue.record
        while True:
            due = record.now() + _TICK_S
            await asyncio.sleep(_TICK_S)
            if record.now() > due + 0.1:
                record.add(Span("stall", "", due))
            self._canceller.work(self._trading)
            for trader in self._senders:
                trader.retry_due()
                if self._trading and trader.connected and not trader.grace_ms:
                    self._act(trader)
            for group in self._movers:
                if self._trading and self._chance.random() < 0.03:
                    client = self._chance.choice(group)
                    client.move(client.site)
            if self._trading and self._chance.random() < 0.01:
                self._spawn(self._glance(self._chance.choice(SITES)))

    async def _glance(self, site: str) -> None:
        """A subscriber that takes a snapshot in mid-flow and soon leaves."""
        name = f"{site}-glance-{next(self._venue.numbers)}"
        task = self._spawn(Subscriber(self._venue, name, site, False, True).at_feed_nodes_too().run())
        await asyncio.sleep(2)
        task.cancel()

    def _act(self, trader: Trader) -> None:
        moves = {
            self._place: 44, self._amend: 40, self._overtake: 3, self._race: 4, self._malform: 1,
            self._resubmit: 6, self._take_over: 4, self._query: 5, self._chase: 4,
        }
        move = self._chance.choices(list(moves), list(moves.values()))[0]
        if len(trader.pending) < _WINDOW or move == self._query:
            move(trader)

    def _fresh_id(self, account: int, instrument: int) -> str:
        """Every account and instrument uses the same IDs, and neighbours differ only in case or padding."""
        self._id_counts[account, instrument] += 1
        number, form = divmod(self._id_counts[account, instrument], 6)
        random_looking = str(uuid.uuid5(uuid.NAMESPACE_OID, str(number)))
        return (f"{number}", f"0{number}", f"a-{number}", f"A-{number}", random_looking, random_looking.upper())[form]

    def _price(self, side: int) -> int:
        return _MID + self._chance.randint(-2, 5) * (1 if side else -1)

    def _order(self) -> Submit:
        chance, scope = self._chance, self._venue.scope
        account, instrument = chance.randint(scope.first_account, scope.last_account), chance.choice(scope.instruments)
        side, tif = chance.randrange(2), chance.choices(list(Tif), (72, 8, 8, 12))[0]
        price = 0 if tif != Tif.POST and chance.random() < 0.04 else self._price(side)
        quantity = chance.randint(1, 60 if chance.random() < 0.1 else 12)
        client_id = self._fresh_id(account, instrument)
        order = Submit(0, price, quantity, account, instrument, Kind.NEW, side, tif, False, client_id, "")
        self._orders.append(order)
        return order

    def _far_order(self, instrument: int, tif: int = Tif.GTC) -> Submit:
        """One that is unlikely to trade."""
        account = self._chance.randint(self._venue.scope.first_account, self._venue.scope.last_account)
        client_id = self._fresh_id(account, instrument)
        order = Submit(0, _MID // 2, 1, account, instrument, Kind.NEW, Side.BUY, tif, False, client_id, "")
        self._actions[key_of(order)] = order
        return order

    def _amendment(self, order: Submit, kind: int) -> Submit:
        price = self._chance.choice((order.price or _MID, self._price(order.side))) if kind == Kind.REPLACE else 0
        quantity = 0 if kind == Kind.CANCEL else self._chance.randint(1, 12)
        client_id = self._fresh_id(order.account, order.instrument)
        ref_id = client_id if self._chance.random() < 0.01 else order.client_id
        return Submit(0, price, quantity, order.account, order.instrument, kind, 0, 0, False, client_id, ref_id)

    def _send(self, trader: Trader, action: Submit) -> None:
        self._actions[key_of(action)] = action
        trader.submit(action, gives_up=self._chance.random() < 0.3)

    def _other(self) -> Trader:
        return self._chance.choice(self._traders)

    def _place(self, trader: Trader) -> None:
        self._send(trader, self._order())

    def _amend(self, trader: Trader) -> None:
        if self._orders:
            kind = self._chance.choices((Kind.CANCEL, Kind.REDUCE, Kind.REPLACE), (6, 1, 3))[0]
            index = self._chance.randrange(max(0, len(self._orders) - 100), len(self._orders))
            order = self._orders.pop(index) if kind == Kind.CANCEL else self._orders[index]
            self._send(trader, self._amendment(order, kind))

    def _chase(self, trader: Trader) -> None:
        """Amends an order several times without waiting, so that text clients name amendments that have no ack."""
        own = (self._actions[key] for key in reversed(trader.acked[-20:]))
        if order := next((action for action in own if action.kind == Kind.NEW), None):
            for kind in (Kind.REPLACE, Kind.REPLACE, self._chance.choice((Kind.REDUCE, Kind.CANCEL))):
                client_id = f"{LATE_PREFIX}{next(self._venue.numbers)}"
                self._send(trader, self._amendment(order, kind)._replace(client_id=client_id, ref_id=order.client_id))

    def _overtake(self, trader: Trader) -> None:
        order = self._order()
        self._send(self._other(), self._amendment(order, Kind.CANCEL))
        self._send(trader, order)

    def _race(self, trader: Trader) -> None:
        order = self._order()
        self._send(trader, order)
        self._send(self._other(), order)

    def _malform(self, trader: Trader) -> None:
        """Sends a bad order, and then a good one with its ID from elsewhere."""
        order = self._order()
        flaws = (order._replace(quantity=0), order._replace(price=0, tif=Tif.POST), order._replace(account=1))
        trader.send(self._chance.choice(flaws))
        self._send(self._traders[self._traders.index(trader) - 1], order)

    def _resubmit(self, trader: Trader) -> None:
        """Sends an acked ID again, marked or not, and perhaps as quite another action."""
        if acked := self._other().acked:
            action = self._actions[self._chance.choice(acked[-20:] if self._chance.random() < 0.5 else acked)]
            if self._chance.random() < 0.5:
                action = action._replace(kind=Kind.NEW, price=_MID, quantity=77, ref_id="")
            trader.submit(action._replace(resubmission=self._chance.random() < 0.7))

    def _take_over(self, trader: Trader) -> None:
        """Resubmits an action that another session still waits for."""
        if waiting := list(self._other().pending.values()):
            trader.submit(self._chance.choice(waiting).action._replace(resubmission=True))

    def _query(self, trader: Trader) -> None:
        if self._orders:
            order = self._chance.choice(self._orders[-200:])
            query: StatusRequest | OpenOrdersRequest
            if self._chance.random() < 0.9:
                query = StatusRequest(0, *key_of(order))
            else:
                query = OpenOrdersRequest(0, self._chance.choice((0, order.account)), order.instrument)
            trader.send(query)
            if self._chance.random() < 0.25:  # Another of the gateway's threads answers a subscriber.
                self._chance.choice(self._binary_feeds).send(query)
