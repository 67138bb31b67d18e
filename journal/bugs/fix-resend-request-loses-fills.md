# Fills that a FIX client asked for again were never replayed

**Found by** a model tester.

**How it showed.** An engine answered a TestRequest, asked for the fills before it 15 ms later, and disconnected. Its next logon replayed none.

**Cause.** The receipt's mark was still being written, and the closed session never tried its withdrawal again.

**Fix.** The gateway goes on until the journal has it. If a successor has the mark by then, it lowers that one, whose client is logged out and gets the replay.

**Cost.** None in ordinary use. A withdrawal is still lost if its gateway dies before it is journaled.

**Test.** `ReceiptsTest.aReceiptIsTakenBackThoughItsConnectionEndsWhileItIsWritten`.
