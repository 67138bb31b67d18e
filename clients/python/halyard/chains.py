"""Which order a ref_id names while the venue may not know: the chain of an amendment that has no ack.

A request then gives the ID that began the chain. That is only ever the program's own word, and is dropped once it could
lead to another order. Without it the venue finds the order that its journal has under the ref_id, or none.
"""

from collections import OrderedDict
from dataclasses import dataclass

from .messages import Json

# The venue alone judges an older ID.
_REMEMBERED_IDS = 1 << 15

# Account, instrument in upper case, and client ID.
ActionName = tuple[int, str, str]


@dataclass(eq=False)
class Use:
    """One meaning of a client ID."""

    client_id: str
    ref_id: str | None = None
    # What began its chain, until the venue knows what the ID means.
    root: "Use | None" = None
    is_acked: bool = False
    # Calls that made it, less those known not to be sequenced. None if an earlier program did.
    hopes: int | None = None
    # The program has since given the ID to another order.
    is_reused: bool = False

    def may_name_its_order(self) -> bool:
        return not self.is_reused and (self.is_acked or self.hopes != 0)


class Chains:
    def __init__(self) -> None:
        self._uses: OrderedDict[ActionName, Use] = OrderedDict()

    def join(self, name: ActionName, request: Json) -> tuple[Use, Use | None]:
        """Returns the use of the action's own ID, and that by which it names its order, which it tells the request."""
        ref_id, root = request.get("ref_id"), None
        if ref_id is not None:
            root = self._uses.setdefault((*name[:2], ref_id), Use(ref_id))
            if root.root and root.root.may_name_its_order():
                root = root.root
                request["first_id"] = root.client_id
        own = self._use(name, ref_id, root)
        own.hopes = (own.hopes or 0) + 1
        self._uses.move_to_end(name)
        if root and (root_name := (*name[:2], root.client_id)) in self._uses:
            self._uses.move_to_end(root_name)  # It must outlast its chain, or its reuse would go unseen.
        while len(self._uses) > _REMEMBERED_IDS:
            self._uses.popitem(last=False)[1].is_reused = True
        return own, root

    def on_ack(self, name: ActionName) -> None:
        if use := self._uses.get(name):
            use.is_acked, use.root = True, None

    @staticmethod
    def on_not_sequenced(use: Use) -> None:
        use.hopes = (use.hopes or 1) - 1

    def _use(self, name: ActionName, ref_id: str | None, root: Use | None) -> Use:
        earlier, use = self._uses.get(name), Use(name[2], ref_id, root)
        if earlier:
            is_same = earlier.ref_id == ref_id or (root is not None and earlier.root is root)
            if earlier.is_acked or earlier is root or (earlier.hopes and is_same):
                return earlier
            earlier.is_reused = True
            if earlier.hopes:  # Either may get the ID, so only the journal can say what it means.
                use.root, use.hopes = None, 1
        self._uses[name] = use
        return use
