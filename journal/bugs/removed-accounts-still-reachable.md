# A firm still read the fills, and cancelled the orders, of accounts that it had lost

## Found by

The model tester of HTTP and WebSocket.

## How it showed

After `last_account` was lowered, `GET /v1/fills` had their fills, and a mass cancel of the firm cancelled their orders.

## Cause

Both chose by the firm of an order's session.

## Fix

Pages of fills and FIX drop copies leave those accounts out. A page still counts them in its cursor, so a cursor means the same before and after the
change. A mass cancel carries the firm's present range, unless the journals show that it never had more.

The session that sent such an order still hears of it: its reports are numbered without a gap. Cancel-on-disconnect still covers it, as the firm asked
when it sent it.

## Cost

Format 5: a stored mass cancel may have a flag in its scope, and then a range of accounts.

## Test

`KeysTest.aFirmNeitherReadsNorCancelsOnAccountsThatItLostAndItsClientsMayComeBack`, and FIX's `ChangedAccountsTest` for the drop copy.
