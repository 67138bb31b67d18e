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

## Still open

The session that sent such an order still hears of it. Cancel-on-disconnect still takes it, even if the firm asks for that only after the loss.

Neither was changed, because the manual of 0.3.0 promises both. `Sweep.spares` could leave those accounts out of a disconnect, but a dead program's quotes would then rest with nobody at the firm able to cancel them.
A gateway can't hold the reports back, since their numbers have no gap. The matcher would have to stop making them.

## Cost

Format 5: a stored mass cancel may have a flag in its scope, and then a range of accounts.

## Test

`KeysTest.aFirmNeitherReadsNorCancelsOnAccountsThatItLostAndItsClientsMayComeBack`, and FIX's `ChangedAccountsTest` for the drop copy.
`LostAccountTest` is expected to fail.
