# A reused ID could lead a request that names it to the wrong order

**Found by** the model tester of the last fixes. It is what the fix for [gateway-search-follows-reused-id](gateway-search-follows-reused-id.md) left.

**How it showed.** A replace B of order A was invalid. A cancel then went to another order, 6 times of 6 in each of these cases:

- it named B, and B was used twice more while it was being looked up;
- it named B, and the next cancel had the ID B;
- it named an invalid replace of B, after B had been used for another order.

**Cause.** A gateway keeps one earlier meaning of an ID. And once an ID is sequenced it names that action everywhere, with no record of when the gateway took it.

**Fix.** Two attempts fixed the likelier cases: [one reuse](gateway-search-follows-reused-id.md), and [two requests under way](cancel-follows-duplicate-of-waiting-replace.md).
Numbering the notes could keep only one earlier meaning, and the primary's word still overruled it.

Now a reference is bound to the note that its ID has when the request comes (`Attempted`), and so are FIX's invalid amendments. If a later request takes that ID, the note is *outdated*, and keeps the shard's position at that moment.
A search still asks the venue, but what it has behind that position is the later request, so the note counts instead. That replaces the numbers. We had feared that links would let a client fill the memory, so a port keeps the links of 32,768 outdated notes.

The first form of this kept no position, and followed an outdated note without asking. That [overruled IDs that were really in use](outdated-duplicate-overrules-venue.md). What is left is [a reuse at another port](id-reused-elsewhere-redirects-request.md).

**Cost.** About 40 bytes more for each note.

**Test.** `LongChainTest`, from `anIdThatIsUsedTwiceMoreKeepsItsMeaningToo` on, and `ChainsTest.anInvalidReplaceKeepsItsOrderThoughTheIdThatItNamedIsUsedAgain`.
