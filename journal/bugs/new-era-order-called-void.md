# A restart after a cut voided live orders of the new era

**Found by** the model tester of the libraries.

**How it showed.** A program handled a cut, rested an order and restarted from its old cursors. It was told the cut again, undid the order, and never heard of it again.

**Cause.** `voids` covers every era, but only acks of earlier eras came again. The recipe didn't store the cursors that came with the cut.

**Fix.** The recipe commits them with the undoing. For programs that don't, those cursors hold the venue's time when the cut was told, and every ack from before then comes again. An ack of the new client's own attempt never does.

**Cost.** Cursors that were saved after a cut have one more field, which 0.3.0's libraries can't read. Only the old recipe relies on that time, and so on the venue's clocks agreeing to within a restart.

**Test.** `HistoryChangeTest.anAckOfTheNewEraComesAgainIfItWasHeardBeforeTheCutWasTold`, and `test_cuts.py`.
