"""Runs the restart recipe as docs/python.md has it, in a program that dies at random calls to its store."""

import ast
import contextlib
import json
import logging
import random
import time
import unittest
from collections.abc import Callable
from unittest import mock

from halyard import Bust, Client, Fill, HistoryChanged, Refused
from halyard.messages import Json

from .cluster import ROOT
from .scripted import Peer, ScriptedGateway, until

# Fills and busts, one at each position. Era 1 keeps only the start of era 0.
ERAS, CUT = ("FFBFFBFB", "FFBFFFFFBF"), 5


class Store:
    """A database. Once its program has died, it takes no commit until the restart."""

    def __init__(self) -> None:
        self.pending: list[Fill | Bust] = []
        self.committed: list[Fill | Bust] = []
        self.saved: str | None = None
        self.calls_left = 0

    def cursors(self) -> str | None:
        if self.calls_left < 0:
            raise Refused("the program has died")
        return self.saved

    def add(self, report: Fill | Bust) -> None:
        self.calls_left -= 1
        self.pending.append(report)

    def undo(self, is_void: Callable[[int, int], bool]) -> None:
        self.calls_left -= 1
        self.pending = [report for report in self.pending if not is_void(report.shard, report.position)]

    def commit(self, cursors: str) -> None:
        self.calls_left -= 1
        if self.calls_left >= 0:
            self.committed, self.saved = list(self.pending), cursors

    def kinds(self) -> str:
        return "".join(type(report).__name__[0] for report in self.committed)


class RestartRecipeTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        self.enterContext(mock.patch.object(logging.getLogger("halyard"), "disabled", True))
        self.gateway = await self.enterAsyncContext(ScriptedGateway("north"))
        self.store, self.has_traded = Store(), False

    async def trade(self, client: Client) -> None:
        if not self.has_traded:  # It has rested an order, and dies before any report.
            self.has_traded, self.store.calls_left = self.store.calls_left >= 0, -1
            return
        for cursor in self.gateway.cursors[:1]:
            history = ERAS[cursor["era"]]
            for number in range(cursor["report_number"] + 1, len(history) + 1):
                kind = "fill" if history[number - 1] == "F" else "bust"
                self.gateway.report(kind, position=number, report_number=number, maker=True)
            if cursor["era"] == 0 and cursor["seen"] > CUT:
                resume = {"resume_position": CUT, "resume_report_number": CUT, "resume_era": 1}
                cut = {"shard": 0, "position": CUT, "time_micros": 0, **resume}
                self.gateway.send({"type": "close", "reason": "history was lost", "cuts": [cut]})
        self.gateway.send({"type": "close", "cause": "bad_key", "reason": "the end of this life"})
        await client.wait_until_stopped()

    async def test_every_fill_bust_and_cut_counts_once(self) -> None:
        section = (ROOT / "docs" / "python.md").read_text("utf-8").partition("## Reports and restarts")[2]
        text = section.partition("```python\n")[2].partition("```")[0]
        recipe = compile(text, "python.md", "exec", ast.PyCF_ALLOW_TOP_LEVEL_AWAIT)
        names = dict(Client=Client, HistoryChanged=HistoryChanged, GATEWAYS=[self.gateway.url], trade=self.trade)
        for seed in range(12):
            self.store, self.has_traded, deaths = Store(), False, random.Random(seed)
            for _ in range(100):
                self.store.pending, self.store.calls_left = list(self.store.committed), deaths.randrange(14)
                with contextlib.suppress(Refused):
                    await eval(recipe, {**names, "key": "key", "store": self.store})
                if len(self.store.committed) >= len(ERAS[1]):
                    break
            self.assertEqual(self.store.kinds(), ERAS[1], f"seed {seed}")

    async def test_an_ack_is_returned_only_after_its_save(self) -> None:
        saved: list[str] = []
        self.gateway.on_request = lambda request: self.gateway.ack(request["client_id"])
        async with Client([self.gateway.url], "key", 1, on_save=saved.append, silence_s=9, patience_s=9) as client:
            ack = await client.new(1, "X", "buy", 1, 1)

            self.assertEqual(json.loads(saved[-1])["cursors"][0]["seen"], ack.position)

    async def test_an_ack_whose_save_failed_is_not_returned(self) -> None:
        def save(cursors: str) -> None:
            if any(cursor["report_number"] for cursor in json.loads(cursors)["cursors"]):
                raise OSError("the database is away")

        self.gateway.on_request = lambda request: self.gateway.ack(request["client_id"])
        async with Client([self.gateway.url], "key", 1, on_save=save, silence_s=9, patience_s=9) as client:
            with self.assertRaises(Refused):
                await client.new(1, "X", "buy", 1, 1)

    async def test_an_ack_whose_save_a_later_listener_prevented_is_not_returned(self) -> None:
        def answer(request: Json) -> None:
            self.gateway.ack(request["client_id"])
            self.gateway.report("fill", maker=True)

        self.gateway.on_request = answer
        client = Client([self.gateway.url], "key", 1, on_save=len, on_report=lambda _: 1 / 0, silence_s=9, patience_s=9)
        with mock.patch("halyard.saves._LONGEST_RUN_S", 99):
            async with client:
                with self.assertRaises(Refused):
                    await client.new(1, "X", "buy", 1, 1)

    async def test_a_report_whose_listener_raised_is_not_saved(self) -> None:
        saved: list[str] = []
        async with Client([self.gateway.url], "key", 1, on_save=saved.append, on_report=lambda _: 1 / 0) as client:
            self.gateway.report("fill", maker=True)
            with self.assertRaises(Refused):
                await client.wait_until_stopped()

        self.assertEqual(json.loads(saved[-1])["cursors"][0]["report_number"], 0)

    async def test_other_tasks_have_turns_among_slow_listeners(self) -> None:
        heard: list[None] = []

        def replay(peer: Peer) -> None:
            self.gateway.accept(peer)
            for _ in range(40):
                self.gateway.report("fill", maker=True)

        def listen(_: object) -> None:
            time.sleep(0.021)
            heard.append(None)

        self.gateway.on_logon = replay
        async with Client([self.gateway.url], "key", 1, on_report=listen, silence_s=9):
            await until(lambda: heard)
            self.assertLess(len(heard), 20)
