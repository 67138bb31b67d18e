"""Which order a ref_id names while the venue may not know: the chain of an amendment that has no ack.

A request then gives the ID that began the chain. That is only ever the program's own word, and is dropped once it could
lead to another order. Without it the venue finds the order that its journal has under the ref_id, or none.
As at a gateway, an order that is sent again with the same terms is the same order.
"""

import contextlib
from collections import OrderedDict
from collections.abc import Iterator
from dataclasses import dataclass
from decimal import Decimal, InvalidOperation

from .messages import Ack, Json

# The venue alone judges an older ID.
_REMEMBERED_IDS = 1 << 15
_TERMS = ("side", "quantity", "price", "time_in_force", "stop_price", "peak", "expires_micros", "self_trade")
_DEFAULTS = {"self_trade": "cancel_incoming"}

# Account, instrument in upper case, and client ID.
ActionName = tuple[int, str, str]


@dataclass(eq=False)
class Use:
    """One meaning of a client ID."""

    client_id: str
    ref_id: str | None = None
    # What began its chain, unless the venue knows what the ID means.
    root: "Use | None" = None
    # A new order's.
    terms: tuple[object, ...] | None = None
    is_acked: bool = False
    # Calls that made it, less those known not to be sequenced.
    hopes: int = 0
    # This program named it before it had sent it, so an earlier one may have.
    is_inherited: bool = False
    # The ID has since been given to another order.
    is_reused: bool = False
    # An earlier use of the ID, which this one may only be repeating.
    displaced: "Use | None" = None

    def with_displaced(self) -> Iterator["Use"]:
        use: Use | None = self
        while use:
            yield use
            use = use.displaced

    def may_be_sequenced(self) -> bool:
        """By a call of this program."""
        return any(use.hopes > 0 for use in self.with_displaced())

    def may_name_its_order(self) -> bool:
        return not self.is_reused and (self.is_acked or self.is_inherited or self.may_be_sequenced())

    def has_terms_of(self, other: "Use") -> bool:
        if self.terms is None or other.terms is None:
            return self.terms is other.terms
        return list(map(_meaning, _TERMS, self.terms)) == list(map(_meaning, _TERMS, other.terms))


def _meaning(term: str, value: object) -> Decimal | str:
    """A gateway reads 50.00 as 50."""
    text = str(_DEFAULTS.get(term) if value is None else value).lower()
    with contextlib.suppress(InvalidOperation):
        if (amount := Decimal(text)).is_finite():
            return amount
    return text


class Chains:
    def __init__(self) -> None:
        self._uses: OrderedDict[ActionName, Use] = OrderedDict()

    def join(self, name: ActionName, request: Json) -> tuple[Use, Use | None]:
        """Returns the use of the action's own ID, and that by which it names its order, which it tells the request."""
        use, named_by = Use(name[2], request.get("ref_id")), None
        if use.ref_id is None:
            use.terms = tuple(map(request.get, _TERMS))
        else:
            named_by = self._uses.setdefault((*name[:2], use.ref_id), Use(use.ref_id, is_inherited=True))
            use.root = named_by.root or named_by
            if named_by.root and named_by.root.may_name_its_order():
                named_by = named_by.root
                request["first_id"] = named_by.client_id
        root = use.root
        own = self._use(name, use, named_by)
        own.hopes += 1
        self._uses.move_to_end(name)
        if root and (root_name := (*name[:2], root.client_id)) in self._uses:
            self._uses.move_to_end(root_name)  # It must outlast its chain, or its reuse would go unseen.
        while len(self._uses) > _REMEMBERED_IDS:
            self._uses.popitem(last=False)[1].is_reused = True
        return own, named_by

    def on_ack(self, name: ActionName, ack: Ack, holds_session: bool) -> None:
        if use := self._uses.get(name):
            is_predecessors = holds_session and ack.origin is None
            if not is_predecessors:
                for each in use.with_displaced():  # What this program resubmits, only an earlier holder can have sent.
                    each.is_inherited &= not each.terms
                if not use.root and not use.may_name_its_order():
                    # Every call of it has failed, so this is another sender's.
                    use.is_reused = True
                    use = self._uses[name] = Use(use.client_id)
            use.is_acked = True
            if not self._may_be_ahead(use, name, ack):
                use.root = None

    @staticmethod
    def on_not_sequenced(use: Use) -> None:
        use.hopes -= 1

    @staticmethod
    def on_repeat(use: Use) -> None:
        use.hopes -= 1
        if use.displaced and not use.hopes:
            use.displaced.is_reused = False

    def _may_be_ahead(self, amendment: Use, name: ActionName, ack: Ack) -> bool:
        """One that met no order may have come ahead of its own, and the journal will then never join them.

        A gateway may have followed the chain part of the way, so the ack can name any of its IDs.
        """
        if ack.order_id or not amendment.root:
            return False
        named = self._uses.get((*name[:2], ack.ref_id or ""))
        is_of_chain = named is not None and named.root is amendment.root
        return is_of_chain or ack.ref_id in (amendment.ref_id, amendment.root.client_id)

    def _use(self, name: ActionName, use: Use, named_by: Use | None) -> Use:
        if earlier := self._uses.get(name):
            if earlier.is_inherited and not earlier.terms:  # If the program sends the order, it resubmits it.
                earlier.terms = use.terms
            if earlier.is_acked or earlier in (use.root, named_by):
                return earlier
            is_twin = (earlier.may_be_sequenced() or not earlier.root) and earlier.ref_id == use.ref_id
            if (earlier.root is use.root or is_twin) and earlier.has_terms_of(use):
                return earlier
            earlier.is_reused = True
            if earlier.may_be_sequenced():  # Either may get the ID, so only the journal can say what it means.
                use.root = None
            use.displaced = earlier if earlier.is_inherited or earlier.hopes else earlier.displaced
        self._uses[name] = use
        return use
