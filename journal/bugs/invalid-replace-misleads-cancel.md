# An invalid replace's ID could turn a cancel to the wrong order

**Found by** a reading of the fix for [a cancel behind a rejected replace](cancel-behind-rejected-replace.md), which caused it. No release had it.

**How it showed.** A FIX replace `r` of order `a` was off the tick, which leaves its ClOrdID free. The firm used `r` for a new order, which got a Reject, and its cancel of `r` cancelled `a`.
So did another session's cancel of `r`. When two sessions each sent an invalid `r`, the first one's cancel took the second one's order. Over HTTP, an invalid order `r` was enough.

**Cause.** The gateway noted for the whole firm that `r` named `a`, and only an ack, or an action `r` that it had read in full, ended that.

**Fix.** Dropping the note would bring the earlier bug back, since a cancel that names `r` may already be on its way. But only its sender can have done that. So FIX keeps these IDs for each connection (`InvalidIds`),
and forgets one when the connection sends any order or amendment with it, even one that is shed or malformed. A replace whose terms turn out not to fit is taken out of the firm's notes. The history is still believed first.

HTTP has no lasting connection, so its note stays the firm's, and an invalid order now replaces it. A gateway can't know of an attempt that was made at another and never sequenced, so there an ID means what this gateway last saw it used for.

**Cost.** After a reconnect, the ID of an invalid amendment names nothing unless that is resent. A connection that has sent one reads each later ClOrdID twice. Not measured.

**Test.** In FIX's `ChainsTest`: `anInvalidReplaceGivesItsIdUpToAnOrderThatIsNeverSequenced`, `theIdOfAnInvalidReplaceNamesNothingOnAnotherConnection` and `anotherSessionsInvalidReplaceDoesNotTurnACancelToItsOrder`.
In the web's: `anInvalidOrderTakesTheIdOfAnInvalidReplaceOver`.
