# `recover` gave up after it had taken effect

**Found by** `scenario two-sites-lost`, once, on a busy machine. Its output was not kept, so the cause is from reading.

**Cause.** The wait for the new era's primary ended at the first status that a replica took over a second to give. The next question failed outright if neither answered it.

**Fix.** The command waits for the new era's own cut, and gives up only after 30 s without two replicas. Its message then says that the era has begun.

**Test.** `EraStartTest`.
