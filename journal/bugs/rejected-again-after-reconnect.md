# After a reconnect, a live order was Rejected under a fresh ExecID

## Found by

The model tester of FIX.

## How it showed

An order with an unknown symbol was Rejected, mended and accepted. After a reconnect both were asked for again, and the firm's last word was a new Rejected.

## Cause

An invalid order's ExecID was random for each connection, and an unknown symbol or account is refused without a look at the ClOrdID.

## Fix

The ExecID is made from the session, the message's number, its first sending time and its fields. That isn't enough if the firm never got the first Rejected, so such an order gets a BusinessMessageReject, with no OrdStatus, if the session has or was just told of an order with its ClOrdID.

## Cost

None known.

## Test

`OrderStateTest.anInvalidOrderThatIsAskedForAgainHasItsFirstExecIdOrNoStatus`.
