"""How HTTP, WebSocket and FIX write the audit's instruments, prices and quantities."""

from fractions import Fraction

TICK_CENTS, LOT = 5, 10
_SYMBOL = "AUDIT"


def symbol_of(instrument: int) -> str:
    return f"{_SYMBOL}{instrument}"


def instrument_of(symbol: str) -> int:
    return int(symbol.removeprefix(_SYMBOL))


def price_text(ticks: int) -> str:
    return "{}.{:02}".format(*divmod(ticks * TICK_CENTS, 100))


def quantity_text(lots: int) -> str:
    return str(lots * LOT)


def _steps(decimal: str | None, step: Fraction) -> int:
    count = Fraction(decimal or 0) / step
    if count.denominator != 1:
        raise ValueError(f"{decimal} is no multiple of {step}")
    return count.numerator


def ticks_in(price: str | None) -> int:
    return _steps(price, Fraction(TICK_CENTS, 100))


def lots_in(quantity: str | None) -> int:
    return _steps(quantity, Fraction(LOT))
