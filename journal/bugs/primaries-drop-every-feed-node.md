# Every primary dropped every feed node's link, many times a second

**Found by** the model tester of clients.

**How it showed.** With no fault, a feed node's streams never said `current`, and the logs filled. No release had this.

**Cause.** Two fixes met. One [limited what a feed node may send](feed-credentials-trade.md), and a later one put a `Heeds` before every presence, a feed node's too. Simulated links had every role, so no test saw it.

**Fix.** A feed node may send `Heeds`, which only describes its own channel. Simulated links can now have a role.

**Cost.** None.

**Test.** `FeedNodeTest.itSendsNothingThatItsRoleForbids`. All of that class now runs with a feed node's role.
