# A closed WebSocket could delay its cancel-on-disconnect

**Found by** the model tester who checked a record against the promises, by reading. It was shown only in the gateway's core, with scripted replicas.

**How it showed.** A session whose connection had ended was still named to the primary as present.

**Cause.** A session stays open until its cancels have been looked up and passed on, and it counted as present until it had been silent for 1.5 s.

**Fix.** A session whose input has ended is not present.

**Cost.** None.

**Test.** `PresenceTest`.
