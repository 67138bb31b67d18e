import unittest
import uuid
from unittest import mock

from halyard import new_id


class NewIdTest(unittest.TestCase):
    def test_ids_rise_with_the_time(self) -> None:
        times = range(1_800_000_000_000_000_000, 1_800_000_000_003_000_000, 1000)
        with mock.patch("time.time_ns", side_effect=times):
            ids = [new_id() for _ in times]
        self.assertEqual(ids, sorted(ids))
        self.assertEqual({uuid.UUID(each).version for each in ids}, {7})
        self.assertEqual(uuid.UUID(ids[0]).int >> 80, 1_800_000_000_000)

    def test_ids_of_one_instant_differ(self) -> None:
        with mock.patch("time.time_ns", return_value=1):
            self.assertEqual(len({new_id() for _ in range(1000)}), 1000)
