# Unchanged resends of a shed order and its replace held a cancel up

**Found by** the model tester of the fixes for reused IDs. [The binding of references](reused-id-redirects-open-request.md) caused it.

**How it showed.** A FIX order and its replace were rejected, resent and shed. Once the order rested, a cancel that named the replace waited 0.85 s while it traded.

**Cause.** A shed order outdates the note of its ID, even its own. The replace's resend then passed for another request with that ID, and so for a rival.

**Fix.** Such a resend gets a note of its own, but is no rival.

**Cost.** None.

**Test.** `LongChainTest.aReplaceThatIsResentBehindItsShedOrderHoldsNoCancelUp`.
