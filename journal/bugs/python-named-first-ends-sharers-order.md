# A Python cancel ended another sender's order, if the ID was named before it was sent

**Found by** a model tester of [the fix for other senders' orders](python-cancel-ends-sharers-order.md).

**How it showed.** A replace of `a` and then the order `a` were both rejected in a move. Another sender placed its own `a` over HTTP on that session, and a cancel that named the replace ended it.
The same happened if the program had meanwhile sent other terms as `a`, or if it had had two unanswered uses of an ID and both had failed.

**Cause.** An ID that was first only named might be an earlier program's for ever. An ID that two calls had contested might be sequenced for ever.

**Fix.** Once the program has sent the order itself, only an earlier holder's ack makes it inherited. An ID is contested only while one of its calls may be sequenced.
The gateways have neither mistake, since they never take a sharer's order that came after its naming. The Java client has no chains.

**Cost.** If the earlier program shared the session, or this one does, its order looks like another sender's. A cancel behind a failed resubmission and a failed replace is then answered that it met no order, and must name the first ID.
An ID that the program has only ever named still means whichever order gets it, as it would have for the replace itself.

**Test.** Three stories in `chain-stories.txt`, which the gateways play too, and `test_chains.py`.
