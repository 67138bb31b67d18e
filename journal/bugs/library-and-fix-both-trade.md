# A library and a later FIX connection both traded

**Found by** a model tester, on real processes.

**How it shows.** A library that had reconnected once since its last order traded in turn with a later FIX connection of its session. After more reconnections, it logged that one out.

**Cause.** A FIX logon's [generation](../generations.md) could be only 1 above the journal's. A library adds 1 at each logon, which is journaled only when it acts.

**Fix.** A FIX logon takes the next [rank](../generations.md#ranks), which is above millions of a library's logons. At first it leapt by 100,000.

**Test.** `MoveTest`.
