# One firm's FIX replays exhausted a gateway's heap

**Found by** the model tester of the clients. The fix that gives a late cancel [its order's real end](known-07-reports-lack-history.md) caused it, so no release had it.

**How it showed.** 150 sessions with 17,000 refused reduces each logged on in West with ReplayAll. A gateway with a heap of 1 GB ran out of memory in 20 s.

**Cause.** Reports that wait behind a refusal were bounded only for each session, at 16,384 of about 800 bytes.

**Fix.** They also count against a limit for the gateway, of which no firm can take the last part, and a session that finds no room pauses its streams. Each is kept in its encoded form.

**Cost.** A held report is encoded and decoded once more.

**Test.** `HeldReportsTest` takes up the firm's room, and replays 200 refusals. Without the gateway's limit, all are held at once. The model tester's script was the check on a small heap.
