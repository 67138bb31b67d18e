"""Generations, barriers, tags and chains are added to the faultless record, and then spoiled."""

import unittest

from audit.dialect import Dialect, Holding
from audit.evidence import Promise
from audit.fix import report_in
from audit.naming import Naming
from audit.record import NO_ORDER, Connected, Contest, LoggedOn
from audit.wire import (
    FIRST_TAG, BarrierPassed, CancelOnDisconnect, Close, Closing, Generation, Heartbeat, Kind, LaterGeneration, Logon,
    Origin, Sender, Submit, encode, frame, key_of,
)

from .story import BUY, SELL
from .test_checks import StoryTest


class HoldersTest(StoryTest):
    def after(self, name: str, *messages: object, connection: int = 1) -> set[Promise]:
        """Tells North more for one judgement."""
        whole = dict(self.story)
        for message in messages:
            self.add(self.story[name].time + 0.001, message, connection)
        broken, self.story = self.broken(), whole
        return broken

    def after_a_move(self, name: str, barrier: BarrierPassed) -> set[Promise]:
        return self.after(name, Connected("south-gateway-1", "south"), Logon(1, ()), barrier, connection=9)

    def test_a_barrier_lies_behind_what_earlier_connections_got_sequenced(self) -> None:
        self.assertEqual(self.after_a_move("sold", BarrierPassed(50, 3, 1, 0, 0)), set())
        self.assertEqual(self.after_a_move("sold", BarrierPassed(50, 1, 1, 0, 0)), {Promise.BARRED})

    def test_and_comes_behind_its_reports(self) -> None:
        self.assertEqual(self.after_a_move("sell", BarrierPassed(50, 3, 1, 0, 0)), {Promise.BARRED})

    def test_a_program_begins_before_its_actions(self) -> None:
        self.assertEqual(self.after_a_move("sold", BarrierPassed(50, 3, 3, 0, 0)), {Promise.OWNED})

    def test_the_tag_is_that_of_an_attempt_that_was_not_rejected(self) -> None:
        for request, broken in ((3, set()), (2, {Promise.REFUSED}), (77, {Promise.OWNED})):
            self.assertEqual(self.after("made", Origin(key_of(BUY), FIRST_TAG + request, Sender.OTHER)), broken)

    def test_an_action_is_its_own_connections_and_a_sharers_is_never_the_holders(self) -> None:
        def allowed(name: str, action: Submit, request: int) -> set[Sender]:
            return {each for each in Sender if not self.after(name, Origin(key_of(action), FIRST_TAG + request, each))}

        self.assertEqual(allowed("made", BUY, 3), {Sender.OTHER})
        self.assertEqual(allowed("sold", SELL, 1), {Sender.HOLDER, Sender.OWN})
        self.change("north connects", is_sharer=True)
        self.assertEqual(allowed("sold", SELL, 1), {Sender.OWN})

    def test_nobody_is_displaced_without_a_rival(self) -> None:
        for message in (LaterGeneration(9, 0), Close(Closing.SUPERSEDED, ""), Contest("it", "trades", "is stopped")):
            self.assertEqual(self.after("sold", message), {Promise.HELD})

    def test_heartbeats_show_just_the_guards_that_were_asked_for(self) -> None:
        shown, hidden = (Heartbeat(0, ((0, 0, 0, -1, True, 0, is_guarded),)) for is_guarded in (True, False))
        self.assertEqual(self.after("west connects", shown), {Promise.GUARDED})
        self.assertEqual(self.after("west bought", CancelOnDisconnect(2000), shown, connection=3), set())
        self.assertEqual(self.after("west bought", CancelOnDisconnect(2000), hidden, connection=3), {Promise.GUARDED})


class ClientsTest(unittest.TestCase):
    def test_a_program_sends_the_offer_back_and_then_counts_up(self) -> None:
        dialect, written = Dialect(Holding.COUNTS), list[bytes]()
        dialect.write = written.append
        accepted, offer = frame(21, bytes(35), bytes(2), 5), frame(56, (64).to_bytes(9, "little"), b"", 5)
        for answers, generation in ((accepted + offer, 64), (accepted, 65)):
            dialect.log_on(Logon(1, ()), "key", 0)
            self.assertEqual(list(dialect.take(bytearray(answers)))[-1], LoggedOn())
            self.assertEqual(written[-1], encode(Generation(generation)))

    def test_only_its_own_connection_may_supply_the_root_of_a_chain(self) -> None:
        naming, replace = Naming(), SELL._replace(kind=Kind.REPLACE, client_id="r", ref_id="s")
        naming.on_own_order(key_of(SELL))
        names = [naming.of(replace._replace(client_id=name)) for name in ("late-1", "late-2")]
        naming.on_new_connection()

        self.assertEqual([*names, naming.of(replace)], [("s", ""), ("late-1", ""), ("late-2", "s")])

    def test_it_does_so_for_an_order_of_an_earlier_connection_too(self) -> None:
        naming, replace = Naming(), SELL._replace(kind=Kind.REPLACE, client_id="late-1", ref_id="s")
        naming.on_own_order(key_of(SELL))
        naming.on_new_connection()
        naming.of(replace)

        self.assertEqual(naming.of(replace._replace(client_id="late-2")), ("late-1", ""))

    def test_fix_tells_of_an_unknown_order_in_one_way(self) -> None:
        told = {35: "9", 1: "8", 20013: "AUDIT1", 20010: "b", **dict.fromkeys((20001, 20002, 20003, 20005), "1")}
        self.assertEqual(report_in(told | {37: "NONE", 39: "8", 102: "1"}).execution.order_id, NO_ORDER)
        for wrong in ({37: "NONE", 39: "0", 102: "1"}, {37: "NONE", 39: "8", 102: "0"}, {37: "1-1", 39: "8", 102: "1"}):
            with self.assertRaises(ValueError):
                report_in(told | wrong)
