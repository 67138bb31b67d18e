# A mass cancel spared accounts that the firm had been given for the second time

**Found by** the model tester of the operator's tools. It was left by the fix for [stale-file-narrows-mass-cancel](stale-file-narrows-mass-cancel.md), so no release had it.

**How it showed.** West's gateway was down while a firm's range was raised and put back. The same raise was made again, and West got it first. The firm's mass cancel in North was confirmed, and left an order on a new account.

**Cause.** West's change looked like catching up with the first raise, so the present range stayed the narrow one. No node can tell the two apart.

**Fix.** A gateway that has caught up only part of the way since the latest change adds its range to the present one, until it or the firm changes again.

**Cost.** Meanwhile a mass cancel may take the orders of accounts that the firm has lost, which is the safer failure.

**Test.** `AccessHistoryTest.aGatewayThatMissedAChangeAndItsUndoingMayBeFirstWithTheNext`.
