# A closed sharer's late order ended a guard that had been confirmed since

**Found by** model testers, by reading and then on real processes.

**How it showed.** A sharer without the option sent an order that was held up, and closed. Another connection asked for cancel-on-disconnect, saw `guarded`, ordered and left. The late order then ended the guard, and the second connection's order stayed open.

**Cause.** An order ended the guard when it was sequenced, however long before it had been sent.

**Fix.** A connection's first order names the position that its gateway knew at its logon. It releases nothing if a connected client's request lies past that.
The first try named the position at the order's arrival, which missed an order that is held up on the client's own link.

**What remains.** The late order is still an untied one that the request hadn't seen, so the guard no longer takes untied orders. A sharer that was standing by before the request can't keep the book by ordering: it must log on again, or ask for the option.

**Cost.** Feature level 9. See [the design](../seen-guards.md#cost).

**Test.** `SeenGuardTest.aClosedSharersOrderInDoubtLeavesAGuardThatWasConfirmedSince`.
