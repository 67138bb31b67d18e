# The Python client shuffled the orders that it resent

**Found by** the model tester of the libraries.

**How it showed.** Ten orders were on their way when a site died. All were acked, in a random order.

**Cause.** The first resends met the takeover, and each then paused by itself for a random time.

**Fix.** `Resends` gives a shard's actions in doubt their turns in the order of their calls. Each also waits for earlier ones in flight, which may yet be rejected. Cancels wait for nothing.

Resends that are due together leave together, and the finder's script once had a new primary appear among them: three were rejected, seven sequenced, and the three followed. So a rejected resend now awaits the later ones' answers, and is given up if one was sequenced.

**Cost.** A resend may wait for another action's answer, and one that was passed ends as `Unanswered`.

**Test.** `test_resends_that_are_rejected_keep_their_order_however_the_rejects_come` and `test_a_rejected_resend_is_not_sent_behind_a_later_one_that_was_taken`.
