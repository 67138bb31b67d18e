# Refuted: a voter misjudged where a proposer's journal had ended

**Found by** a model that read the code.

**The lead.** `Ballot` took the end of the proposer's start record less 28 bytes, and in format 5 that record has 33. So West might follow a proposer though its own journal was better.

**Why no run can show it.** Lengths are compared only between journals that end in the same epoch, and then one is a prefix of the other. So West's is no longer, or longer by a whole batch of at least 28 bytes. An error of 5 changes neither verdict.
`TakeoverTest` spoils proposals with a single order, and passes with either length.

**Change.** It now takes off the true length. There is no new test, since nothing behaves differently.
