# The libraries sent a rejected resend behind a later one

**Found by** reading, after [the same in Python](python-resends-shuffled.md).

**How it showed.** With a scripted gateway, two orders in doubt were resent together. The first was rejected and the second acked, and the library then sent the first again. So it loses its time priority, and its caller sees no reject.

**Cause.** `Submissions` queued each rejected resend by itself. Python noticed the later ack only while the earlier action was waiting, so it missed one that came before the reject or only as a report, or where just one of the two had a known shard.

**First fix.** `Resends` had one rule in both libraries. A shard's actions in doubt leave in rounds, in the order of their calls, and a round waits for the attempts in flight.
An action is *passed*, and not sent again, once a later one was sequenced, or may have been while its own attempt was rejected. Each shard keeps its latest sequenced call, so the order of the answers doesn't matter.

Cancels take no part. Nor do first attempts that leave during the doubt: they are of other books, and a busy session would otherwise resend nothing.

**Cost.** A resend may wait for another action's answer. One that was passed ends as unknown when its patience does, where it used to be acked out of order.
With `Retries.ALL` or `retry_rejected` it is still sent, as a rejected order is.

**What that left.** The first action's reject may be lost together with the second's ack. Both are then resent, unless the reports bring that ack first, and the first is sequenced behind the second.
Resending only a shard's last action would end that, but would leave nearly every action in doubt unknown after a failover. [A lookup can't tell](../clients.md#why-the-fences-dont-ease-it) that the second was not sequenced. Neither was built.

**Fix.** [A barrier ends the doubt](../barrier.md), and replaced all of that.

**Test.** `ResendOrderTest`, and the simulator's `CallAudit`.
