"""Which order a ref_id names while the venue may not know: the chain of an amendment that has no ack.

A request then gives the ID that began the chain. That is only ever the program's own word, and is dropped once it could
lead to another order. Without it the venue finds the order that its journal has under the ref_id, or none.
As at a gateway, an order that is sent again with the same terms is the same order.
"""

from collections import OrderedDict
from dataclasses import dataclass

from .messages import Ack, Json

# The venue alone judges an older ID.
_REMEMBERED_IDS = 1 << 15
_TERMS = ("side", "quantity", "price", "time_in_force", "stop_price", "peak", "expires_micros", "self_trade")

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
    # Calls that made it, less those known not to be sequenced. None if an earlier program did.
    hopes: int | None = None
    # The program has since given the ID to another order.
    is_reused: bool = False
    # An earlier program's use of the ID, which this one may only be repeating.
    displaced: "Use | None" = None

    def may_name_its_order(self) -> bool:
        return not self.is_reused and (self.is_acked or self.hopes != 0)


class Chains:
    def __init__(self) -> None:
        self._uses: OrderedDict[ActionName, Use] = OrderedDict()

    def join(self, name: ActionName, request: Json) -> tuple[Use, Use | None]:
        """Returns the use of the action's own ID, and that by which it names its order, which it tells the request."""
        use, named_by = Use(name[2], request.get("ref_id")), None
        if use.ref_id is None:
            use.terms = tuple(map(request.get, _TERMS))
        else:
            named_by = self._uses.setdefault((*name[:2], use.ref_id), Use(use.ref_id))
            use.root = named_by.root or named_by
            if named_by.root and named_by.root.may_name_its_order():
                named_by = named_by.root
                request["first_id"] = named_by.client_id
        root = use.root
        own = self._use(name, use, named_by)
        own.hopes = (own.hopes or 0) + 1
        self._uses.move_to_end(name)
        if root and (root_name := (*name[:2], root.client_id)) in self._uses:
            self._uses.move_to_end(root_name)  # It must outlast its chain, or its reuse would go unseen.
        while len(self._uses) > _REMEMBERED_IDS:
            self._uses.popitem(last=False)[1].is_reused = True
        return own, named_by

    def on_ack(self, name: ActionName, ack: Ack) -> None:
        """An amendment that met no order may have come ahead of its own, and the journal will then never join them."""
        if use := self._uses.get(name):
            may_be_ahead = use.root and not ack.order_id and ack.ref_id in (use.ref_id, use.root.client_id)
            use.is_acked, use.root = True, use.root if may_be_ahead else None

    @staticmethod
    def on_not_sequenced(use: Use) -> None:
        use.hopes = (use.hopes or 1) - 1

    @staticmethod
    def on_repeat(use: Use) -> None:
        if use.displaced:
            use.displaced.is_reused = False

    def _use(self, name: ActionName, use: Use, named_by: Use | None) -> Use:
        if earlier := self._uses.get(name):
            if earlier.hopes is None and use.terms:  # The program has named this order, and now resubmits it.
                earlier.hopes = 1
            is_resend = earlier.root is use.root and earlier.terms == use.terms
            is_twin = earlier.ref_id == use.ref_id or (use.root is not None and earlier.root is use.root)
            if earlier.is_acked or earlier in (use.root, named_by) or is_resend or (earlier.hopes and is_twin):
                return earlier
            earlier.is_reused = True
            if earlier.hopes:  # Either may get the ID, so only the journal can say what it means.
                use.root, use.hopes = None, 1
            use.displaced = earlier if earlier.hopes is None else earlier.displaced
        self._uses[name] = use
        return use
