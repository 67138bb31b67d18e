# Over HTTP, a mass cancel swapped places with the orders around it

**Found by** the model tester of HTTP and WebSocket.

**How it showed.** With no fault, an order that was pipelined before a mass cancel rested on, and one behind it was cancelled.

**Cause.** The mass cancel went on the firm's session 0 and the orders on theirs, and the core keeps order only within a session.

**Fix.** A mass cancel is a barrier on its connection (`web/http/ActionLine`): it starts when the orders before it are answered, and those behind it when it is. Its time limit runs from its read.
Sending it on the connection's last session would not do, since a pipeline may use several.

**Cost.** A round trip on each side of a pipelined mass cancel. What has waited a second for that is rejected. Not measured.

**Test.** `SessionOrderTest.aPipelinedMassCancelKeepsItsPlace` in the web's tests.
