# Removing a quote switched off a dead program's cancel-on-disconnect

**Found by** a model tester.

**How it showed.** A tool logged on without the option and sent a QuoteCancel for one symbol. The dead program's other order stayed open.

**Cause.** A new order without the option ends the guard, and a quote that removes both sides has the kind of a new order.

**Fix.** The primary asks `Action.entersAnOrder`, as its count of room does.

**Cost.** None.

**Test.** `QuotePullTest.aQuoteThatOnlyRemovesSidesLeavesCancelOnDisconnectOn`.
