# Open: a reused ID can lead a request that names it to the wrong order

**Found by** the model tester of the last fixes. It is what the fix for [gateway-search-follows-reused-id](gateway-search-follows-reused-id.md) left.

**How it showed.** A replace B of order A was invalid. A cancel then went to another order, 6 times of 6 in each of these cases:

- it named B, and B was used twice more while it was being looked up;
- it named B, and the next cancel had the ID B;
- it named an invalid replace of B, after B had been used for another order.

**Cause.** A gateway keeps one earlier meaning of an ID. And once an ID is sequenced it names that action everywhere, with no record of when the gateway took it.

**Fix.** Two attempts fixed the likelier cases: [one reuse](gateway-search-follows-reused-id.md), and [two requests under way](cancel-follows-duplicate-of-waiting-replace.md).
The rest needs a search to prefer the gateway's older note to the primary's word. It can't always, since that note's ID may have been in use before, and then the primary is right. Comparing positions might tell the two apart. That was not built.
A client is safe if it gives a failed request's ID to no other order.

**Cost.** None, since nothing more was changed.

**Test.** `LongChainTest.anIdThatIsUsedTwiceMoreKeepsItsMeaningToo`, which is expected to fail.
