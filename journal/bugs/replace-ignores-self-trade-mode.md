# A FIX replace's self-trade mode was ignored

**Found by** the model tester of remaining leads.

**How it showed.** A buy with SelfTradeMode 2 was replaced up to its account's own offer, with mode 1. It was carried out under mode 2, and the offer was cancelled.

**Cause.** `Terms.fit` couldn't tell a stated default from a missing tag.

**Fix.** A stated mode must be the order's. Reading each request's fields on every interface found two more such terms, and both are now refused: TimeInForce 0 on a GTC order's replace, and a time in force on a Java amendment.

HTTP and the WebSocket already refuse any field that they haven't read. A binary `Submit` can't leave a field out, so its side and time in force still count only for a new order, as its schema says.

**Cost.** A program that sends Day in the replace of a GTC order must stop. That had been let through for orders from 0.1.0.

**Test.** `ReplaceTermsTest.theAnswerIsTheSameFromAnySession`, and `RequestTest`.
