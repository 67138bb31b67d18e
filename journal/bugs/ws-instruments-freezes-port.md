# One firm's `instruments` requests froze the HTTP port

## Found by

The model tester of HTTP and WebSocket.

## How it showed

32 WebSockets asked 400 times each. Another firm waited 13 s, and cancel-on-disconnect cancelled its orders.

## Cause

Each request of 28 bytes encoded 140 KB, inside one read.

## Fix

The list is encoded once for each change. Requests, HTTP queries and answers about depth all run within the firm's [share of the
turn](strangers-pings-freeze-port.md).

Not reading a socket that is unwritable was considered and dropped: a slow reader's cancels and pings would wait behind its own feed.

## Cost

That of the share.

## Test

`ShareTest`.
