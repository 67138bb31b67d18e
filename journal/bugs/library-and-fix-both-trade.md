# A library and a later FIX connection both traded

**Found by** a tester, on real processes.

**How it shows.** A library that had reconnected once since its last order traded in turn with a later FIX connection of its session. After more reconnections, it logged that one out.

**Cause.** A FIX logon's [generation](../generations.md) could be only 1 above the journal's. A library adds 1 at each logon, which is journaled only when it acts.

**Fix.** A FIX logon leaps by 100,000, which stops at 2^62. Otherwise quick logons could pass the greatest number that a client may give, and shut the libraries out.
The libraries' own leap of 1,000,000 would tie with a library that leaps from the same number.

**Test.** `MoveTest` and `GenerationLeapTest`.
