# Cancel-on-disconnect that was asked for during a cut left orders open

**Found by** a model tester.

**How it showed.** A session with old orders logged on with the option and left, while its gateway was cut off from one primary. That shard's order stayed open after the cut.

**Cause.** The request was only part of the connection's presence, and ended with it.

**Fix.** The gateway owes it to each shard (`OwedGuards`), until one primary has had it for 2 s over one link. It sends it even if the connection has closed or fallen silent.
It [has a date](owed-guard-still-shortens-grace.md), so it can't override a successor.

**Cost.** A few hundred bytes for each such session while a shard is away. The request is still lost if its gateway dies before any primary has it. No order of that connection can then have been sequenced there.

**Test.** `OwedGuardTest`.
