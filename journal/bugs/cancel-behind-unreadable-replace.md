# A FIX cancel that named an unreadable replace left the order resting

**Found by** a model developer, from a lead. It was shown on real sockets in one process.

**How it showed.** A replace got a Reject, for an unsupported tag, a price of `1e2` or a missing field, or a BusinessMessageReject for its symbol or account.
A cancel that named its ClOrdID got the final `RESERVED` with OrdStatus 8, and the order stayed open.

**Cause.** An invalid amendment's IDs were noted only if the message could be read far enough to make a request of it.

**Fix.** They are read from the message itself, wherever it is refused in its turn, and kept by symbol (`InvalidIds`). An account or a symbol that is missing or unknown stands for any.
As for [other invalid amendments](invalid-replace-misleads-cancel.md), the ID names its order only on that connection, until it is used again there, and the history is believed first.
A message whose ClOrdID or OrigClOrdID can't be read names nothing.

**Cost.** A connection that has sent one reads each later ClOrdID twice. Not measured.

**Test.** In FIX's `ChainsTest`: `soDoesThatOfOneWhichCouldNotBeRead`. `aReplaceThatCouldNotBeReadNamesNothingUnderAnotherSymbolOrOnceItsIdIsUsedAgain` guards against a cancel of the wrong order.
