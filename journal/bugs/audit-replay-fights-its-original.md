# The audit's FIX replay fought its own trader for the session

**Found by** `audit/run --background 400000 --seconds 90`, with seed 292497.

**How it showed.** 106 reports were never replayed over FIX. The replay began again 56 times.

**Cause.** The audit replayed a session in South while its trader stayed logged on in North. Since 0.4.0, [a new logon ends the old connection](../../docs/fix.md) at any gateway within seconds. The trader logged on again, and so ended the replay. Without a spike's history to read, the replay finishes first.

**Fix.** The fault was the audit's: the trader now leaves before the replay. It has had all its reports by then, and the checks are unchanged.

**Cost.** None.

**Test.** That run of the audit.
