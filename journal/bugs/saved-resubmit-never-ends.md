# With `onSave`, a resubmission with many fills never ended

**Found by** the model tester of clients.

**How it showed.** A Java program resubmitted an order that had 1,000 fills, or 20 over a slow link. Its future stayed open until the session's next report.

**Cause.** A receipt waits for the next save point. A repeat asked for one only at its ack, so that save could come before the last fill.

**Fix.** `ReportStream.deliver` asks for a save whenever an answer is whole.

**Cost.** One more save for such a repeat.

**Test.** `HalyardClientTest.aRepeatWhoseFillsComeAfterASaveGetsItsReceipt`.
