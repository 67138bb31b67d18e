# Open: a replayed OrderCancelReject makes a finished order look live

**Found by** the model tester of the FIX and client fixes. 7131027 has it too.

**How it shows.** A replace is refused, the order then fills, and the connection breaks before the next mark. In the replay the firm drops the fill's copy by the manual's first rule.
The OrderCancelReject has no ExecID, so its OrdStatus 0 is the last word on a filled order.

**Cause.** The message gives the status at the refusal, and FIX 4.4 gives it nothing that the rule could drop it by.

**Fix to try.** Give a replayed one the order's present status, by the query that late cancels use.

**Test.** `OrderStateTest.aReplayedRefusalDoesNotMakeAFilledOrderLive`, which is expected to fail.
