# A mass cancel that came with a WebSocket's logon was answered after 2.2 s

**Found by** the model tester who checked a record against the promises. The model tester of the clients read the same for a replace.

**How it showed.** During a cut, a logon, a replace and a mass cancel were sent together. The mass cancel's `unknown` came after 2.2 to 2.4 s.

**Cause.** It waited 0.35 s for the logon and 0.35 s behind a lookup, and the core's 1.5 s began only then. Only a cancel's waits were counted.

**Fix.** They count for a mass cancel too, and for any action that has waited behind a lookup.

**Cost.** None.

**Test.** `WaitedCancelTest`.
