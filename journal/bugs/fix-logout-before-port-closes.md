# A cut-off FIX gateway said "use another" before it closed its port

**Found by** reading the code, after a review of a test that had been eased.

**How it could show.** A client that dialled at once logged on at the same gateway, and lost another 2.5 s there.

**Cause.** A worker logged its sessions out, while the listener's thread closed the port only in its next turn.

**Fix.** The worker waits for the listener, which also drops what it accepts while the port closes.

**Test.** `FixCutOffTest`, which stalls the listener, and FIX's `SiteLossTest`.
