# A stock Philadelphia threw at its first retryable reject

**Found by** the model tester of outside clients and tools.

**How it shows.** `FIXValueOverflowException`, first at a failover or a rate limit. Some Rejects, Logouts and cancel rejects did it too.

**Cause.** Philadelphia holds 63 bytes in a field by default, and our Text had up to 255.

**Fix.** The texts are shorter, and `Draft` fits any that is still too long, at the end of a clause if it can. Carrying the rest in a tag of our own would break engines that validate against the released dictionary.

Reading the session layer against FIX 4.4 found three more, which are fixed too:

- A TestReqID of over 255 bytes came back cut short.
- A Logon with ResetSeqNumFlag and an old NextExpectedMsgSeqNum was answered under that number, and not 1.
- A duplicate with a time in a leap second got a Reject.

The other [departures](../fix.md#departures-from-the-standard) are meant. SenderSubID and SenderLocationID are also not sent back.

**Cost.** A few texts lose their advice.

**Test.** `StockEngineLimitsTest`, with Philadelphia's own parser.
