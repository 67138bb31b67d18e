# A cancel under the wrong symbol can give OrdStatus 8 for a live order (partly open)

## Found by

Known from the manual, and scripted by the model tester of FIX.

## How it showed

A cancel under another symbol got OrderID `NONE` and OrdStatus 8 if it gave an older ID of the session's own order, or any ID of another session's.

## Cause

The history is indexed by account, symbol and ID together, so only orders that the session follows can be found, and each kept only its last four IDs.

## Fix

A session's open orders keep all their IDs, within a limit for the gateway.

**Open** for another session's order, and for one that the session no longer follows. Taking any of the firm's orders was [tried before](../fix.md#an-id-under-the-wrong-symbol): a ClOrdID is unique only within a session, so it made lost orders look live.
No gateway can do better. In one run, session 2 cancels its own "7" under symbol B, which was lost on the way, while session 1 has a live "7" under A. In another, it means session 1's order and mistakes the symbol.
The venue gets the same bytes in the same state, and FIX 4.4 prescribes OrdStatus 8 for the first.
An OrderCancelReject must have an OrdStatus, and no other value is true of an unknown order. A message without one would change the final answer to every cancel of an unknown order, which clients rely on.

## Cost

About 100 bytes for each later ID of an open order.

## Test

`OrderStateTest.underTheWrongSymbolAnyIdOfTheSessionsOpenOrderGetsItsStatus`. `underTheWrongSymbolAnotherSessionsOrderIsNotCalledRejected` is expected to fail.
