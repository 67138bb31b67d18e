# A session with no cursor missed the fills from before its gateway first heard the shard

**Found by** the model tester who checked a record against the promises.

**How it showed.** A WebSocket logged on with no cursor at an idle gateway that was cut off. After the heal it had one of its four fills, and its cursor had moved past the others. The binary port had the same hole for a shard that was away, and so had a session whose number was still being claimed.

**Cause.** "From now" meant the moment at which the reports could start, however long after the logon. [FIX had this too](drop-copy-first-logon.md).

**Fix.** The place is fixed at the logon. If the shard has not been heard, the time is, and `StartSearch` later finds its position from the times in the history's blocks, looking back from the end. Refusing such logons would let one lost shard keep new sessions from all the others. Replaying from position 0 could take hours.

**Cost.** A few pages of history, only after such a logon. It compares the gateway's clock with the primary's, as the manual's advice on saving cursors does.

**Test.** `FromNowTest`.
