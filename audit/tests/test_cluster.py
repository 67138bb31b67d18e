"""How the audit drives a cluster, against ones that are slow to start or refuse a handover."""

import asyncio
import json
import unittest
from pathlib import Path

from audit.cluster import Cluster, ClusterError
from audit.faults import Faults
from audit.record import Record


class SlowCluster(Cluster):
    """Its replica answers only the fifth status."""

    def __init__(self, pid: int | None) -> None:
        super().__init__(Path("unused"))
        self._pid = pid
        self._asked = 0
        self.answered = False

    async def halyard(self, command: str, *words: str) -> str:
        if command == "up":
            raise ClusterError("not ready")
        self._asked += 1
        self.answered = self._asked >= 5
        return json.dumps({
            "nodes": [{"name": "north-engine", "site": "north", "pid": self._pid}], "feeds": [],
            "shards": [{"replicas": [{"site": "north", "phase": "recovering" if self.answered else "unreachable"}]}],
        })


class HaltedStartTest(unittest.TestCase):
    def test_it_waits_until_the_replicas_answer(self) -> None:
        cluster = SlowCluster(pid=1)
        asyncio.run(cluster.start_halted())
        self.assertTrue(cluster.answered)

    def test_an_engine_that_exits_fails_it(self) -> None:
        with self.assertRaisesRegex(ClusterError, "exited by itself"):
            asyncio.run(SlowCluster(pid=None).start_halted())


class OnceRefusingCluster(Cluster):
    """It refuses only the first handover."""

    def __init__(self) -> None:
        super().__init__(Path("unused"))
        self._refused = False

    async def halyard(self, command: str, *words: str) -> str:
        if command == "handover" and not self._refused:
            self._refused = True
            raise ClusterError("south is down, recovering or behind")
        return json.dumps({"nodes": [], "feeds": [], "shards": []})


class HandoverTest(unittest.TestCase):
    def test_one_refusal_fails_it(self) -> None:
        async def hand_round() -> None:
            await Faults(OnceRefusingCluster(), Record(), 1).inflict("handover", "south", "north")

        with self.assertRaisesRegex(ClusterError, "behind"):
            asyncio.run(hand_round())
