# A reduce lost its deadline while its connection was being shed

**Found by** the model tester of the clients.

**How it showed.** Among a burst of orders on a WebSocket were reduces whose deadlines had passed 3 s before. They were acked.

**Cause.** The text ports put a mark for shedding in place of the expiry, and the core gave a marked reduce a fresh second. FIX lost the limit from SendingTime in the same way. On the binary port a negative deadline looked like that mark.

**Fix.** The mark is now the expiry's sign, so the expiry survives it. All four ports pass it in that form, and only the core asks what kind of action it is.

**Cost.** A reduce with no deadline that has waited over a second in a full socket now gets `OVERLOAD` on the text ports, as on the binary one.

**Test.** `LateOrdersTest.aReduceKeepsItsDeadlineWhileItsConnectionIsShed`, in the web and FIX modules.
