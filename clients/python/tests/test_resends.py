"""Nothing is sent again behind a later request about its order."""

import asyncio
import unittest
from collections.abc import Coroutine
from typing import Any

from halyard import Ack, Client, Invalid, Quote, Rejected, Unanswered

from .scripted import Peer, ScriptedGateway, until


class ResendTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        self.gateway = await self.enterAsyncContext(ScriptedGateway("north"))
        self.client = await self.enterAsyncContext(Client([self.gateway.url], "key", 1, patience_s=4, silence_s=9))

    async def send(self, *calls: Coroutine[Any, Any, object]) -> asyncio.Future[list[Any]]:
        count = len(self.gateway.requests) + len(calls)
        ends = asyncio.gather(*calls, return_exceptions=True)
        await until(lambda: len(self.gateway.requests) == count)
        return ends

    async def break_and_ack(self, last_resend: str) -> list[str]:
        self.gateway.requests.clear()
        self.gateway.drop()
        await until(lambda: last_resend in self.gateway.ids())
        await asyncio.sleep(0.1)
        for client_id in self.gateway.ids():
            self.gateway.ack(client_id)
        return self.gateway.ids()

    def new(self, client_id: str, account: int = 1) -> Coroutine[Any, Any, Ack]:
        return self.client.new(account, "X", "buy", 1, 1, client_id=client_id)

    def replace(self, ref_id: str, client_id: str) -> Coroutine[Any, Any, Ack]:
        return self.client.replace(1, "X", ref_id, 1, 1, client_id=client_id)

    def number(self, index: int) -> str:
        return str(self.gateway.requests[index]["request"])

    def chains(self) -> list[str]:
        """Each request's ref_id, and what it tells of the IDs behind that."""
        return [
            " ".join([request["ref_id"], *request.get("earlier_ids", []), request.get("first_id", "")]).strip()
            for request in self.gateway.requests
            if "ref_id" in request
        ]

    def refuse(self, index: int, kind: str) -> None:
        request = self.gateway.requests[index]["request"]
        self.gateway.send({"type": kind, "request": request, "cause": "overload", "reason": "the tick"})

    async def refused(self, call: Coroutine[Any, Any, Ack], kind: str) -> None:
        ends = await self.send(call)
        self.refuse(-1, kind)
        self.assertIsInstance((await ends)[0], Invalid if kind == "invalid" else Rejected)

    async def test_only_the_last_of_a_chain_goes_again_and_reports_settle_the_rest(self) -> None:
        ends = await self.send(self.new("a"), self.replace("a", "a1"), self.replace("a1", "a2"))

        def replay(peer: Peer) -> None:
            self.gateway.accept(peer)
            self.gateway.ack("a")

        self.gateway.on_logon = replay

        self.assertEqual(await self.break_and_ack("a2"), ["a2"])
        self.assertEqual([type(end) for end in await ends], [Ack, Unanswered, Ack])

    async def test_a_report_from_an_earlier_use_answers_only_a_call_that_was_in_doubt(self) -> None:
        reused = await self.send(self.new("a"))
        self.gateway.report("ack", client_id="a", fill_count=0, earlier=True)
        self.gateway.report("ack", client_id="a", fill_count=0, repeat=True)
        self.assertTrue((await reused)[0].repeat)

        fresh = await self.send(self.new("c"))
        self.gateway.report("ack", client_id="c", fill_count=0, earlier=True)
        self.gateway.report("ack", client_id="c", fill_count=0, repeat=True, original=True)
        self.assertFalse((await fresh)[0].repeat)

        def replay(peer: Peer) -> None:
            self.gateway.accept(peer)
            self.gateway.report("ack", client_id="b", fill_count=0, earlier=True)

        doubted = await self.send(self.new("b"))
        self.gateway.on_logon = replay
        self.gateway.drop()
        self.assertFalse((await doubted)[0].repeat)

    async def test_a_resend_tells_the_next_gateway_its_chain(self) -> None:
        cancel = self.client.cancel(1, "X", "a2", client_id="c")
        ends = await self.send(self.replace("a", "a1"), self.replace("a1", "a2"), cancel)

        self.assertEqual(await self.break_and_ack("c"), ["a2", "c"])
        self.assertEqual(self.chains(), ["a1 a", "a2 a1 a"])
        await ends

    async def test_the_id_of_a_rejected_replace_may_name_another_order(self) -> None:
        rejected = await self.send(self.replace("a", "b"))
        request = self.gateway.requests[-1]["request"]
        self.gateway.send({"type": "reject", "request": request, "cause": "overload", "retry_after_ms": 0})
        self.assertIsInstance((await rejected)[0], Rejected)

        ends = await self.send(self.new("b"), self.client.cancel(1, "X", "b", client_id="c"))
        self.assertEqual(self.gateway.requests[-1]["ref_id"], "b")
        for client_id in "bc":
            self.gateway.ack(client_id)
        await ends

    async def test_so_may_that_of_an_invalid_one(self) -> None:
        invalid = await self.send(self.replace("a", "b"))
        self.gateway.send({"type": "invalid", "request": self.gateway.requests[-1]["request"], "reason": "the tick"})
        self.assertIsInstance((await invalid)[0], Invalid)
        placed = await self.send(self.new("b"))
        self.gateway.ack("b")
        await placed

        ends = await self.send(self.replace("b", "r"), self.client.cancel(1, "X", "r", client_id="c"))

        self.assertEqual(await self.break_and_ack("c"), ["r", "c"])
        self.assertEqual(self.chains(), ["b", "r b"])
        await ends

    async def test_a_replace_that_was_given_up_is_told_of(self) -> None:
        timed_out = await self.send(self.replace("a", "a1"))
        self.assertIsInstance((await timed_out)[0], Unanswered)
        given_up = asyncio.create_task(self.replace("b", "b1"))
        await until(lambda: "b1" in self.gateway.ids())
        given_up.cancel()
        await asyncio.wait([given_up])

        ends = await self.send(*(self.client.cancel(1, "X", name + "1", client_id=name + "2") for name in "ab"))
        self.assertEqual(self.chains()[-2:], ["a1 a", "b1 b"])
        for client_id in ("a2", "b2"):
            self.gateway.ack(client_id)
        await ends

    async def test_of_two_calls_with_one_id_the_first_is_no_repeat_though_the_repeat_comes_sooner(self) -> None:
        ends = await self.send(self.new("a"), self.new("a"))
        self.gateway.report("ack", client_id="a", fill_count=0, repeat=True, request=self.number(1))
        self.gateway.report("ack", client_id="a", fill_count=0, request=self.number(0))

        self.assertEqual([ack.repeat for ack in await ends], [False, True])

    async def test_a_call_in_doubt_is_a_repeat_only_if_anothers_attempt_was_sequenced(self) -> None:
        ends = await self.send(self.new("own"), self.new("used", account=2))
        own_tag = self.gateway.requests[0]["attempt_tag"]
        self.refuse(0, "unknown")
        self.refuse(1, "unknown")
        self.gateway.report("ack", client_id="own", fill_count=0, repeat=True, attempt_tag=own_tag)
        self.gateway.report("ack", client_id="used", account=2, fill_count=0, earlier=True, attempt_tag=own_tag)

        self.assertEqual([ack.repeat for ack in await ends], [False, True])

    async def test_only_one_call_is_the_first_with_its_id(self) -> None:
        ends = await self.send(self.new("a"), self.new("a"), self.new("a"))
        self.refuse(0, "reject")
        self.gateway.ack("a")

        rejected, *acks = await ends
        self.assertIsInstance(rejected, Rejected)
        self.assertEqual([ack.repeat for ack in acks], [False, True])

    async def test_a_repeat_reaches_its_call_though_a_later_one_with_its_id_is_refused(self) -> None:
        for kind in ("invalid", "reject", "unknown"):
            ends = await self.send(self.new(kind), self.new(kind))
            self.gateway.report("ack", client_id=kind, fill_count=0, repeat=True, request=self.number(-2))
            self.refuse(-1, kind)
            self.assertIsInstance((await ends)[0], Ack)

        ends = await self.send(self.new("a"), self.new("a"))
        self.refuse(-1, "invalid")
        self.gateway.report("ack", client_id="a", fill_count=0, repeat=True)
        self.assertEqual([type(end) for end in await ends], [Ack, Invalid])

    async def test_a_resend_tells_of_an_invalid_action(self) -> None:
        ends = await self.send(self.replace("a", "b"), self.client.cancel(1, "X", "b", client_id="c"))
        self.refuse(0, "invalid")
        await self.refused(self.client.cancel(1, "X", "y", client_id="z"), "invalid")
        more = await self.send(self.client.cancel(1, "X", "z", client_id="d"))

        await self.break_and_ack("d")
        self.assertEqual(self.chains(), ["b a", "z y"])
        await asyncio.gather(ends, more)

    async def test_a_ref_id_keeps_the_meaning_that_it_had_at_the_call(self) -> None:
        await self.refused(self.replace("a", "b"), "reject")
        ends = await self.send(self.client.cancel(1, "X", "b", client_id="c"))
        await self.refused(self.replace("z", "b"), "reject")

        await self.break_and_ack("c")
        self.assertEqual(self.chains(), ["b b a"])
        await ends

    async def test_nothing_goes_again_once_its_orders_only_id_names_another_order(self) -> None:
        await self.refused(self.new("a"), "reject")
        ends = await self.send(self.client.cancel(1, "X", "a", client_id="c"), self.replace("z", "a"))

        self.assertEqual(await self.break_and_ack("a"), ["a"])
        self.assertEqual([type(end) for end in await ends], [Unanswered, Ack])

    async def test_a_later_call_is_not_given_a_first_id_that_has_gone_to_another_order(self) -> None:
        await self.refused(self.new("a"), "reject")
        await self.refused(self.replace("a", "b"), "reject")
        await self.refused(self.replace("z", "a"), "reject")
        ends = await self.send(self.client.cancel(1, "X", "b", client_id="c"))

        self.assertEqual(self.gateway.requests[-1]["ref_id"], "b")
        self.gateway.ack("c")
        await ends

    async def test_an_invalid_duplicate_of_an_open_call_does_not_turn_a_cancel_to_its_order(self) -> None:
        first = await self.send(self.replace("a", "b"))
        await self.refused(self.replace("z", "b"), "invalid")
        ends = await self.send(self.client.cancel(1, "X", "b", client_id="c"))

        self.assertEqual(self.gateway.requests[-1]["ref_id"], "b")
        self.gateway.ack("b")
        self.gateway.ack("c")
        await asyncio.gather(first, ends)

    async def test_other_orders_go_again_in_their_order(self) -> None:
        ids = [f"o{n}" for n in range(20)]
        ends = await self.send(*map(self.new, ids))

        self.assertEqual(await self.break_and_ack(ids[-1]), ids)
        self.assertEqual([end.client_id for end in await ends], ids)

    async def test_resends_that_are_rejected_keep_their_order_however_the_rejects_come(self) -> None:
        ids = [f"o{n}" for n in range(10)]
        ends = await self.send(*map(self.new, ids))
        self.gateway.drop()
        await until(lambda: len(self.gateway.requests) == 20)

        for index in range(19, 10, -1):
            self.refuse(index, "reject")
        await asyncio.sleep(0.1)
        self.refuse(10, "reject")
        await until(lambda: len(self.gateway.requests) == 30)

        self.assertEqual(self.gateway.ids()[20:], ids)
        for client_id in ids:
            self.gateway.ack(client_id)
        await ends

    async def test_a_rejected_resend_is_not_sent_behind_a_later_one_that_was_taken(self) -> None:
        ends = await self.send(self.new("a"), self.new("b"))
        self.gateway.drop()
        await until(lambda: len(self.gateway.requests) == 4)

        self.refuse(2, "reject")
        await asyncio.sleep(0.3)
        self.gateway.ack("b")

        self.assertEqual([type(end) for end in await ends], [Unanswered, Ack])
        self.assertEqual(self.gateway.ids(), ["a", "b", "a", "b"])

    async def test_nor_if_its_reject_comes_after_that_ones_ack(self) -> None:
        ends = await self.send(self.new("a"), self.new("b"))
        self.gateway.drop()
        await until(lambda: len(self.gateway.requests) == 4)

        self.gateway.ack("b")
        await asyncio.sleep(0.3)
        self.refuse(2, "reject")
        await ends

        self.assertEqual(self.gateway.ids(), ["a", "b", "a", "b"])

    async def test_nor_if_the_later_one_may_have_been_taken(self) -> None:
        ends = await self.send(self.new("a"), self.new("b"))
        self.gateway.drop()
        await until(lambda: len(self.gateway.requests) == 4)

        self.gateway.on_request = lambda request: self.gateway.ack(request["client_id"])
        self.refuse(2, "reject")
        self.refuse(3, "unknown")

        self.assertEqual([type(end) for end in await ends], [Unanswered, Ack])

    async def test_nor_if_only_a_report_tells_of_the_later_one(self) -> None:
        ends = await self.send(self.new("a"), self.new("b"))

        self.gateway.on_request = lambda request: self.gateway.ack(request["client_id"])
        self.refuse(1, "unknown")
        await self.client.instruments()  # Its answer comes behind that one.
        self.gateway.ack("b")
        self.refuse(0, "unknown")

        self.assertEqual([type(end) for end in await ends], [Unanswered, Ack])

    async def test_nor_if_its_shard_is_not_known(self) -> None:
        ends = await self.send(self.client.new(1, "Y", "buy", 1, 1, client_id="a"), self.new("b"))
        self.gateway.drop()
        await until(lambda: len(self.gateway.requests) == 4)

        self.refuse(2, "reject")
        self.gateway.ack("b")
        await ends

        self.assertEqual(self.gateway.ids(), ["a", "b", "a", "b"])

    async def test_nor_behind_a_quote_that_was_on_its_way(self) -> None:
        quote = self.client.mass_quote(1, [Quote(instrument="X", bid_price=1, bid_quantity=1)], client_id="q")
        ends = await self.send(self.new("a"), quote)

        self.refuse(0, "unknown")
        quoted = {"type": "quoted", "instrument": "X", "shard": 0, "repeat": False}
        self.gateway.send({"type": "mass_quoted", "request": self.number(1), "quotes": [quoted]})

        self.assertEqual([type(end) for end in await ends], [Unanswered, list])
        self.assertEqual(self.gateway.ids(), ["a", "q"])

    async def test_another_books_order_that_leaves_during_the_doubt_stops_no_resend(self) -> None:
        ends = await self.send(self.new("a"))
        self.refuse(0, "unknown")
        await until(lambda: len(self.gateway.requests) == 2)
        other = await self.send(self.new("other", account=2))
        self.gateway.report("ack", client_id="other", account=2, fill_count=0)
        await other

        self.gateway.on_request = lambda request: self.gateway.ack("a")
        self.refuse(1, "reject")

        self.assertIsInstance((await ends)[0], Ack)

    async def test_a_cancel_is_resent_while_an_earlier_order_has_no_answer(self) -> None:
        ends = await self.send(self.new("a"), self.client.cancel(1, "X", "z", client_id="c"))
        self.refuse(1, "unknown")
        await until(lambda: len(self.gateway.requests) == 3)
        self.gateway.ack("a")
        self.gateway.ack("c")

        self.assertEqual([type(end) for end in await ends], [Ack, Ack])

    async def test_a_quote_is_rejected_while_an_order_of_its_book_is_in_doubt(self) -> None:
        ends = await self.send(self.new("a"))
        self.refuse(0, "unknown")
        await until(lambda: len(self.gateway.requests) == 2)

        with self.assertRaises(Rejected):
            await self.client.mass_quote(1, [Quote(instrument="x", bid_price=1, bid_quantity=1)])
        self.gateway.ack("a")
        await ends

    async def test_an_order_for_a_new_symbol_keeps_its_place(self) -> None:
        self.gateway.listing = [*self.gateway.listing, {**self.gateway.listing[0], "instrument": "Y"}]
        ends = await self.send(self.client.new(1, "Y", "buy", 1, 1, client_id="first"), self.new("second"))

        self.assertEqual(self.gateway.ids(), ["first", "second"])
        self.refuse(0, "invalid")
        self.gateway.ack("second")
        await ends

    async def test_and_so_does_its_resend(self) -> None:
        ends = await self.send(self.client.new(1, "Y", "buy", 1, 1, client_id="first"), self.new("second"))

        self.gateway.send({"type": "unknown", "request": self.number(1)})
        await asyncio.sleep(0.1)
        self.gateway.send({"type": "unknown", "request": self.number(0)})
        await until(lambda: len(self.gateway.requests) == 4)

        self.assertEqual(self.gateway.ids()[2:], ["first", "second"])
        self.gateway.report("ack", client_id="first", instrument="Y", fill_count=0)
        self.gateway.ack("second")
        await ends

    async def test_once_acked_a_new_symbol_holds_up_no_other_shard(self) -> None:
        placed = await self.send(self.client.new(1, "Y", "buy", 1, 1, client_id="a"))
        self.gateway.report("ack", client_id="a", instrument="Y", shard=1, fill_count=0)
        await placed
        ends = await self.send(self.client.new(1, "Y", "buy", 1, 1, client_id="first"), self.new("second"))

        self.gateway.send({"type": "unknown", "request": self.number(2)})
        await until(lambda: len(self.gateway.requests) == 4)

        self.gateway.report("ack", client_id="first", instrument="Y", shard=1, fill_count=0)
        self.gateway.ack("second")
        self.assertEqual([type(end) for end in await ends], [Ack, Ack])

    async def test_a_long_run_of_failed_actions_never_leads_to_the_order_of_a_reused_id(self) -> None:
        placed = await self.send(self.new("a0"))
        self.gateway.ack("a0")
        await placed
        for n in range(40):
            await self.refused(self.replace(f"a{n}", f"a{n + 1}"), "reject")
        for reused in ("a2", "a35"):
            await self.refused(self.replace("z", reused), "reject")

        self.gateway.on_request = lambda request: self.gateway.ack(request["client_id"])
        await self.client.cancel(1, "X", "a40")

        checked, told = (chain.split() for chain in self.chains()[-2:])
        self.assertEqual((told[0], told[-1]), ("a40", "a0"))
        self.assertEqual({*checked[1:-1], *told}, {f"a{n}" for n in range(41)} - {"a2", "a35"})

    async def test_ids_from_an_earlier_program_may_name_one_order(self) -> None:
        ends = await self.send(self.replace("old", "first"), self.replace("older", "second"))

        self.assertEqual(await self.break_and_ack("second"), ["second"])
        self.assertEqual([type(end) for end in await ends], [Unanswered, Ack])

    async def test_a_mass_cancel_and_the_orders_that_it_covers_do_not_pass_each_other(self) -> None:
        pull = self.client.mass_cancel("account", account=1, client_id="pull")
        ends = await self.send(self.new("before"), pull, self.new("after"))

        self.assertEqual(await self.break_and_ack("after"), ["after"])
        self.assertEqual([type(end) for end in await ends], [Unanswered, Unanswered, Ack])

    async def test_a_pull_of_quotes_is_resent_behind_an_order_but_not_behind_a_quote(self) -> None:
        ends = await self.send(
            self.client.mass_cancel("quotes", account=2, client_id="passed"),
            self.client.mass_cancel("quotes", account=1, client_id="pull"),
            self.client.mass_quote(2, [Quote(instrument="X", bid_price=1, bid_quantity=1)]),
            self.new("after"),
        )

        self.gateway.requests.clear()
        self.gateway.drop()
        await until(lambda: "after" in self.gateway.ids())
        self.gateway.send({**self.gateway.requests[0], "type": "mass_cancelled", "cancelled": 2})
        self.gateway.ack("after")

        self.assertEqual([type(end) for end in await ends], [Unanswered, int, Unanswered, Ack])
        self.assertEqual(self.gateway.ids(), ["pull", "after"])

    async def test_a_new_order_is_rejected_while_its_mass_cancel_awaits_a_resend(self) -> None:
        ends = await self.send(self.client.mass_cancel("firm"))
        self.gateway.send({**self.gateway.requests[0], "type": "reject", "cause": "overload"})
        await until(lambda: len(self.gateway.requests) == 2)

        with self.assertRaises(Rejected):
            await self.new("a")
        self.gateway.send({**self.gateway.requests[1], "type": "mass_cancelled", "cancelled": 3})
        self.assertEqual(await ends, [3])
