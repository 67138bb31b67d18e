# A replayed OrderCancelReject made a finished order look live

**Found by** the model tester of the FIX and client fixes. 7131027 has it too.

**How it shows.** A replace is refused, the order then fills, and the connection breaks before the next mark. In the replay the firm drops the fill's copy by the manual's first rule.
The OrderCancelReject has no ExecID, so its OrdStatus 0 is the last word on a filled order.

**Cause.** The message gives the status at the refusal, and FIX 4.4 gives it nothing that the rule could drop it by.

**Fix.** A refusal that may have been sent before has the order's status as of all that the session can have been told. It waits for the query that late cancels use (`HeldReports`).
That covers repeats too, and the status of an order under another symbol that the cancel may have meant.

**Cost.** One question to the local replica for each such refusal, while the shard's later reports wait.

**Test.** `OrderStateTest.aReplayedRefusalDoesNotMakeAFilledOrderLive`.
