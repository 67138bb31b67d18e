# After a cut, a Python program couldn't tell which quotes were void

**Found by** the model tester of the libraries.

**How it showed.** A program believed that it bid 90, while the restored book had 100.

**Cause.** A quote's answer had no shard or position.

**Fix.** The gateway gives both, over HTTP too. A mass cancel needs none, since each of its cancels is a report. A risk change still has none, so a program reads its controls again.

**Cost.** Two more fields, which a gateway of 0.3.0 leaves out.

**Test.** The web's `MarketTest.aMassQuotesEntriesAreAnsweredOneByOneAndAgainAtAnotherGateway`.
