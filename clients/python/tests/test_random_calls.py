"""Programs make random calls through moves, restarts and overload, and the journal is held against what they heard."""

import asyncio
import random
import unittest
from collections import Counter
from collections.abc import Awaitable, Iterator
from dataclasses import dataclass
from typing import Any
from unittest import mock

from halyard import Ack, Client, HalyardError, Quote, Rejected, Unanswered
from halyard.barriers import Barriers
from halyard.calls import Call
from halyard.generations import Generations
from halyard.messages import Json, decode
from halyard.outbox import Outbox
from halyard.websocket import WebSocket

from .model_venue import SHARDS, Entry, ModelVenue
from .virtual_time import run_in_virtual_time

SEEDS, PROGRAMS, CALLS = 150, 3, 25


@dataclass
class Made:
    kind: str
    account: int
    symbol: str
    client_id: str
    end: object = None


class Run:
    """Every program has the same tags and nearly the same IDs, as has another session. A call's serial marks it."""

    def __init__(self, seed: int, barriers_only_read: bool) -> None:
        self.chance = chance = random.Random(seed)
        self.venue = ModelVenue(chance, barriers_only_read)
        self.options: Json = dict(retry_rejected=chance.random() < 0.3, patience_s=chance.choice((0.3, 1.9, 1.9, 6)))
        self.script = [(chance.choice((1, 2)), chance.choice(list(SHARDS))) for _ in range(CALLS)]
        self.made: list[Made] = []
        self._send = Outbox.call

    async def play(self) -> None:
        def marked(outbox: Outbox, request: Json, shards: list[int]) -> Awaitable[object]:
            return self._send(outbox, request | {"serial": int(asyncio.Task.get_name(current()))}, shards)

        with mock.patch.object(WebSocket, "connect", self.venue.connect), mock.patch.object(Outbox, "call", marked):
            for _ in range(PROGRAMS):
                await self._run_program()
            await asyncio.sleep(20)  # The connections that were left deliver the rest.

    async def _run_program(self) -> None:
        chance, tasks = self.chance, []
        async with Client(["http://127.0.0.1:1"], "key", 1, **self.options) as client:
            for count, (account, symbol) in enumerate(self.script, 1):
                kind = chance.choices(("new", "replace", "cancel", "mass_cancel", "mass_quote"), (12, 4, 2, 1, 1))[0]
                is_reused = not kind.startswith("mass") and chance.random() < 0.3
                made = Made(kind, account, symbol, f"id-{count}" if is_reused else f"call-{len(self.made)}")
                if is_reused and chance.random() < 0.3:
                    self._use_in_another_session(made, tag=1 + count)
                tasks.append(asyncio.create_task(self._call(client, made), name=str(len(self.made))))
                self.made.append(made)
                await asyncio.sleep(chance.choices((0, 0.003, 0.2), (12, 4, 1))[0])
                if chance.random() < 0.12:
                    self.venue.connections[-1].close()
                    await asyncio.sleep(chance.choice((0, 0.06, 0.3)))
                if chance.random() < 0.02:
                    chance.choice(tasks).cancel()
            if chance.random() < 0.7:
                await asyncio.wait(tasks)
        await asyncio.wait(tasks)

    def _use_in_another_session(self, made: Made, tag: int) -> None:
        request = dict(account=made.account, instrument=made.symbol, client_id=made.client_id, attempt_tag=tag)
        if not self.venue.position_of(SHARDS[made.symbol], request):
            self.venue.append(SHARDS[made.symbol], Entry(request, 0, shared=True, is_other_sessions=True))

    async def _call(self, client: Client, made: Made) -> None:
        account, symbol, name = made.account, made.symbol, made.client_id
        try:
            match made.kind:
                case "new":
                    made.end = await client.new(account, symbol, "buy", 1, 1, client_id=name)
                case "replace":
                    made.end = await client.replace(account, symbol, "old", 1, 1, client_id=name)
                case "cancel":
                    made.end = await client.cancel(account, symbol, "old", client_id=name)
                case "mass_cancel":
                    made.end = await client.mass_cancel("account", account=account, instrument=symbol, client_id=name)
                case "mass_quote":
                    made.end = await client.mass_quote(account, [Quote(instrument=symbol)], client_id=name)
        except HalyardError as problem:
            made.end = problem

    def violations(self) -> Iterator[str]:
        sequenced: dict[int, Entry] = {}
        for journal in self.venue.journals:
            entries = {entry.request["serial"]: entry for entry in journal if "serial" in entry.request}
            sequenced |= entries
            # What leaves before the offer is a sharer's, and has no order.
            serials = [serial for serial, entry in entries.items() if entry.rank]
            for index, serial in enumerate(serials):
                if any(other > serial and self._must_precede(serial, other) for other in serials[:index]):
                    yield "out of order"
        for serial, made in enumerate(self.made):
            if isinstance(made.end, Rejected) and serial in sequenced:
                yield "a rejected call was sequenced"
            if isinstance(made.end, Ack) and made.end.repeat == (serial in sequenced):
                yield "a wrong repeat"

    def _must_precede(self, serial: int, later_serial: int) -> bool:
        made, later = self.made[serial], self.made[later_serial]
        if made.kind == "mass_cancel":
            return later.kind in ("new", "mass_quote") and (later.account, later.symbol) == (made.account, made.symbol)
        return "cancel" not in (made.kind, later.kind)


def current() -> "asyncio.Task[Any]":
    task = asyncio.current_task()
    assert task
    return task


def play(seed: int, barriers_only_read: bool = False) -> Run:
    run = Run(seed, barriers_only_read)
    random.seed(seed)
    with mock.patch("halyard.outbox.secrets", randbelow=lambda _: 0), mock.patch("ssl.create_default_context"):
        run_in_virtual_time(run.play())
    return run


class RandomCallsTest(unittest.TestCase):
    def test_calls_keep_their_order_and_every_reject_and_repeat_is_true(self) -> None:
        ends: Counter[object] = Counter()
        for seed in range(SEEDS):
            run = play(seed)
            self.assertEqual(set(run.violations()), set(), f"seed {seed}")
            ends.update(made.end.repeat if isinstance(made.end, Ack) else type(made.end) for made in run.made)

        self.assertGreater(ends[False], SEEDS * PROGRAMS * CALLS / 3)
        self.assertGreater(min(ends[True], ends[Rejected], ends[Unanswered]), SEEDS)

    def test_a_seed_gives_the_same_run(self) -> None:
        self.assertEqual(*([repr(made) for made in play(1).made] for _ in range(2)))

    def assert_found(self, violation: str, barriers_only_read: bool = False) -> None:
        self.assertTrue(any(violation in play(seed, barriers_only_read).violations() for seed in range(SEEDS)))

    def test_it_notices_a_doubt_that_ends_without_a_barrier(self) -> None:
        with mock.patch.object(Barriers, "have_passed", return_value=True):
            self.assert_found("a rejected call was sequenced")

    def test_it_notices_a_barrier_that_only_reads(self) -> None:
        self.assert_found("a rejected call was sequenced", barriers_only_read=True)

    def test_it_notices_a_barrier_of_an_earlier_connection(self) -> None:
        def keep_passed(barriers: Barriers) -> None:
            barriers._busy = set()

        with mock.patch.object(Barriers, "on_disconnect", keep_passed):
            self.assert_found("a rejected call was sequenced")

    def test_it_notices_a_barrier_that_ends_its_own_connections_doubt(self) -> None:
        def awaits_barrier(_: Outbox, call: Call) -> bool:
            return call.may_be_sequenced and not call.is_cancel

        with mock.patch.object(Outbox, "_awaits_barrier", awaits_barrier):
            self.assert_found("a rejected call was sequenced")

    def test_it_notices_a_generation_that_does_not_rise(self) -> None:
        for_logon = Generations.for_logon

        def same_again(generations: Generations) -> Json:
            generations._last -= bool(generations._last)
            return for_logon(generations)

        with mock.patch.object(Generations, "for_logon", same_again):
            self.assert_found("out of order")

    def test_it_notices_a_resend_behind_a_call_that_has_ended_or_one_under_way(self) -> None:
        move_on = Outbox._move_on
        for forgets_ended in (False, True):
            def forgetful(outbox: Outbox, call: Call, unsettled_up_to: Counter[int], held: set[int]) -> None:
                (outbox._passed_up_to if forgets_ended else unsettled_up_to).clear()
                move_on(outbox, call, unsettled_up_to, held)

            with self.subTest(forgets_ended), mock.patch.object(Outbox, "_move_on", forgetful):
                self.assert_found("out of order")

    def test_it_notices_a_mass_cancel_behind_an_order_that_it_covers(self) -> None:
        with mock.patch.object(Call, "would_cancel", return_value=False):
            self.assert_found("out of order")

    def test_it_notices_an_earlier_programs_ack_taken_for_its_own(self) -> None:
        with mock.patch.object(Barriers, "program_position", return_value=0):
            self.assert_found("a wrong repeat")

    def test_it_notices_another_sessions_ack_taken_for_its_own(self) -> None:
        with mock.patch("halyard.streams.decode", lambda kind, message: decode(kind, message | {"origin": None})):
            self.assert_found("a wrong repeat")
