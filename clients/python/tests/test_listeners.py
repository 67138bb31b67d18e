"""No listener's work is dropped in silence, and no cursor is saved past a report that it has yet to handle."""

import asyncio
import functools
import json
import unittest
from collections.abc import AsyncIterator, Callable, Iterator
from typing import Any

from halyard import Client, Refused

from .scripted import ScriptedGateway, until


async def coroutine(message: object) -> None:
    pass


def generator(message: object) -> Iterator[None]:
    yield


async def async_generator(message: object) -> AsyncIterator[None]:
    yield


class AsyncStore:
    async def __call__(self, message: object) -> None:
        pass


NEVER_RUN: list[Any] = [coroutine, generator, async_generator, AsyncStore(), functools.partial(coroutine), "text"]


def wrapped(function: Callable[[object], object]) -> Callable[[object], object]:
    return lambda message: function(message)


def in_a_task(message: object) -> object:
    return asyncio.create_task(coroutine(message))


class ListenersTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        self.gateway = await self.enterAsyncContext(ScriptedGateway("north"))

    def client(self, **options: Any) -> Client:
        return Client([self.gateway.url], "key", 1, silence_s=9, **options)

    async def test_one_that_would_never_run_is_refused_at_once(self) -> None:
        client = await self.enterAsyncContext(self.client())
        for listener in NEVER_RUN:
            for name in ("on_report", "on_restatement", "on_save"):
                with self.subTest(name), self.assertRaisesRegex(TypeError, name):
                    self.client(**{name: listener})
            for name in ("listener", "on_status", "on_notice"):
                with self.subTest(name), self.assertRaisesRegex(TypeError, name):
                    await client.subscribe(["X"], **{"listener": print, name: listener})

    async def test_so_is_one_for_a_session_that_has_no_reports(self) -> None:
        with self.assertRaisesRegex(ValueError, "session 0"):
            Client([self.gateway.url], "key", on_report=print)

    async def test_one_that_returns_its_work_stops_the_client_before_the_save(self) -> None:
        for listener in (*map(wrapped, NEVER_RUN[:3]), in_a_task):
            for name, kind in (("on_report", "fill"), ("on_restatement", "bust")):
                saved: list[str] = []
                async with self.client(on_save=saved.append, **{name: listener}) as client:
                    self.gateway.report(kind, maker=True)
                    with self.assertLogs("halyard", "ERROR"), self.assertRaisesRegex(Refused, name):
                        await asyncio.wait_for(client.wait_until_stopped(), 10)

                self.assertEqual(json.loads(saved[-1])["cursors"][0]["report_number"], 0)

    async def test_no_save_follows_the_failure_of_a_feeds_listener(self) -> None:
        heard: list[str] = []

        def fail(message: object) -> None:
            heard.append("failure")
            raise LookupError

        place = {"shard": 0, "era": 0, "position": "1"}
        fill = place | {"type": "fill", "report_number": 1, "repeat": False, "maker": True}
        for name, kind in (("listener", "update"), ("on_status", "status_change"), ("on_notice", "notice")):
            self.gateway.on_request = lambda request: self.gateway.send(request | {"type": "subscribed"})
            async with self.client(on_save=lambda cursors: heard.append("save")) as client:
                listeners: dict[str, Any] = {"listener": print, name: fail}
                await client.subscribe(["X"], **listeners)
                await client.instruments()
                news = place | {"type": kind, "instrument": "X", "sequence": "1", "events": [], "last": True}
                peer = self.gateway.sessions[-1]
                peer.writer.write(peer.encode(fill) + peer.encode(news))
                with self.assertLogs("halyard", "ERROR"), self.assertRaisesRegex(Refused, name):
                    await asyncio.wait_for(client.wait_until_stopped(), 10)

            self.assertEqual(heard[-1], "failure")

    async def test_no_cursor_is_saved_past_a_bust_that_nobody_hears(self) -> None:
        saved: list[str] = []
        async with self.client(on_save=saved.append) as client:
            self.gateway.report("bust")
            with self.assertLogs("halyard", "ERROR"), self.assertRaisesRegex(Refused, "on_restatement"):
                await asyncio.wait_for(client.wait_until_stopped(), 5)

        self.assertEqual(json.loads(saved[-1])["cursors"][0]["report_number"], 0)

    async def test_otherwise_what_nobody_hears_is_logged(self) -> None:
        for kind, on_save in (("bust", None), ("restated", len)):
            async with self.client(on_save=on_save) as client:
                with self.assertLogs("halyard", "WARNING"):
                    self.gateway.report(kind)
                    await client.instruments()

    async def test_a_save_that_is_left_for_later_stops_it_before_any_order(self) -> None:
        for save in (wrapped(coroutine), in_a_task):
            with self.assertLogs("halyard", "ERROR"), self.assertRaisesRegex(Refused, "on_save"):
                async with self.client(on_save=save) as client:
                    await client.new(1, "X", "buy", 1, 1)

        self.assertEqual(self.gateway.requests, [])

    async def test_without_saves_a_listener_may_start_a_task(self) -> None:
        heard: list[object] = []

        async def hear(report: object) -> None:
            heard.append(report)

        async with self.client(on_report=lambda report: asyncio.create_task(hear(report))):
            for _ in range(2):
                self.gateway.report("fill", maker=True)
            await until(lambda: len(heard) == 2)
