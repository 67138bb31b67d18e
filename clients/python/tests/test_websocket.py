"""The client's end of a WebSocket, against a scripted server."""

import asyncio
import ssl
import unittest

from wsproto import ConnectionType, WSConnection
from wsproto.events import AcceptConnection

from halyard.websocket import Endpoint, WebSocket


class WebSocketTest(unittest.IsolatedAsyncioTestCase):
    async def connect(self, script: bytes, accepts: bool = True) -> WebSocket:
        heard: asyncio.Future[bytes] = asyncio.Future()
        self.heard = heard

        async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            protocol = WSConnection(ConnectionType.SERVER)
            protocol.receive_data(await reader.readuntil(b"\r\n\r\n"))
            writer.write((protocol.send(AcceptConnection()) if accepts else b"") + script)
            self.addCleanup(writer.close)
            heard.set_result(await reader.read(100))

        server = await asyncio.start_server(serve, "127.0.0.1", 0)
        self.addCleanup(server.close)
        endpoint = Endpoint("127.0.0.1", server.sockets[0].getsockname()[1], False)
        socket = await WebSocket.connect(endpoint, "/", ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
        self.addCleanup(socket.close)
        return socket

    async def test_fragments_are_joined_and_a_ping_between_them_is_answered(self) -> None:
        socket = await self.connect(b"\x01\x01\xe2" b"\x89\x00" b"\x80\x02\x82\xac")
        self.assertEqual(await socket.receive(), "\N{EURO SIGN}")
        self.assertEqual((await self.heard)[0], 0x8A)

    async def test_a_message_before_the_close_is_not_lost(self) -> None:
        socket = await self.connect(b"\x81\x02{}" b"\x88\x02\x03\xf0")
        self.assertEqual(await socket.receive(), "{}")
        socket.send("{}")
        with self.assertRaisesRegex(ConnectionError, "1008"):
            await socket.receive()

    async def test_a_broken_frame_ends_the_connection(self) -> None:
        for frame, code in ((b"\x81\x01\xff", "1007"), (b"\xc1\x02{}", "1002")):
            with self.assertRaisesRegex(ConnectionError, code):
                await (await self.connect(frame)).receive()

    async def test_another_kind_of_server_is_named(self) -> None:
        for answer in (b"HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n", b"8=FIX.4.4\x01\r\n\r\n"):
            with self.assertRaisesRegex(ConnectionError, "not a gateway's http address"):
                await self.connect(answer, accepts=False)
