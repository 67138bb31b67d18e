# The simulator took a quote's second ack for an overtaking

**Found by** a seed that reported one attempt sequenced ahead of an earlier one.

**Cause.** The venue was right. A connection broke between the acks of a quote's bid and offer, which have one position, so the library sent the quote again.
`SendOrderAudit` had spent the first attempt on the bid's ack. It took the resend for the cause of the offer's, and so for sequenced ahead of all that had been sent in between.

**Fix.** The audit judges a quote by its first ack.

**Test.** `SendOrderAuditTest`, which also sees that a quote that does overtake is still caught.
