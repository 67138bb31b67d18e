# A cancel that came with a WebSocket's logon was answered after over 2 s

**Found by** the audit beside a spike, with seed 344495.

**How it showed.** Just after a resume, two cancels that were sent right behind a logon had their `no_primary` after 2.05 s.

**Cause.** The logon waited 0.44 s for the port's new core, since some shards had no primary. The cancels' 1.5 s started only then.

**Fix.** A cancel's limit counts the time since it may have reached the gateway, up to 0.45 s. Counting all of it would drop the cancels that wait out a gateway's pause.

**Cost.** Such a cancel waits for a primary for that much less.

**Test.** `WaitedCancelTest`.
