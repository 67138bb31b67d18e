"""What a real cluster shows only by chance: a connection that breaks in the middle of one action's messages."""

import unittest

from halyard import Ack, Fill, Snapshot, Update
from halyard.messages import Json
from halyard.streams import Feed, Reports


def message(kind: str, position: int, **fields: object) -> Json:
    return {"type": kind, "shard": 0, "era": 0, "instrument": "A", "position": str(position), **fields}


def fill(number: int, index: int, maker: bool = False) -> Json:
    return message("fill", 7, report_number=str(number), repeat=number == 0, maker=maker, fill_index=index)


class StreamsTest(unittest.TestCase):
    def test_an_ack_waits_for_its_own_fills_while_a_repeat_passes(self) -> None:
        acks: list[Ack] = []
        heard: list[Ack | Fill] = []
        reports = Reports(acks.append)
        reports.on_report = heard.append
        ack = message("ack", 7, client_id="a", fill_count=2)

        for each in ({**ack, "report_number": "1", "repeat": False}, fill(2, 0), fill(3, 0, maker=True)):
            reports.on_message(each)
        self.assertEqual(reports.cursors.to_json(), [dict(shard=0, position=6, report_number=3, era=0, seen=7)])
        for each in ({**ack, "report_number": "0", "repeat": True}, fill(0, 0), fill(0, 1), fill(4, 1)):
            reports.on_message(each)

        self.assertEqual([(ack.repeat, len(ack.fills)) for ack in acks], [(True, 2), (False, 2)])
        self.assertEqual(len(heard), 3)

    def test_a_resumed_feed_drops_half_an_update_and_skips_a_whole_one(self) -> None:
        heard: list[Snapshot | Update] = []
        feed = Feed([], heard.append)
        first = message("update", 5, sequence="1", last=True, events=[])
        half = message("update", 6, sequence="2", last=False, events=[{"order_id": "1"}])
        feed.on_update(first)
        feed.on_update(half)

        self.assertEqual(feed.restart()["cursors"][0]["position"], 4)
        for each in (first, half, {**half, "last": True}):
            feed.on_update(each)

        updates = [(update.sequence, len(update.events)) for update in heard if isinstance(update, Update)]
        self.assertEqual(updates, [(1, 0), (2, 2)])
