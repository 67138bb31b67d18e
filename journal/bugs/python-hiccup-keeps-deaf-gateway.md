# After a hiccup of its own, a client stayed with a gateway that did not hear it

**Found by** the model tester of the gateways' and clients' fixes.

**How it showed.** The Python client's loop was blocked for 0.55 s early in a one-way cut, and no cancel got through for 10 s. The Java client had the same rule, but leaves a gateway that owes it an answer.

**Cause.** A client discounted a whole silence if it had begun before its own last late ping. Both times then grew alike, so it never counted.

**Fix.** Both clients count the part of the silence since their pings have been on time.

**Cost.** None.

**Test.** `test_it_leaves_a_gateway_that_does_not_hear_it`, and `SlowGatewayTest.aGatewayThatHasNotHeardItIsLeftHoweverLongAgoThatBegan`.
