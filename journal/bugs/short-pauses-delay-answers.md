# A gateway's short pauses pushed its answers past 2 s

## Found by

The simulator's seeds, when another change shifted their timing.

## How it showed

A gateway was paused twice, each time too briefly for its client to leave. A held cancel then had no answer for over 2 s.

## Cause

The 1.5 s within which a gateway answers left out all but 120 ms of each pause, so that it reads what has piled up before it says "unknown".

## Fix

A pause counts up to 400 ms. After a longer one the client has left anyway.

## Cost

After a pause, a few more orders that were waiting are rejected.

## Test

`PausedGatewayTest`.
