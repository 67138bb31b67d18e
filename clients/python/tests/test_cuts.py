"""What a client hears that goes on from a cut in a shard's history."""

import json
import unittest
from unittest import mock

from halyard import Ack, Fill
from halyard.messages import Json
from halyard.streams import Reports


def cut(position: int, era: int) -> Json:
    return {"shard": 0, "position": str(position), "resume_position": 0, "resume_report_number": 0, "resume_era": era}


class CutsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.enterContext(mock.patch("halyard.streams.decode", lambda kind, message: message["client_id"]))
        self.heard: list[Ack | Fill] = []
        self.start()

    def start(self) -> None:
        self.reports = Reports(lambda ack: None)
        self.reports.on_report = self.heard.append

    def restart(self, *cuts: Json) -> None:
        saved = json.dumps(self.reports.rewound(cuts).save())
        self.start()
        self.reports.resume(json.loads(saved))

    def ack(self, client_id: str, position: int, **fields: object) -> None:
        place: Json = {"shard": 0, "era": 0, "position": str(position), "report_number": position, "repeat": False}
        self.reports.on_message({"type": "ack", "client_id": client_id, "fill_count": 0, **place, **fields})

    def test_only_voided_acks_that_were_kept_come_again(self) -> None:
        self.restart(cut(1, era=1))

        self.ack("never voided", 1)
        self.ack("kept", 2)
        self.ack("a repeat", 2, repeat=True)
        self.ack("of another shard", 2, shard=1)
        self.ack("of the new era", 4, era=1)

        self.assertEqual(self.heard, ["kept"])

    def test_cursors_of_the_last_release_still_owe_their_kept_acks(self) -> None:
        self.reports.resume({"cursors": [], "undone": [{"shard": 0, "position": 1, "era": 1, "told_micros": 500}]})

        self.ack("kept", 2)

        self.assertEqual(self.heard, ["kept"])

    def test_no_heartbeat_moves_a_cursor_past_a_kept_ack_that_is_still_unheard(self) -> None:
        self.restart(cut(1, era=1))
        self.ack("kept", 2, fill_count=1)

        self.reports.on_heartbeat({"shard": 0, "era": 1, "report_position": "2"})

        self.assertEqual(self.reports.cursors[0].position, 0)

    def test_they_are_still_owed_after_a_restart_and_another_cut(self) -> None:
        self.restart(cut(1, era=1))
        self.restart()
        self.restart(cut(8, era=2))

        self.ack("before the first", 2)
        self.ack("between", 8, era=1)
        self.ack("before the second", 9, era=1)

        self.assertEqual(self.heard, ["before the first", "before the second"])

    def test_cursors_that_are_saved_at_a_fill_skip_no_kept_ack(self) -> None:
        self.restart(cut(1, era=1))

        self.ack("kept", 2, fill_count=2)
        self.ack("first fill", 2, type="fill", maker=False, report_number=3)
        self.assertEqual((self.heard, self.reports.cursors[0].report_number), ([], 0))
        self.ack("second fill", 2, type="fill", maker=False, report_number=4)

        self.assertEqual(self.heard, ["kept", "first fill", "second fill"])
