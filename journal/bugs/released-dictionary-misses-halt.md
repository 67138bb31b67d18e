# A FIX session with the dictionary of 0.2.0 missed a halt

**Found by** the model tester of upgrades.

**How it showed.** Its engine rejected every SecurityStatus during a call.

**Cause.** Those had TradingSessionSubID, even without ExactCodes.

**Fix.** [`ReleasedForm`](released-drop-copy-loses-fills.md) leaves it out, and calls the instrument open.

**Cost.** Such a session isn't told of auctions.

**Test.** `DictionariesTest.aSessionWithoutExactCodesGetsTheStatusOfAnInstrumentInACall`.
