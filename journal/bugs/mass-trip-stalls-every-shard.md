# An order that tripped many protections stalled every shard

**Found by** the model tester of the market.

**How it showed.** One order tripped 30,000 accounts. Neither shard acked for 11 s, and 18,512 quotes on the other were never cancelled.

**Cause.** A pull looked through every book of the shard. Every gateway core also sent its own request for each account, into a queue of 1,024, and gave up after 5 s.

**Fix.** `QuotedBooks` says where an account has quotes. From feature level 7, one core of each gateway [carries stored trips](unseen-trip-leaves-quotes.md), 256 at a time, and the primary journals each once.

**Cost.** Each side of a quote takes an entry in [a table](quote-index-outside-budget.md), which is updated as it enters and leaves.

**Test.** `MassTripTest`, whose order took 40 s before.
