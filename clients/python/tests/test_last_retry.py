"""A reject is not tried again so late that its answer might not come."""

import unittest
from unittest import mock

from halyard import Client, Rejected
from halyard.websocket import WebSocket

from .test_submission import REJECT, ScriptedSocket


class LastRetryTest(unittest.IsolatedAsyncioTestCase):
    async def test_a_reject_whose_retry_would_come_as_the_patience_ends_stays_a_reject(self) -> None:
        gateway = ScriptedSocket()
        gateway.answer = lambda: REJECT | {"retry_after_ms": 1810} if len(gateway.actions) == 1 else None
        self.enterContext(mock.patch.object(WebSocket, "connect", mock.AsyncMock(return_value=gateway)))

        async with Client(["http://127.0.0.1:1"], "key", 1) as client:
            with self.assertRaisesRegex(Rejected, "overload"):
                await client.cancel(1, "X", "a")

        self.assertEqual(len(gateway.actions), 1)
