# Busts emptied the list of the latest trades

**Found by** the model tester of clients.

**How it showed.** After 50 of 100 trades were busted, `GET /v1/trades` had none of the 50 that stood.

**Cause.** A node kept an instrument's last 100 entries, of which a bust and its trade took two.

**Fix.** It keeps entries until the trades outnumber the busts by 100, in memory and in a feed node's file. So a bust pushes out no trade that stands.

**What remains.** A trade that had left the list doesn't return when a later one is busted. The list is then shorter by one until the next trade. Refilling it would take a search of the history.

**Cost.** Two more entries for each recent bust.

**Test.** `ShardTradesTest.bustsPushNoStandingTradeOutOfTheLatest`.
