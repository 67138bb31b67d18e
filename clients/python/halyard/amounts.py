"""Prices and quantities, as a program gives them."""

from dataclasses import dataclass
from decimal import Decimal

from .messages import Json

# Not float, which can't hold most prices.
Amount = Decimal | int | str


@dataclass(frozen=True, kw_only=True)
class Quote:
    """What an account is to have open on each side of an instrument. A side with no quantity is removed."""

    instrument: str
    bid_price: Amount | None = None
    bid_quantity: Amount | None = None
    offer_price: Amount | None = None
    offer_quantity: Amount | None = None

    def to_json(self) -> Json:
        return texts(**vars(self))


def text(amount: Amount) -> str:
    if isinstance(amount, bool) or not isinstance(amount, Decimal | int | str):
        raise TypeError(f"give a price or quantity as a Decimal, int or str, not as {amount!r}")
    return format(amount, "f") if isinstance(amount, Decimal) else str(amount)


def texts(**amounts: Amount | None) -> Json:
    """Those that are None are left out."""
    return {name: text(amount) for name, amount in amounts.items() if amount is not None}


def limits(**amounts: Amount | None) -> Json:
    return {name: "none" if amount is None else text(amount) for name, amount in amounts.items()}
