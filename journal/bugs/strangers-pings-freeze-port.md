# WebSocket pings without a key froze the HTTP port

## Found by

The model tester of HTTP and WebSocket.

## How it showed

200 sockets sent pings as fast as they could. A firm's order waited 8 s.

## Cause

Turns were shared by bytes read, and only among a firm's sockets. Each stranger got a full read in every turn.

## Fix

Each firm has 10 ms of a turn on each client port, and all strangers together have as much (`Share`). `ReadGate` measures what a read costs, TLS
included, and keeps in order what there is no time for. The text protocols can also stop between two messages. Sockets that have cost the least go
first, so a new client doesn't wait behind a flood. The end of a socket's input waits behind what was deferred, so a client that sends and closes
loses nothing. A closed socket's input is no longer decoded, and 32 pings before a logon close it.

Pausing the sockets alone does not work: Netty has already been told of all that are ready in this turn.

## Cost

Two readings of the clock for each read, and one for each text message. A firm that needs over 10 ms of a turn has its sockets paused and resumed. Not
measured.

## Test

`ShareTest` and `FloodsTest.aStrangerThatOnlyPingsIsClosed`.
