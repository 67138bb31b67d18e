# Accounts that were given back stayed hidden, if the first gateway to know had been down

**Found by** the model tester of the gateways' and clients' fixes. It was left by the fix for [regrant-spared-by-mass-cancel](regrant-spared-by-mass-cancel.md).

**How it showed.** West's gateway was down while a firm lost accounts, and started on the file that gave them back. North, which lacked that file, passed over a fill on one, and its mass cancel spared an order there.

**Cause.** West's file was what it had last journaled, so it said nothing. No node can tell that from an outdated file.

**Fix.** A gateway that starts, or reads a file, with accounts beyond the firm's present range journals that once. They count as present until it or the firm changes again, since it lets the firm trade on them.

**Cost.** A gateway that is restarted on an outdated file lets the firm's mass cancels take, and its lists show, the accounts that it has lost.

**Test.** `AccessHistoryTest.aGatewayThatStartsWithAccountsThatWereTakenAwayMayBeFirstToGiveThemBack`.
