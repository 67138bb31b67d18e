# A firm still read the fills, and cancelled the orders, of accounts that it had lost

**Changed in 0.5.0:** withholding the reports lost fills, so [a firm hears of its own orders again](../reports-from-the-journal.md#withdrawn-accounts). The rest of this page is as of 0.4.0.

## Found by

The model tester of HTTP and WebSocket.

## How it showed

After `last_account` was lowered, `GET /v1/fills` had their fills, and a mass cancel of the firm cancelled their orders.

## Cause

Both chose by the firm of an order's session.

## Fix

Pages of fills and FIX drop copies leave those accounts out. A page still counts them in its cursor, so a cursor means the same before and after the
change. A mass cancel carries the firm's present range, unless the journals show that it never had more.

The session that sent such an order still heard of it, and cancel-on-disconnect took it, even if the firm asked for that only after the loss.
From level 7 a disconnect spares it, and the matcher gives its reports no number, so that no gateway sends them. A gateway alone couldn't hold them back, since the numbers have no gap.
At first that withheld every bust too, though whoever heard a fill must hear its bust. A bust now says which sides heard the fill, and is reported to just those.
The operator's `risk` commands now take a lost account, so that `risk block` can end its orders.

## Cost

Format 5: a stored mass cancel may have a flag in its scope, and then a range of accounts. Level 7: a stored report number may be 0, and a bust of such a fill has a form of its own.
A dead program's orders on a lost account rest until the operator blocks it. If the firm gets the account back, the fills between are only in its pages of fills and drop copies.
A session can still replay what it was told before the loss.

## Test

`KeysTest.aFirmNeitherReadsNorCancelsOnAccountsThatItLostAndItsClientsMayComeBack`, and FIX's `ChangedAccountsTest` for the drop copy.
`LostAccountTest` has the reports and the disconnect, and `ChangedVenueFileTest` the operator's block.
`TextMarketTest.aBustHasItsOrdersStateThoughTheFirmHasLostTheAccount` has the bust of a fill from before the loss.
