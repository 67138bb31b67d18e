# FIX called an order live that another session had cancelled

**Found by** a reading of the fix for [the fills of another session's replace](replace-fill-wrong-session.md), which asked why an order's own session isn't told of another's cancel.

**What holds.** It isn't told, nor when another's replace ends the order without a trade. That is what the manual has promised since 7131027, on every interface: an ack goes to the session that sent the action.
The firm hears it there and in a drop copy. When the replace trades first, both FIX sessions get the fills and the Canceled, with the same ExecIDs. The owner's status request, cancel and replace, valid or not, all give the true end.

Telling the owner would be a new kind of report. Released clients know a cancel that they didn't send only by the venue's four causes, none of which would be true, and report numbers have no gaps, so it couldn't be kept from them.
A notice without a number, for FIX alone, would need the order's session in each amendment's event and in the replicas' filters. That was not built.

**How it showed.** Two answers were wrong. A cancel, or an invalid replace, that gave the order's ID under the wrong symbol got OrdStatus 0, even after a status request had said 4.

**Cause.** Those answers took the status from the session's own reports.

**Fix.** They ask the nearest replica, as the refusal of a late cancel does. An order that has the ID under the request's own symbol comes first, in a replay too.

**Cost.** One more trip to a replica for such a refusal, and for the shard's reports behind a sequenced one. Not measured.

**Test.** `EndedByAnotherSessionTest`. `aCancelUnderTheWrongSymbolDoesNotCallItLive` and `norDoesAnInvalidReplace` failed before the fix, and the others show what holds.
