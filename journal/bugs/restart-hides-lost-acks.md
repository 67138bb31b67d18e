# A restarted program wasn't told that its acks were lost

**Found by** the model tester of the libraries.

**How it showed.** A restore lost a program's last cancel and order. It restarted from the cursors of its last fill, and traded on untold.

**Cause.** Those cursors had seen nothing past the cut.

**Fix.** Acks bring a [save point](../clients.md#one-save-point) too, and a call gets its ack only after it.

**Cost.** An ack waits for the program's commit. A program that kept the old recipe kept this gap, until 0.5.0 [removed it](restart-before-first-fill.md).

**Test.** `HalyardClientTest.cursorsAreSavedBeforeTheFirstOrderAndBeforeEachReceipt`, and `test_an_ack_is_returned_only_after_its_save`.
