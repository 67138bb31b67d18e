# A clearing trade and its bust named different sessions

**Found by** the model tester of feeds.

**How it showed.** Session 2 replaced session 1's order so that it traded. The `trade` named session 2 and its `bust` session 1, so a ledger by session left one long and one short.

**Cause.** A trade's taker had its action's session. A bust, like a maker, had its order's.

**Fix.** Each side always has the session that sent the order's `new`.

**Cost.** A trade that is read again may name another session than 0.3.0 gave. The order stream still has the replacer.

**Test.** `ClearingTest.aTradeAndItsBustNameTheOrdersOwnSessionThoughAnotherReplacedIt`.
