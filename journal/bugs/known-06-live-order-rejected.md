# A cancel under the wrong symbol gives OrdStatus 8 for a live order

**Ended in 0.5.0 by a contract:** [a report is now a function of the journal](../reports-from-the-journal.md#unknown-orders), and an ID belongs to its account and symbol. The rest of this page is as of 0.4.0.

## Found by

Known from the manual, and scripted by the model tester of FIX.

## How it showed

A cancel under another symbol got OrderID `NONE` and OrdStatus 8 if it gave an older ID of the session's own order, or any ID of another session's.

## Cause

The history is indexed by account, symbol and ID together, so only orders that the session follows can be found, and each kept only its last four IDs.

## Fix

A session's open orders keep all their IDs, within a limit for the gateway.

**It stays a limit** for another session's order, and for [its own on a shard that is away](own-live-order-called-rejected.md). Taking any of the firm's orders was [tried before](../fix.md#an-id-under-the-wrong-symbol): a ClOrdID is unique only within a session, so it made lost orders look live.

No answer keeps both this rule and the released manual. Session 1 has a live "7" under symbol A. In one run, session 2 cancels its own "7" under B, which was lost on the way. In another, it means session 1's order and mistakes the symbol.
The venue gets the same bytes in the same state, so it gives both one answer. The manual promises the first run a final OrderCancelReject with OrderID `NONE` and OrdStatus 8, and the rule forbids that in the second.

| other answer | why not |
| --- | --- |
| The live order's status | It is false in the first run. |
| Another OrdStatus | 0.1.0's dictionary has only 0, 1, 2, 4 and 8. The first two are false in the first run, and the next two in the second. |
| No OrdStatus | FIX 4.4 requires it, so an engine that validates rejects the message, and its application gets no answer. |
| A BusinessMessageReject, with the cancel not sequenced | The ID is not reserved under B, so the lost order can still arrive and trade. |
| The same, with the cancel sequenced | Reason 0 says that the ClOrdID is free, which is false. Reason 4 has the client resend for ever. |
| One with a new reason | It says nothing false, but the released manual gives it no meaning, so a program that follows that has no final answer. |

The last could be offered to sessions that ask for it at logon. That is a new feature, and leaves the others as they are.

## Cost

About 100 bytes for each later ID of an open order.

## Test

`OrderStateTest.underTheWrongSymbolAnyIdOfTheSessionsOpenOrderGetsItsStatus`. `underTheWrongSymbolAnotherSessionsOrderIsNotCalledRejected` is expected to fail.
