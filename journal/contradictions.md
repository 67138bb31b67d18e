# Where the manual disagreed with itself

A model reader of the manual at 7131027 found 21 pairs of statements that could not both be true. The rule was that the system keeps the stronger one, unless it can't.

## The system was changed

| subject | now |
| --- | --- |
| An answer within 2 s, against a saturated gateway that took longer | A connection that can't be read in time [is closed](bugs/known-25-pipelined-answers-over-2s.md). One that sends [only cancels](bugs/known-29-cancels-not-always-first.md) can still wait. |
| What each checker checks | `check` holds the 2 s, and the [promises](../docs/promises.md#who-checks-what) say which checker judges what. |
| Books above the memory budget | They [open](bugs/known-16-lowered-budget.md), with the excess on disk. |
| The release's version | It has its own, and refuses nodes of another. |
| A backup of a folder that is behind | It fails, unless `--as-is` is given. |
| Which IDs of a chain `ref_id` may name | Any, over HTTP, WebSocket and FIX. The binary protocol takes the new's. |

## The stronger statement can't hold

| subject | why |
| --- | --- |
| A takeover in 2 s, however far behind the standby is | [What it missed must cross a link first](lagging-standby.md). |
| A handover rejects no order | Its successor may fail or stall, and promise 5 forbids a queue with no limit. Orders wait for one takeover timeout. |
| With two replicas away, one that comes back ends the rejects | One that has rebooted can't show that its disk is current, and the replica that stayed may lack what the other two acked. |
| A resubmission is always looked up | Waiting lookups take memory, and a disk can be slower than any flood. Past their limit the answer is a reject, which says nothing of an earlier attempt. |
| Cancels work on a nearly full disk | Each takes room in the journal. The reserve covers one for every open order, so those go on, and others are rationed. |
| "Unknown" comes only when a connection breaks or no primary appears | An answer is due within 2 s, and a large mass cancel or a slow disk can take longer. A reject would then be false. |
| Going back from an upgrade | The older release can't read the newer format, so it needs two sites that still have the older one. |

## Only the words were wrong

| subject | what holds |
| --- | --- |
| An emptied replica's vote | It has the books and the journal before it votes. Only older events come later, and only while both peers have them. |
| Silence and cancel-on-disconnect | FIX counts from its own heartbeat interval, since an engine that follows it is silent for that long. |
| Which client bounds its socket | Both libraries do. |
| `Retries.NONE` | It sends no action twice. A mass cancel is no action. |
| A halt | It refuses firms' actions. A sweep still cancels. |
| Exit statuses | `status` and `journal` have some of their own. |
| A trade's name | The export's `fill` is the protocol's `fillIndex` plus 1. Released programs read both, so neither changed. |
| Time in force in a flow file | `day` and `day_post` are allowed. |
