"""How a text client names an order. The record has the first ID, which is where each name must lead."""

from .wire import Key, Submit

# It begins the ID of an amendment that was made after its order's ack, and so is never sequenced ahead of the order.
LATE_PREFIX = "late-"
_FORMS = 4


class Naming:
    def __init__(self) -> None:
        self._own_orders: set[Key] = set()
        # By order: its latest amendment, and whether this connection can find the order by that alone.
        self._latest: dict[Key, tuple[str, bool]] = {}
        self._count = 0

    def on_own_order(self, order: Key) -> None:
        """The session's own attempt made it, so a connection may supply the root of its chain."""
        self._own_orders.add(order)

    def on_new_connection(self) -> None:
        self._latest = {order: (client_id, False) for order, (client_id, _) in self._latest.items()}

    def of(self, amendment: Submit) -> tuple[str, str]:
        """The reference, and the first ID if that must be given too."""
        order, first_id = (amendment.account, amendment.instrument, amendment.ref_id), amendment.ref_id
        latest, is_noted = self._latest.get(order, (first_id, False))
        is_late = amendment.client_id.startswith(LATE_PREFIX)
        self._latest[order] = amendment.client_id, order in self._own_orders and is_late
        self._count += 1
        if amendment.client_id == first_id:  # Its resend would reuse its own root, which is ambiguous.
            return first_id, first_id
        if latest in (first_id, amendment.client_id) or not self._count % _FORMS:
            return first_id, ""
        return latest, "" if is_noted else first_id
