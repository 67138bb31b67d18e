# The Python client shuffled the orders that it resent

**Found by** the model tester of the libraries.

**How it showed.** Ten orders were on their way when a site died. All were acked, in a random order.

**Cause.** The first resends met the takeover, and each then paused by itself for a random time.

**Fix.** `Resends` gives a shard's actions in doubt their turns in the order of their calls. Each also waits for earlier ones in flight, which may yet be rejected. Cancels wait for nothing.

**Cost.** A resend may wait for an earlier action's answer. Resends that are due together still leave together, so one that the gateway rejects can be passed by the next, as with first attempts.

**Test.** `test_resends_that_are_rejected_keep_their_order_however_the_rejects_come`.
