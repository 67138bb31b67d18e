# A cancel followed its `ref_id` to another order, inside the gateway

**Found by** the model tester of the gateway's fixes.

**How it showed.** An off-tick replace B of order A had a cancel of B right behind it. Told `Invalid`, the program used B for a replace of Z. Z was cancelled and A stayed open, in 28 of 30 tries with no fault. If the reused ID made a ring, the cancel was acked and A rested.

**Cause.** The gateway read its note of B a round trip after the cancel came, and by then the later request had replaced the note.

**Fix.** Notes are numbered, and one that gives an ID another meaning keeps the one before. A search takes the meaning from the time of the request whose reference it is following. We did not link each note to the one that it names, since a client could then make the gateway keep any number of them. So only one earlier meaning is kept, and an ID that has since been sequenced names what it was sequenced as, as everywhere. [A later fix](reused-id-redirects-open-request.md) links them after all.

**Cost.** Up to twice the memory for notes, if every ID is reused.

**Test.** `LongChainTest`: `anIdThatALaterRequestUsesAgainKeepsItsMeaning` and `aCancelMayUseAnIdOfTheChainThatItNames`.
