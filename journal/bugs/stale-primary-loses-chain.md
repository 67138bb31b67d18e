# A deposed primary's miss gave a cancel a final refusal

## Found by

The model tester of HTTP and WebSocket.

## How it showed

West's links stalled, and its successor acked a replace. A cancel by that ID in West got `refused_no_open_order`, and the order lived.

## Cause

West's replica still took itself for the primary, and missed the ID. The cancel went unresolved to the next primary.

## Fix

An action whose ID was missed is flagged (`Action.guessesRef`). The primary that sequences it checks the ID then, and rejects the attempt unless it is unused or a recent new's. `Router` looks such a cancel up again and resends it. A replace or reduce gets `OVERLOAD`.

## Cost

One bit of an action in the shard protocol, which is never journaled. The primary looks up the ID of a flagged replace or reduce. Not measured.

[The primary now resolves names](../order-names.md), and that code is gone.

## Test

`OrderNamesTest.aNameThatIsSequencedDecides`, and `ChainsTest.norDoesOneThatIsStillInFlight` in gateway/web.
