# A FIX replace's terms went unchecked if its order came just before it

**Found by** the model developer who added [more terms to that check](replace-ignores-self-trade-mode.md), by reading.

**How it showed.** A replace states another Side or TimeInForce than its order's. The order arrives over another connection, after the gateway has asked for it and before the replace is sequenced. The replace took effect, and its terms were ignored.

**Cause.** With no order there was nothing to compare, and the replace went on to get its refusal.

**Fix.** From level 7, such a replace tells the primary that it expects no order. If there is one, it gets a retryable reject, and is compared when it is sent again.

The opposite mistake showed once the simulator stopped excusing stops that had ended. A replace behind the repeat of such a stop was compared with that repeat, and called invalid. The venue is now asked whether the stop is parked.

**Cost.** One resend in that race. A session that logged on before the raise has the fix from its next logon.

**Test.** `LongChainTest.aReplaceThatWasCheckedBeforeItsOrderCameIsRejected` and `ReplaceTermsTest.aStopThatHasEndedIsNotTakenForParkedWhileItsRepeatIsOnItsWay`.
