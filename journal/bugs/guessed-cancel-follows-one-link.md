# A cancel whose guess was wrong followed only one link of its chain

**Found by** a model's reading of the gateway, as a lead. It was reproduced with a real gateway core and scripted replicas, not on real processes.

**How it showed.** A text port took the ID that a cancel named for a new's, and the primary rejected that guess. The ID was a refused replace's, which had itself named a replace.
The cancel was then refused for good, while its order rested. Without the race, the same cancel found the order.

**Cause.** `Rejects.lookUpRef` took what the amendment named for the order's first ID. `OrderSearch` knows that this holds only if the amendment found an open order.

**Fix.** Both use `OrderSearch.givesFirstId`. Otherwise the next ID is still a guess, which the primary checks in turn. After 8 links, as in a ring, the cancel gets `OVERLOAD`, and its retry searches in full.

**Cost.** Two trips to the primary for each further link, only in that race.

[The primary now resolves names](../order-names.md), and that code is gone.

**Test.** `OrderNamesTest`: `amendmentsThatWereJournaledAsTheyCameAreFollowedLinkByLink` and `ringsAreAnswered`.
