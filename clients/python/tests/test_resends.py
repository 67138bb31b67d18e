"""How a doubt ends, and whose ack a call has. test_random_calls.py mixes these stories."""

import asyncio
import time
from unittest import mock

from halyard import Ack, Quote, Rejected, Unanswered

from .calling import CallingTest
from .scripted import Peer, until

QUOTES = [Quote(instrument="X", bid_price=1, bid_quantity=1)]


class ResendTest(CallingTest):
    async def asyncSetUp(self) -> None:
        await super().asyncSetUp()
        self.enterContext(mock.patch("halyard.outbox._ANSWER_LIMIT_S", 0))

    async def move_without_passing_barriers(self) -> None:
        self.gateway.on_barrier = lambda barrier: None
        self.gateway.barriers.clear()
        self.gateway.requests.clear()
        self.gateway.drop()
        await until(lambda: self.gateway.barriers)
        await self.settle()

    async def test_calls_that_no_report_settles_go_again_in_order_behind_a_barrier(self) -> None:
        ends = await self.send(self.new("a"), self.replace("a", "a1"), self.replace("a1", "a2"), self.new("b", 2))
        await self.move_without_passing_barriers()
        self.assertEqual(([barrier["shard"] for barrier in self.gateway.barriers], self.gateway.ids()), ([0], []))

        self.gateway.ack("a")
        self.gateway.pass_barrier(self.gateway.barriers[0])
        await until(lambda: len(self.gateway.requests) == 3)

        self.assertEqual(self.gateway.ids(), ["a1", "a2", "b"])
        for client_id, account in (("a1", 1), ("a2", 1), ("b", 2)):
            self.gateway.ack(client_id, account=account)
        self.assertEqual([ack.repeat for ack in await ends], [False] * 4)

    async def test_one_whose_reject_was_lost_is_not_sent_behind_a_later_one_that_was_sequenced(self) -> None:
        ends = await self.send(self.new("a"), self.new("b"))
        await self.move_without_passing_barriers()

        self.gateway.ack("b")
        self.gateway.pass_barrier(self.gateway.barriers[0])

        await self.assert_end_as(ends, Rejected, Ack)
        self.assertEqual(self.gateway.ids(), [])

    async def test_nor_behind_a_call_on_its_shard_that_left_during_the_doubt(self) -> None:
        for later in (self.new("other", account=2), self.client.mass_quote(1, QUOTES, client_id="other")):
            ends = await self.send(self.new("a"))
            await self.move_without_passing_barriers()
            other = await self.send(later)

            self.gateway.pass_barrier(self.gateway.barriers[0])
            await self.settle()
            if self.gateway.requests[0]["type"] == "new":
                self.gateway.ack("other", account=2)
            else:
                self.answer(0, "mass_quoted", quotes=[])

            await other
            await self.assert_end_as(ends, Rejected)
            self.assertEqual(self.gateway.ids(), ["other"])

    async def test_a_cancel_or_another_shards_order_stops_no_resend(self) -> None:
        ends = await self.send(self.new("a"), self.cancel("z", "c"), self.new("far", symbol="FAR"))
        self.gateway.ack("c")
        self.gateway.ack("far", instrument="FAR", shard=1)
        await self.settle()

        self.assertEqual(await self.break_and_ack("a"), ["a"])
        await self.assert_end_as(ends, Ack, Ack, Ack)

    async def test_a_rejected_barrier_is_sent_again_and_a_rejected_resend_is_a_true_reject(self) -> None:
        ends = await self.send(self.new("a"), self.new("b"))
        await self.move_without_passing_barriers()
        self.gateway.on_barrier = self.gateway.pass_barrier
        self.gateway.send(self.gateway.barriers[0] | {"type": "reject", "cause": "no_primary"})
        await until(lambda: len(self.gateway.requests) == 2)

        self.answer(0, "reject")
        self.gateway.ack("b")

        await self.assert_end_as(ends, Rejected, Ack)

    async def test_without_a_barrier_it_stays_unknown(self) -> None:
        await self.connect(patience_s=1)
        ends = await self.send(self.new("a"))
        await self.move_without_passing_barriers()

        await self.assert_end_as(ends, Unanswered)
        self.assertEqual(self.gateway.ids(), [])

    async def test_after_an_unknown_only_a_shards_last_call_goes_again(self) -> None:
        ends = await self.send(self.new("a"), self.new("b"))
        self.answer(0, "unknown")
        self.answer(1, "unknown")
        await until(lambda: len(self.gateway.requests) == 3)
        self.gateway.ack("b")

        await self.assert_end_as(ends, Unanswered, Ack)
        self.assertEqual(self.gateway.ids(), ["a", "b", "b"])

    async def test_as_after_a_sharers_move(self) -> None:
        await self.connect(share_session=True)
        ends = await self.send(self.replace("a", "a1"), self.replace("a", "a2"))

        self.assertEqual(await self.break_and_ack("a2"), ["a2"])
        await self.assert_end_as(ends, Unanswered, Ack)
        self.assertEqual(self.gateway.barriers, [])

    async def test_even_if_two_of_the_earlier_calls_have_one_id(self) -> None:
        await self.connect(share_session=True)
        ends = await self.send(self.replace("a", "a1"), self.replace("a", "a1"), self.replace("a", "a2"))

        self.assertEqual(await self.break_and_ack("a2"), ["a2"])
        await self.assert_end_as(ends, Unanswered, Unanswered, Ack)

    async def test_a_cancel_needs_no_barrier_and_waits_for_no_order(self) -> None:
        ends = await self.send(self.new("a"), self.cancel("z", "c"))
        await self.move_without_passing_barriers()

        self.assertEqual(self.gateway.ids(), ["c"])
        self.gateway.ack("a", origin="own")
        self.gateway.ack("c", request=self.gateway.requests[0]["request"])
        await self.assert_end_as(ends, Ack, Ack)

    async def test_an_order_for_a_new_symbol_keeps_its_place_and_may_be_on_any_shard(self) -> None:
        ends = await self.send(self.new("first", symbol="Y"), self.new("second"))
        self.assertEqual(self.gateway.ids(), ["first", "second"])
        await self.move_without_passing_barriers()

        for barrier in self.gateway.barriers:
            self.assertEqual(self.gateway.ids(), [])
            self.gateway.pass_barrier(barrier)
            await self.settle()

        self.assertEqual((len(self.gateway.barriers), self.gateway.ids()), (2, ["first", "second"]))
        self.gateway.ack("first", instrument="Y")
        self.gateway.ack("second")
        await ends

    async def test_after_lost_history_a_symbol_may_be_on_another_shard(self) -> None:
        self.gateway.era = 1
        await until(lambda: self.client._listing.shard_of("X") is None)
        self.gateway.listing = [dict(self.gateway.listing[0], shard=1)]
        await self.acked(self.new("relisted"), shard=1)
        await until(lambda: self.client._listing.shard_of("X") == 1)

    async def test_with_retries_later_calls_wait_behind_a_rejected_one_unless_they_have_passed_it(self) -> None:
        await self.connect(retry_rejected=True)
        ends = await self.send(self.new("passed"), self.new("b"), self.new("c"))
        self.answer(0, "reject")
        self.gateway.ack("b")
        self.answer(2, "reject", retry_after_ms=300)
        await self.settle()
        self.gateway.on_request = lambda request: self.gateway.ack(request["client_id"])

        await self.new("d")

        await self.assert_end_as(ends, Rejected, Ack, Ack)
        self.assertEqual(self.gateway.ids()[3:], ["c", "d"])

    async def test_a_mass_cancel_and_the_orders_that_it_covers_do_not_pass_each_other(self) -> None:
        pull = self.client.mass_cancel("account", account=1, client_id="pull")
        ends = await self.send(self.new("before"), pull, self.new("after"))

        self.assertEqual(await self.break_and_ack("after"), ["after"])
        await self.assert_end_as(ends, Rejected, Unanswered, Ack)

    async def test_a_pull_of_quotes_is_resent_behind_an_order_but_not_behind_a_quote(self) -> None:
        ends = await self.send(
            self.client.mass_cancel("quotes", account=2, client_id="passed"),
            self.client.mass_cancel("quotes", account=1, client_id="pull"),
            self.client.mass_quote(2, QUOTES),
            self.new("after"),
        )
        self.gateway.ack("after")
        await self.settle()

        self.gateway.requests.clear()
        self.gateway.drop()
        await until(lambda: self.gateway.requests)
        self.answer(0, "mass_cancelled", cancelled=2)

        await self.assert_end_as(ends, Unanswered, int, Unanswered, Ack)
        self.assertEqual(self.gateway.ids(), ["pull"])

    async def test_a_mass_cancel_that_is_due_goes_ahead_of_an_order_that_it_does_not_cover(self) -> None:
        ends = await self.send(self.client.mass_cancel("account", account=2, client_id="pull"))
        self.answer(0, "reject", retry_after_ms=300)
        await self.settle()
        self.gateway.on_request = lambda request: self.gateway.ack("later") if request["type"] == "new" else None

        time.sleep(0.3)  # Its pause ends, and no timer runs before the next call.
        await self.new("later")

        self.assertEqual(self.gateway.ids(), ["pull", "pull", "later"])
        self.answer(1, "mass_cancelled", cancelled=0)
        await ends

    async def test_a_new_order_is_rejected_while_its_mass_cancel_awaits_a_resend(self) -> None:
        ends = await self.send(self.client.mass_cancel("firm"))
        self.answer(0, "reject")
        await until(lambda: len(self.gateway.requests) == 2)

        with self.assertRaises(Rejected):
            await self.new("a")
        self.answer(1, "mass_cancelled", cancelled=3)
        self.assertEqual(await ends, [3])


class RepeatTest(CallingTest):
    async def test_only_the_tag_and_the_sender_count_and_not_the_form_of_the_ack(self) -> None:
        acks = [
            await self.acked(self.new("own copy"), repeat=True),
            await self.acked(self.new("another tag"), attempt_tag=0),
            await self.acked(self.new("another session"), origin="other", repeat=True),
        ]

        self.assertEqual([ack.repeat for ack in acks], [False, True, True])

    async def test_an_ack_with_its_tag_waits_to_learn_where_the_program_began(self) -> None:
        self.gateway.on_barrier = lambda barrier: None
        ends = await self.send(self.new("earlier program's"), self.new("own"))
        self.gateway.ack("earlier program's", position=4)
        self.gateway.ack("own", position=6)
        await self.settle()
        self.assertFalse(ends.done())

        (barrier,) = self.gateway.barriers
        self.gateway.pass_barrier(barrier, program_position=5)

        self.assertEqual([ack.repeat for ack in await ends], [True, False])

    async def test_it_stays_unknown_if_no_barrier_says_so_in_time(self) -> None:
        self.gateway.on_barrier = lambda barrier: None
        await self.connect(patience_s=1)

        self.assertIsInstance(await self.acked(self.new("perhaps an earlier program's")), Unanswered)

    async def test_a_sharer_goes_by_its_name_whatever_the_tag(self) -> None:
        await self.connect(share_session=True)
        ends = await self.send(self.new("the holder's"), self.new("another sharer's"), self.new("own"))
        self.gateway.ack("the holder's")
        self.gateway.ack("another sharer's", origin="other")
        self.gateway.ack("own", origin="own")

        self.assertEqual([ack.repeat for ack in await ends], [True, True, False])

    async def test_what_the_gateway_says_an_attempt_made_needs_no_barrier(self) -> None:
        ends = await self.send(self.new("report"), self.new("copy"))
        report, copy = (request["request"] for request in self.gateway.requests)
        self.gateway.ack("report", request=report)
        self.gateway.ack("copy", repeat=True, request=copy, original=True)

        self.assertEqual(([ack.repeat for ack in await ends], self.gateway.barriers), ([False, False], []))

    async def test_a_risk_change_has_a_wide_tag(self) -> None:
        self.enterContext(mock.patch("secrets.randbelow", lambda limit: limit - 1))
        ends = await self.send(self.client.risk.block(1))
        self.answer(0, "risk_changed", repeat=False)
        await ends

        self.assertEqual(self.gateway.requests[0]["attempt_tag"], str(2**62 - 1))

    async def test_after_a_move_an_ack_may_be_a_successors_until_a_barrier_passes(self) -> None:
        await self.connect(patience_s=1)
        await self.acked(self.new("before"))
        ends = await self.send(self.new("in doubt"))
        self.gateway.on_barrier = lambda barrier: None
        self.gateway.barriers.clear()
        self.gateway.drop()
        await until(lambda: self.gateway.barriers)
        self.gateway.ack("in doubt")

        self.assertIsInstance((await ends)[0], Unanswered)

    async def test_its_own_tag_from_the_last_time_round_is_a_repeat(self) -> None:
        self.enterContext(mock.patch("halyard.outbox.TAGS", 2))
        first = await self.acked(self.new("a"))
        await self.acked(self.new("b"))
        again = await self.acked(self.new("a"), repeat=True, position=first.position)

        self.assertEqual(self.gateway.requests[0]["attempt_tag"], self.gateway.requests[2]["attempt_tag"])
        self.assertEqual((first.repeat, again.repeat), (False, True))

    async def test_of_calls_with_one_id_only_the_one_that_was_sequenced_is_no_repeat(self) -> None:
        ends = await self.send(*(self.new("a") for _ in range(4)))
        self.answer(0, "reject")
        self.answer(3, "invalid")
        self.gateway.ack("a", attempt_tag=self.gateway.requests[2]["attempt_tag"], repeat=True)

        self.assertEqual([getattr(end, "repeat", None) for end in await ends], [None, True, False, None])

    async def test_a_report_on_the_next_connection_ends_a_doubt(self) -> None:
        def replay(peer: Peer) -> None:
            self.gateway.accept(peer)
            self.gateway.ack("own")
            self.gateway.ack("used", attempt_tag=0)

        ends = await self.send(self.new("own"), self.new("used"))
        self.gateway.on_logon = replay
        self.gateway.drop()

        self.assertEqual([ack.repeat for ack in await asyncio.wait_for(ends, 10)], [False, True])
        self.assertEqual(self.gateway.ids(), ["own", "used"])
