"""What a request tells the venue of the order that it names."""

import asyncio
from collections.abc import Coroutine
from unittest import mock

from halyard import Ack, Unanswered

from .calling import CallingTest
from .scripted import until


class ChainsTest(CallingTest):
    async def other(self, client_id: str) -> Ack:
        return await self.client.new(1, "X", "sell", 7, 9, client_id=client_id)

    async def both_fail(self, *calls: Coroutine[None, None, Ack]) -> None:
        ends = await self.send(*calls)
        self.answer(-2, "reject")
        self.answer(-1, "reject")
        await ends

    async def assert_cancel_names(self, ref_id: str, first_id: str | None) -> None:
        await self.acked(self.cancel(ref_id, f"cancel-{len(self.gateway.requests)}"))
        request = self.gateway.requests[-1]
        self.assertEqual((request["ref_id"], request.get("first_id")), (ref_id, first_id))

    async def test_an_amendment_with_no_ack_is_named_by_its_first_id_in_every_attempt(self) -> None:
        ends = await self.send(self.replace("a", "a1"), self.replace("a1", "a2"), self.cancel("a2", "c"))
        first_ids = {request["client_id"]: request.get("first_id") for request in self.gateway.requests}

        await self.break_and_ack("a2")

        self.assertEqual(first_ids, {"a1": None, "a2": "a", "c": "a"})
        self.assertEqual({each["client_id"]: each.get("first_id") for each in self.gateway.requests}, first_ids)
        await ends

    async def test_so_is_one_that_was_invalid_or_given_up(self) -> None:
        await self.refused(self.replace("a", "a1"), "invalid")
        given_up = asyncio.create_task(self.replace("b", "b1"))
        await until(lambda: "b1" in self.gateway.ids())
        given_up.cancel()

        await self.assert_cancel_names("a1", "a")
        await self.assert_cancel_names("b1", "b")

    async def test_and_the_end_of_a_long_run_whatever_became_of_the_ids_between(self) -> None:
        await self.acked(self.new("a0"))
        for n in range(40):
            await self.refused(self.replace(f"a{n}", f"a{n + 1}"))
        await self.acked(self.replace("z", "a2"))
        await self.refused(self.replace("z", "a35"))

        await self.assert_cancel_names("a40", "a0")

    async def test_the_venue_alone_says_what_an_acked_id_means(self) -> None:
        await self.acked(self.replace("a", "refused"), outcome="refused_no_open_order")
        await self.refused(self.replace("z", "refused"))

        await self.assert_cancel_names("refused", None)

    async def test_a_failed_id_names_the_order_that_it_was_given_to_last(self) -> None:
        for kind in ("reject", "invalid"):
            await self.refused(self.replace("a", kind), kind)
            await self.refused(self.replace("z", kind))
            await self.assert_cancel_names(kind, "z")
            ends = await self.send(self.new(kind))
            await self.assert_cancel_names(kind, None)
            self.gateway.ack(kind)
            await ends

    async def test_an_id_that_two_orders_may_get_is_left_to_the_journal(self) -> None:
        ends = await self.send(self.replace("a", "b"))
        await self.refused(self.replace("z", "b"), "invalid")

        await self.assert_cancel_names("b", None)
        self.gateway.ack("b")
        await ends

    async def test_a_first_id_that_failed_or_has_gone_to_another_order_is_not_given(self) -> None:
        await self.refused(self.replace("old", "r"))
        await self.acked(self.replace("z", "old"))
        await self.assert_cancel_names("r", None)

        ends = await self.send(self.new("a"), self.replace("a", "b"))
        self.answer(-2, "reject")
        self.answer(-1, "reject")
        await ends
        await self.assert_cancel_names("b", None)
        await self.acked(self.client.new(1, "X", "sell", 1, 1, client_id="a"))
        await self.assert_cancel_names("b", None)

    async def test_an_earlier_programs_amendment_that_is_resubmitted_still_names_its_order(self) -> None:
        await self.refused(self.replace("a1", "a2"))
        await self.acked(self.replace("a", "a1"), repeat=True, attempt_tag=0)

        await self.assert_cancel_names("a2", "a1")

    async def test_its_order_does_so_even_while_the_resubmission_has_no_answer_or_is_rejected(self) -> None:
        await self.refused(self.replace("a", "b"))
        ends = await self.send(self.new("a"))
        await self.assert_cancel_names("b", "a")
        self.answer(-2, "reject")
        await ends

        await self.assert_cancel_names("b", "a")

    async def test_but_not_once_its_id_has_gone_to_an_order_with_other_terms(self) -> None:
        await self.refused(self.replace("a", "b"))
        await self.refused(self.new("a"))
        ends = await self.send(self.other("a"))
        self.gateway.ack("a", attempt_tag=self.gateway.requests[-1]["attempt_tag"], origin="own")
        await ends
        await self.assert_cancel_names("b", None)

        await self.acked(self.other("a"), repeat=True)
        await self.assert_cancel_names("b", None)

    async def test_unless_that_order_turns_out_to_be_a_repeat(self) -> None:
        await self.refused(self.replace("a", "b"))
        await self.refused(self.new("a"))
        await self.acked(self.other("a"), repeat=True, attempt_tag=0)

        await self.assert_cancel_names("b", "a")

    async def test_of_two_unanswered_orders_with_one_id_a_chain_follows_only_its_own(self) -> None:
        for first_id in ("a", None):
            own = first_id or "lost"
            ends = await self.send(self.new(own), self.replace(own, f"{own}1"), self.other(own))
            self.answer(-2, "reject")
            if not first_id:
                self.answer(-3, "reject")
            sequenced = self.gateway.requests[-3 if first_id else -1]
            self.gateway.ack(own, attempt_tag=sequenced["attempt_tag"], origin="own")
            await ends

            await self.assert_cancel_names(f"{own}1", first_id)

    async def test_a_failed_order_is_not_another_senders_but_may_be_an_earlier_programs(self) -> None:
        for own, origin, first_id in (("a", "other", None), ("b", None, "b")):
            await self.refused(self.new(own))
            await self.refused(self.replace(own, f"{own}1"))
            self.gateway.ack(own, attempt_tag=0, origin=origin)
            await self.settle()
            await self.refused(self.replace(own, f"{own}2"))

            await self.assert_cancel_names(f"{own}1", first_id)
            await self.assert_cancel_names(f"{own}2", own)

    async def test_nor_is_one_that_was_named_before_it_was_sent(self) -> None:
        await self.refused(self.replace("a", "b"))
        await self.refused(self.new("a"))
        self.gateway.ack("a", attempt_tag=0, origin="other")
        await self.settle()

        await self.assert_cancel_names("b", None)

    async def test_even_if_a_later_use_of_its_id_is_that_orders_repeat(self) -> None:
        await self.refused(self.replace("a", "b"))
        await self.refused(self.new("a"))
        await self.acked(self.other("a"), repeat=True, attempt_tag=0, origin="other")

        await self.assert_cancel_names("b", None)

    async def test_an_id_that_was_only_ever_named_may_be_anybodys(self) -> None:
        await self.refused(self.replace("a", "b"))
        self.gateway.ack("a", attempt_tag=0, origin="other")
        await self.settle()

        await self.assert_cancel_names("b", "a")

    async def test_two_uses_of_an_id_that_have_both_failed_are_not_another_senders_order(self) -> None:
        orders, amendments = (self.new("a"), self.other("a")), (self.replace("y", "b"), self.replace("z", "b"))
        for own, uses in (("a", orders), ("b", amendments)):
            await self.both_fail(*uses)
            await self.refused(self.replace(own, f"{own}1"))
            self.gateway.ack(own, attempt_tag=0, origin="other")
            await self.settle()

            await self.assert_cancel_names(f"{own}1", None)

    async def test_but_the_later_is_still_itself_when_it_is_sent_again(self) -> None:
        await self.both_fail(self.replace("y", "b"), self.replace("z", "b"))
        await self.refused(self.replace("b", "c"))
        await self.acked(self.replace("z", "b"))

        await self.assert_cancel_names("c", "b")

    async def test_a_resend_may_spell_its_terms_in_another_way(self) -> None:
        await self.refused(self.new("a"))
        await self.refused(self.replace("a", "b"))
        await self.acked(self.client.new(1, "X", "buy", "1.0", "1.00", client_id="a", self_trade="cancel_incoming"))

        await self.assert_cancel_names("b", "a")

    async def test_a_chain_outlasts_an_ack_that_names_another_of_its_failed_ids(self) -> None:
        await self.refused(self.new("a"))
        await self.refused(self.replace("a", "b"))
        await self.refused(self.replace("b", "c"))
        await self.acked(self.replace("c", "d"), outcome="refused_no_open_order", ref_id="b", order_id=0)
        await self.acked(self.new("a"))

        await self.assert_cancel_names("d", "a")

    async def test_a_ref_id_keeps_the_meaning_that_it_had_at_the_call(self) -> None:
        await self.refused(self.replace("a", "b"))
        ends = await self.send(self.cancel("b", "c"))
        await self.refused(self.replace("z", "b"))

        await self.break_and_ack("c")

        self.assertEqual([request["first_id"] for request in self.gateway.requests], ["a"])
        await ends

    async def test_nothing_goes_again_once_its_orders_only_id_names_another_order(self) -> None:
        self.enterContext(mock.patch("halyard.outbox._ANSWER_LIMIT_S", 0))
        await self.refused(self.new("a"))
        ends = await self.send(self.cancel("a", "c"), self.replace("z", "a"))

        self.assertEqual(await self.break_and_ack("a"), ["a"])
        await self.assert_end_as(ends, Unanswered, Ack)

    async def test_a_chain_is_forgotten_before_its_first_id_is(self) -> None:
        self.enterContext(mock.patch("halyard.chains._REMEMBERED_IDS", 4))
        for n in range(10):
            await self.refused(self.replace(f"a{n}", f"a{n + 1}"))
        await self.assert_cancel_names("a10", "a0")
        await self.assert_cancel_names("a1", None)
