"""The gateways' own stories. This gateway follows no chain, as if the client moved before each call."""

import contextlib
from pathlib import Path

from halyard import Rejected
from halyard.messages import Json

from .calling import CallingTest

STORIES = Path(__file__).parents[3] / "modules/lab/simulator/src/test/resources/halyard/simulator/chain-stories.txt"


class Journal:
    """An ID means an order if it is its new, or an amendment that was sequenced behind that."""

    def __init__(self) -> None:
        self.acks: dict[str, Json] = {}
        self.open: set[str] = set()
        self.is_halted = False
        self._orders: dict[str, str] = {}
        self._reserved: set[str] = set()

    def sequence(self, request: Json) -> None:
        own, named = request["client_id"], request.get("first_id", request.get("ref_id"))
        order = own if named is None else self._orders.get(named)
        if named is None and own not in self._reserved:
            self.open.add(own)
        self.acks[own] = {"ref_id": named and (order or named), "order_id": int(order in self.open)}
        self.acks[own]["attempt_tag"] = request.get("attempt_tag")
        if order:
            self._orders[own] = order
        if request["type"] == "cancel" and not self.is_halted:
            self.open.discard(order or "")
            self._reserved.add(named)


class ChainStoriesTest(CallingTest):
    async def test_each_leaves_the_orders_open_that_it_says(self) -> None:
        stories = [line for line in STORIES.read_text().splitlines() if line and not line.startswith("#")]
        self.assertTrue(stories)
        for account, story in enumerate(stories, 1):
            steps, _, still_open = story.partition(" =>")
            journal = Journal()
            for step in steps.split(", "):
                await self.play(step, account, journal)
            with self.subTest(story):
                self.assertEqual(sorted(journal.open), still_open.split())

    async def play(self, step: str, account: int, journal: Journal) -> None:
        is_rejected = step.endswith("!")

        def answer(request: Json) -> None:
            own = request["client_id"]
            if is_rejected:  # The pause is too long for the client to send a cancel again by itself.
                return self.answer(-1, "reject", retry_after_ms=60_000)
            if not (is_repeat := own in journal.acks):
                journal.sequence(request)
            self.gateway.ack(own, account=account, repeat=is_repeat, **journal.acks[own])

        self.gateway.on_request = answer
        with contextlib.suppress(*[Rejected] * is_rejected):
            match step.removesuffix(" !").split():
                case ["halt" | "open" as state]:
                    journal.is_halted = state == "halt"
                case ["elsewhere", own]:
                    journal.sequence({"type": "new", "client_id": own})
                    self.gateway.ack(own, account=account, origin="other", **journal.acks[own])
                    await self.settle()
                case ["new" | "other" as kind, own]:
                    await self.client.new(account, "X", "buy", 1, 4 if kind == "other" else 5, client_id=own)
                case ["replace", own, named]:
                    await self.client.replace(account, "X", named, 1, 5, client_id=own)
                case ["cancel", own, named]:
                    await self.client.cancel(account, "X", named, client_id=own)
                case _:
                    self.fail(step)
