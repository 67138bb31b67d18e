# After fast clocks were set right, a replaced FIX connection could confirm fills

**Found by** a review of stored times. It was not shown on real processes.

**How it showed.** A connection logged on under fast clocks, and was replaced after they were set right. Its later receipt, on a shard that its successor had yet to reach, [counted](replaced-connection-confirms-fills.md).

**Cause.** A logon's time is raised above its predecessor's, so it stayed in the future. `Origin.doubts` also took it for the time of the takeover.

**Fix.** A takeover has an order and a time. One that seems later than its own mark, or than the present, casts doubt on every earlier connection's mark.

**Cost.** After such a correction, a shard that missed a logon may send confirmed reports again, with PossResend.

**Since then** [ranks](../one-holder.md#fixs-marks) order the marks, and no time is compared.

**Test.** `OriginTest`.
