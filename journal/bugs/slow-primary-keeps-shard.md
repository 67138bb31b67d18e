# A primary with a slow disk never handed over

**Found by** the model tester of replication.

**How it showed.** With 500 ms syncs in North and two well peers, the primary's journal memory filled after 25 s. It then shed for as long as the load lasted.

**Cause.** A primary counted as stuck only if its disk and matcher had not moved at all, and each slow write reset that timer.

**Fix.** It now measures how long they trail what is final, with the `Lag` that it uses for its peers, and the allowance that it had for standing still.
That covers a slow matcher too. The allowance grows with the peers' own disk waits, so equally slow disks cause no handover.

**Cost.** A primary that trails by 480 ms while a peer keeps up now causes a handover, where it used to serve slowly.

**Test.** `SlowPrimaryTest`.
