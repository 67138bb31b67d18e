import unittest

from audit.naming import Naming
from audit.web import answers_in, request_for
from audit.wire import Cause, Reject

from .story import BOUGHT, BUY, TAKEN

_FILL = {"fill_index": 0, "side": "buy", "price": "5.00", "quantity": "40", "open_quantity": "0"}
_ACK = {
    "type": "ack", "instrument": "AUDIT1", "position": "4", "epoch": 2, "sequence": "2", "time_micros": "60",
    "account": 8, "client_id": "b", "ref_id": None, "kind": "new", "outcome": "traded", "order_id": "2",
    "open_quantity": "0", "filled_quantity": "40", "fill_count": 1, "fills": [_FILL], "cancel_cause": "none",
}


class WebTest(unittest.TestCase):
    def test_ticks_and_lots_become_decimals(self) -> None:
        path, body = request_for(BUY, 7, Naming())
        self.assertEqual((path, body["price"], body["quantity"]), ("/v1/orders", "5.05", "40"))

    def test_answers_become_binary_messages(self) -> None:
        repeats = [BOUGHT._replace(report_number=0, repeat=True), TAKEN._replace(report_number=0, repeat=True)]
        self.assertEqual(list(answers_in(200, _ACK, 1)), repeats)
        reject = {"type": "reject", "cause": "unreachable", "retry_after_ms": 9, "try_site": "west"}
        self.assertEqual(list(answers_in(503, reject, 1)), [Reject(1, 9, Cause.UNREACHABLE, 2)])

    def test_wrong_status_missing_fill_and_broken_lot_are_noticed(self) -> None:
        for status, told in ((503, _ACK), (200, _ACK | {"fills": []}), (200, _ACK | {"filled_quantity": "41"})):
            with self.assertRaises(ValueError):
                list(answers_in(status, told, 1))
