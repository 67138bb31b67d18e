# A FIX receipt confirmed a question that had no answer yet

**Found by** a model tester, by reading, after about 25 SecurityStatusRequests went unanswered over 28 broken connections.

**Cause.** Questions about instruments were not among a session's open requests. A receipt then covered their numbers, so the next logon didn't ask for them, and a Logout didn't wait for them.

**Fix.** A SecurityStatusRequest or SecurityListRequest is open until its answer's last message.

**Cost.** Such an answer earns a mark on every shard, at most once a second.

**Test.** `ReceiptsTest.aQuestionAboutInstrumentsIsOpenUntilItsAnswer`.
