# A dead client's guard came back, and took its successor's orders

**Found by** a model tester, on real processes.

**How it showed.** A connection with cancel-on-disconnect went silent, as when its machine dies. Within 1.5 s another logged on without the option, and ordered. One of them was a sharer. Two seconds later the connected client's order was cancelled.

**Cause.** The order ended the guard, and the primary told the old connection's gateway. That asked again by itself, since the connection still counted as present. A guard took every order of its session.

**Fix.** [A request covers what it has seen](../seen-guards.md). Only a message from the client renews a guard, and a renewed one never takes an order that came after the request.

**Cost.** Feature level 9. See [the design](../seen-guards.md#cost).

**Test.** `SeenGuardTest.aDeadClientTakesNothingFromItsSuccessor`, and `GuardSearchTest`.
