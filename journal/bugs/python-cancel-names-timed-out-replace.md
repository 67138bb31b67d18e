# The Python client stayed with a gateway that did not hear it, and then missed an order

**Found by** the model tester of the clients.

**How it showed.** A link lost what the client sent, while heartbeats still came. A replace ended as unanswered, and for 10 s so did each cancel that named it. At the next gateway the cancel got the final `reserved`, and the order still rested.

**Cause.** The client never read a heartbeat's `silence_ms`. And it took an amendment for [unheard](python-cancel-names-dropped-replace.md) only after a reject or a broken connection, not when its patience ended or its task was cancelled.

**Fix.** It leaves a gateway that has not heard it for a ping's interval and `silence_s`, unless its own pings were late, as the Java client does. An amendment that is given up counts as unheard.

**Cost.** None.

**Test.** `test_session.py`, `test_it_leaves_a_gateway_that_does_not_hear_it`, and `test_resends.py`, `test_a_replace_that_was_given_up_is_not_named`.
