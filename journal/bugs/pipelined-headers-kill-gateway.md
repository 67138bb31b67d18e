# One firm's pipelined requests exhausted a gateway's heap

## Found by

The model tester of HTTP and WebSocket.

## How it showed

Eight connections each pipelined 1,000 slow queries with 7,900 bytes of headers.

## Cause

A waiting `Exchange` kept its whole request, and only the number on one connection was limited.

## Fix

An exchange keeps its line and its login, and counts with unsent bytes. Past the port's total, the firm that holds the most loses its largest
connection. It used to be the largest of any firm, so one could have had another closed.

The binary port had the like: thousands of sessions that were each under 512 KiB behind were never closed. When memory is short, a firm with a quarter
of it now loses those that are behind.

## Cost

The port's total is a quarter of the heap where that is under 128 MiB.

## Test

`PeersTest.theFirmThatHoldsTheMostLosesAConnectionThoughAnothersIsLarger`, `FloodsTest` and
`FailuresTest.aFirmWhoseManyClientsAreEachALittleBehindLosesThemWhenMemoryIsShort`.
