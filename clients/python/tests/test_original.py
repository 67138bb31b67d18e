"""On the wire a copy of an ack is a repeat, even if its ID was new."""

import unittest

from halyard.messages import Ack
from halyard.streams import Reports

COPY = {"type": "ack", "shard": 0, "era": 0, "position": "5", "client_id": "a", "fill_count": 0, "repeat": True}


class OriginalTest(unittest.TestCase):
    def test_a_copy_of_a_new_ids_ack_is_no_repeat(self) -> None:
        acks: list[Ack] = []
        reports = Reports(lambda ack, *_: acks.append(ack), lambda report: None)

        reports.on_message({**COPY, "original": True})
        reports.on_message({**COPY})

        self.assertEqual([ack.repeat for ack in acks], [False, True])
        self.assertFalse(reports.cursors)
