# Busts emptied the list of the latest trades

**Found by** the model tester of clients.

**How it showed.** After 50 of 100 trades were busted, `GET /v1/trades` had none of the 50 that stood.

**Cause.** A node kept an instrument's last 100 entries, of which a bust and its trade took two.

**Fix.** It keeps entries until the trades outnumber the busts by 100, in memory and in a feed node's file. So a bust pushes out no trade that stands.

A trade that had left the list doesn't return when a later one is busted, since that would take a search of the history. At first such a short list still claimed to reach back to the node's start. Its `after_position` now says from where it is whole.

**Cost.** Two more entries for each recent bust, and 8 more bytes for each entry.

**Test.** `ShardTradesTest.bustsPushNoStandingTradeOutOfTheLatest` and `aListThatABustHasShortenedSaysFromWhereItIsWhole`.
