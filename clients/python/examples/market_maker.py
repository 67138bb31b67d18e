"""Keeps a bid and an ask in one book, leaning against its inventory. Its key is in HALYARD_KEY.

The client moves to another gateway and resumes the fills by itself. All that failover asks of this program is to quote
again after a reject, and to cancel a quote whose fate is unknown.
"""

import argparse
import asyncio
import contextlib
import logging
import os
import signal
import sys
from dataclasses import dataclass
from decimal import Decimal, InvalidOperation

from halyard import Ack, Bust, Client, Fill, HalyardError, Instrument, Rejected, Restated, Side, Unanswered, new_id

SIDES: tuple[Side, Side] = ("buy", "sell")
# The venue pulls the quotes if this program stays away for longer. A failover takes far less.
GRACE_MS = 5000
# In multiples of the size. Past it, only the side that brings the inventory back is quoted.
MAX_INVENTORY = 10
REFUSED_PAUSE_S = 0.25

log = logging.getLogger("maker")


@dataclass
class Quote:
    client_id: str
    price: Decimal
    # It has traded or been cancelled since.
    stale: bool = False


class MarketMaker:
    def __init__(self, account: int, mid: Decimal, size: Decimal, half_spread_ticks: int) -> None:
        self.account = account
        self.mid = mid
        self.size = size
        self.half_spread_ticks = half_spread_ticks
        self.inventory = Decimal(0)
        self.quotes: dict[Side, Quote] = {}
        self.changed = asyncio.Event()

    def on_report(self, report: Ack | Fill) -> None:
        """Hears each fill, and each cancel that the venue made, exactly once."""
        if isinstance(report, Fill):
            self.inventory += report.quantity if report.side == "buy" else -report.quantity
            log.info("%s %s at %s; inventory %s", report.side, report.quantity, report.price, self.inventory)
        self.on_change(report.client_id if isinstance(report, Fill) else report.ref_id)

    def on_restatement(self, report: Restated | Bust) -> None:
        """A bust undoes a fill, and anything else has changed what a quote has open."""
        if isinstance(report, Bust):
            self.inventory -= report.quantity if report.side == "buy" else -report.quantity
            log.info("bust of %s %s at %s; inventory %s", report.side, report.quantity, report.price, self.inventory)
        self.on_change(report.client_id)

    def on_change(self, client_id: str | None) -> None:
        for quote in self.quotes.values():
            quote.stale = quote.stale or quote.client_id == client_id
        self.changed.set()

    async def run(self, client: Client, book: Instrument) -> None:
        while True:
            self.changed.clear()
            quoted = await asyncio.gather(*(self.refresh(client, book, side) for side in SIDES))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(None if all(quoted) else REFUSED_PAUSE_S):
                    await self.changed.wait()

    def price(self, book: Instrument, side: Side) -> Decimal | None:
        direction = 1 if side == "buy" else -1
        lean = int(self.inventory / self.size)
        price = self.mid - (lean + direction * self.half_spread_ticks) * book.tick
        return price if price > 0 and direction * lean < MAX_INVENTORY else None

    async def refresh(self, client: Client, book: Instrument, side: Side) -> bool:
        """Returns False if the quote was turned down, as in a halt or a takeover."""
        try:
            return await self.requote(client, book, side)
        except (Rejected, Unanswered) as setback:
            log.info("quote %s: %s", side, setback)
            self.quotes[side].stale = True  # A cancel settles it, whether or not it was sequenced.
            return False

    async def requote(self, client: Client, book: Instrument, side: Side) -> bool:
        price, quote = self.price(book, side), self.quotes.get(side)
        if quote and (quote.stale or quote.price != price):
            if (await client.cancel(self.account, book.instrument, quote.client_id)).outcome == "refused_halted":
                return False
            del self.quotes[side]
        if side in self.quotes or price is None:
            return True
        # It is noted first, because a fill may be heard before this call returns.
        quote = self.quotes[side] = Quote(new_id(), price)
        ack = await client.new(self.account, book.instrument, side, self.size, price, "post", client_id=quote.client_id)
        log.info("quote %s %s at %s: %s in epoch %d", side, self.size, price, ack.outcome, ack.epoch)
        if ack.outcome != "rested":
            del self.quotes[side]
        return ack.outcome == "rested"


def decimal(text: str) -> Decimal:
    with contextlib.suppress(InvalidOperation):
        if Decimal(text).is_finite() and Decimal(text) > 0:
            return Decimal(text)
    raise ValueError(text)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("gateways", nargs="+", metavar="URL", help="the gateways' http addresses, nearest first")
    parser.add_argument("--ca-file", help="the venue's ca.pem, for https")
    parser.add_argument("--account", type=int, required=True)
    parser.add_argument("--session", type=int, default=1, help="one that nothing else uses; default 1")
    parser.add_argument("--instrument", default="I0001")
    parser.add_argument("--mid", type=decimal, default=Decimal(100))
    parser.add_argument("--size", type=decimal, default=Decimal(10))
    parser.add_argument("--half-spread", type=int, default=5, metavar="TICKS")
    arguments = parser.parse_args()
    if "HALYARD_KEY" not in os.environ:
        parser.error("put the firm's key in HALYARD_KEY")
    return arguments


async def main(arguments: argparse.Namespace) -> None:
    maker = MarketMaker(arguments.account, arguments.mid, arguments.size, arguments.half_spread)
    async with Client(
        arguments.gateways,
        os.environ["HALYARD_KEY"],
        arguments.session,
        ca_file=arguments.ca_file,
        on_report=maker.on_report,
        on_restatement=maker.on_restatement,
        cancel_on_disconnect_ms=GRACE_MS,
    ) as client:
        book = await client.instrument(arguments.instrument)
        # A run that crashed a moment ago may have left quotes, which this logon would keep alive.
        await client.mass_cancel("session", session=arguments.session, instrument=book.instrument)
        work = asyncio.gather(maker.run(client, book), client.wait_until_stopped())
        for stop in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(stop, work.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await work
        await client.mass_cancel("session", session=arguments.session, instrument=book.instrument)
        log.info("stopped with inventory %s", maker.inventory)


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s", stream=sys.stdout)
    try:
        asyncio.run(main(parse_arguments()))
    except (HalyardError, OSError, ValueError) as problem:
        sys.exit(f"market_maker: {problem}")
