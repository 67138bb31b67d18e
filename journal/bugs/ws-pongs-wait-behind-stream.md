# A WebSocket client that read steadily was taken for silent

**Found by** the model tester of the clients.

**How it showed.** A client that only answers ping frames, as a browser does, read a snapshot of 30,000 orders. At 400 KB/s cancel-on-disconnect took its orders. At 80 KB/s it was closed before the snapshot ended, each time.

**Cause.** The ping was queued behind up to 1 MiB of the stream and both sockets' buffers, so its answer came seconds late.

**Fix.** A ping frame follows every 16 KB of messages, so a reader answers all the way through a backlog. We rejected taking the socket's draining for a sign of life: it comes in large steps, and stops once the rest fits in the buffers.

**Cost.** A pong for each 16 KB. A client that sends no `ping` must still read about 11 KB/s to count as present.

**Test.** `SocketTest.aBacklogHasPingsAllThroughIt`.
