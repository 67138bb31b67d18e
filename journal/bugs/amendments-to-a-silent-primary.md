# A FIX replace was in doubt where it used to be rejected, and a cancel was lost with its link

**Found by** a model's review of a change that had put a pause into FIX's `SiteLossTest`, to make it pass again.

**How it showed.** All engines freeze, and a session cancels and replaces an order that its gateway has never seen. In 0.2.0 the replace had a reject within 0.4 s. Once
[the primary resolved names](../order-names.md), both were `IN_DOUBT` after 1.5 s.

**Cause.** Both left at once. A replace with a Side, which every stock engine sends, still waited for its order's terms; one without took a shortcut.
Also, the gateway sent a cancel again only to a *new* primary. If its link broke and the same primary came back, it waited out its 1.5 s, over every interface, and the order stayed.

**Fix.** The shortcut is gone. Unanswered cancels go again over each new link to a primary.

A replace of an order that the gateway does know, and a cancel whose primary stays silent with no successor, are still in doubt. They have left, so a reject could be false.
No fix is possible: the gateway hears the same from a primary that froze just before the request as from one that froze just after making it final, and must answer within 2 s.

**Test.** `SiteLossTest.aCancelWhoseLookupIsUnansweredIsHeldAndNothingIsBlamedOnLoad`, as it was released, and `DoubtfulCancelTest.oneThatWasLostWithItsLinkGoesToTheSamePrimaryAgain`.
