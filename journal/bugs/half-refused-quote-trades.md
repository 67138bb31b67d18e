# A quote's bid traded although its offer was refused

**Found by** the model tester of the market's rules.

**How it showed.** A bid traded on entry and tripped its account's protection, so the offer got `REFUSED_FROZEN`. By the manual, a refused side means that nothing has changed.

**Cause.** The freeze was tested again between the sides.

**Fix.** From level 7 the offer enters, and protection cancels it in the same entry. It can't trade in between: the bid has traded, and stops run only after the cancels.

**Cost.** One more step in that case.

**Test.** `RequoteTest.aQuoteWhoseBidTripsItsProtectionIsNotHalfRefused`.
