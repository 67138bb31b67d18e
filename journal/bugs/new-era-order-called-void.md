# Open: on the old recipe, a restart after a cut voids live orders of the new era

**Found by** the model tester of the libraries.

**How it showed.** A program handled a cut, rested an order and restarted from its old cursors. It was told the cut again, undid the order, and never heard of it again.

**Cause.** `voids` covers every era, but only acks of earlier eras came again. The recipe didn't store the cursors that came with the cut.

**Fix.** The recipe commits them with the undoing. For programs that don't, those cursors hold the venue's time when the cut was told, and every ack from before that time comes again. An ack of the new client's own attempt never does.

**Still open for the old recipe.** On a real cluster, a program that saves its cursors only at fills can still lose such an order. The time is the logon's, which is only a lower bound: it trails the engines' clocks by the way from the farthest. So an order that was acked just before the restart seems to come after the telling. One run passed by 9 ms. A margin would announce acks that were never undone. A fix needs the shard's present position in the `Cut`, on both protocols, and has not been tried. Such a program also still meets [restart-before-first-fill](restart-before-first-fill.md) and [restart-hides-lost-acks](restart-hides-lost-acks.md).

**Cost.** Cursors that were saved after a cut have one more field, which 0.3.0's libraries can't read. Only the old recipe relies on that time.

**Test.** `HistoryChangeTest.anAckOfTheNewEraComesAgainIfItWasHeardBeforeTheCutWasTold`, and `test_cuts.py`. `evenIfTheLogonsTimeTrailedThatAcks` is expected to fail.
