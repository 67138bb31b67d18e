# Unfinished requests with tiny headers exhausted a gateway's heap

## Found by

The model tester of HTTP and WebSocket. A model that read the code saw the same in one-byte WebSocket fragments and at `monitor` ports.

## How it showed

4,090 connections without a key each sent 4,076 headers of two bytes. The gateway ended, and its log did not say why.

## Cause

Netty limits the bytes of headers and of a fragmented message, but each header or fragment takes over a hundred. Nothing counted input that was kept.
`-XX:-DisplayVMOutput` hid the JVM's last line.

## Fix

A request may have 100 headers and 100 trailers (`HeaderLimit`), on both kinds of port. Fragments are copied into one buffer. Each protocol tells its
`ReadGate` what it keeps of unfinished input, binary and FIX too, and past the firm's `Share` the oldest is closed. The JVM's output is on again.

## Cost

A request with over 100 headers is refused. Half of a TLS record is not counted; the limits on connections bound that.

## Test

`FloodsTest`, `HttpServerTest.aRequestMayHaveOnlySoManyHeaders`, `ShareTest.theOldestUnfinishedInputGivesWayOnceAnOwnerKeepsTooMuch` and
`NodeJvmTest`.
