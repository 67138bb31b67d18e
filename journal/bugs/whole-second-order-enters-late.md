# A FIX order stamped on a whole second could enter the market 2 s late

**Found by** a model tester, as a likely cause of 27 late orders in one overload.

**How it showed.** An order with a SendingTime of `.000` that was held up for 1.9 s was sequenced. With `.001` it got `OVERLOAD`.

**Cause.** Some engines fill the fraction with zeros, so a whole second earned a second more. That was decided for each message, and one in a thousand has such a stamp.

**Fix.** A connection that has ever given another fraction means its zeros.

**Test.** `LateOrdersTest.aStampThatHappensToBeAWholeSecondEarnsNoMoreTime`.
