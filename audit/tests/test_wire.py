import unittest

from audit import wire

_ORDER = wire.Submit(7, 100, 10, 17, 1, wire.Kind.NEW, wire.Side.BUY, wire.Tif.GTC, False, "a-1", "")


class WireTest(unittest.TestCase):
    def test_encodes_the_example_of_the_protocol_page(self) -> None:
        self.assertEqual(
            wire.encode(wire.Logon(1, ()), "abc") + wire.encode(_ORDER),
            bytes.fromhex(
                "13000000 0200 0100 0100 0500  0100  1c00 0000  0300 616263"
                "3d000000 3000 0300 0100 0500  0700000000000000 6400000000000000 0a00000000000000"
                "11000000 01000000 00 00 00 00 0000000000000000 07000010  03 612d31  00"
            ),
        )

    def test_steps_over_what_a_later_version_adds(self) -> None:
        frame = "0100 2200 0100 0100  ff  0d00 0200  01000000 0500000000000000 ff  02000000 0600000000000000 ff  ff"
        self.assertEqual(wire.decode(bytes.fromhex(frame)), wire.FeedHeartbeat(((1, 5), (2, 6))))
        self.assertIsNone(wire.decode(bytes.fromhex("0000 6300 0100 0100")))
