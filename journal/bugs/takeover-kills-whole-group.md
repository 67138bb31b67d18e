# One session's takeover ended its whole `ClientGroup`

**Found by** the model tester of the libraries.

**How it showed.** A listener resubmitted an action as its session was taken over. The loop ended, with all ten sessions.

**Cause.** A closed core threw at every request, and nothing kept an exception to its session.

**Fix.** A closed core's `submit` returns false, and its other requests fail in the next turn. In a group, an exception closes only its core, which saves nothing more and hears `onRefused`.

**Cost.** A closed core no longer throws `IllegalStateException`.

**Test.** `ClientGroupTest.aSessionThatWasTakenOverRefusesRequestsWithoutThrowing`, and `HalyardClientTest.aListenerThatThrowsInAGroupStopsOnlyItsSession`.
