# A backlog of cancels keeps an overload going

**Found by** the audit, seed 990278, beside a spike on 32 quiet cores, on cc7600e5. **It is open.** Nothing was lost, and no outcome was wrong.

**How it shows.** Every node was killed 10 s into a spike of 400,000 a second, and started again at once. The generator gives up a new order after 1.5 s, but sends a cancel until it is acked.
For the next 100 s the venue acked 250,000 to 310,000 a second, and rejected about 40% at first. A flood and North's restart on an old disk fell in that time too.

When the spike ended, 1.8 million rows were waiting. They drained at 50,000 a second at first, and later at about 1,000. After two more minutes 256,000 were left, when the audit stopped the load. It had made 337 million retries, and 70 million attempts had ended in doubt.
The audit's own firm had every answer within 2 s, but three of its cancels and three resubmissions of one FIX order were shed.

[Separate machines](../time-on-separate-machines.md#what-keeps-an-overload-going) showed the same after an overload, at 42,000 a second.

**Cause.** It was not traced. Many of those cancels must name orders that were abandoned or have long ended, and each of those needs [a lookup on disk](../id-index.md#limits-on-waiting).
Up to 65,536 lookups wait for 1 s, but what was read is kept for only 4,096 IDs. So we suspect that lookups are done for attempts that have already timed out, and forgotten before their retries come. That would not explain why the rate fell as the backlog shrank.

| option | status |
| --- | --- |
| Serve a firm's newest lookups first once they queue, as its new orders' 10 ms limit does in effect | Not tried. |
| Keep what was read for as many IDs as may wait | Not tried. |
| Wake a reader once for many lookups | Not tried. Waking took up to a third of the hot matcher on those machines. |
| Have the generator back off | It would hide the fault, since a firm need not. |

**Test.** None. `audit/run --background 400000 --seconds 90 --seed 990278` draws the same faults.
