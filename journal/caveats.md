# Where the manual promised less than was required

A model reader of the manual at 7131027 listed 28 caveats. Another model held each against today's manual, code and [bugs](bugs).
An *issue* is in the README's known issues, and a *limit* in its limits. What is *by design* breaks no promise, and is only in the manual.

| | caveat | outcome |
| --- | --- | --- |
| L1 | Two bad disks can lose acks unnoticed | [Fixed](bugs/known-01-old-copy.md) for copies and most damage. A few pairs are a limit. |
| L2 | A copied folder passes for current | Fixed. A device's snapshot is L1's limit. |
| L3 | Disks must honour syncs | By design. |
| L4 | `resume` can lose acks, and repeat an era | The era is [fixed](bugs/restore-repeats-an-era.md) unless `eras/` is out of date. The loss is a limit. |
| L5 | A restore loses acks, and repeats epochs | As L4. |
| L6 | Nodes are trusted; a diverged site tells wrong events | Limit. |
| L7 | Reports are ordered within a shard only | By design: the promise is for each instrument. |
| L8 | A snapshot lacks an ack; a resumed feed repeats | [Fixed](bugs/known-09-stale-snapshot.md). The repeats are by design. |
| L9 | New FIX reports pass the replay | [Issue](bugs/new-order-passes-fix-replay.md). |
| L10 | A session's actions can be reordered | [Fixed](bugs/reorder-across-reconnect.md), exactly with [generations](generations.md). Without them, [connections in use at once](bugs/connections-used-at-once.md) and bytes that the network holds are limits. Passing a reject is by design. |
| L11 | An ID belongs to one account and instrument | By design. |
| L12 | A resend can be rejected with no lookup | Limit: [lookups can't be unbounded](contradictions.md#the-stronger-statement-cant-hold). |
| L13 | A repeat is not always whole | AvgPx is fixed, but for [older orders](bugs/known-07-reports-lack-history.md), an issue. The archive's wait now ends in time. HTTP's 100,000 fills are by design. |
| L14 | The 2 s are for one lost site | By design. |
| L15 | A reboot while a site is away halts | Limit. |
| L16 | A standby far behind | [Much quicker](lagging-standby.md), and what remains is a stated limit. |
| L17 | Seven syncs for an election | Now two, and still [an issue](bugs/known-13-slow-syncs-stop-acks.md). |
| L18 | Answers after 2 s, and late orders | [Fixed](bugs/known-25-pipelined-answers-over-2s.md), but for L21's issue. A request that carries no time is a limit. |
| L19 | "Unknown" in place of a reject | Limit. |
| L20 | Orders wait before a reject | By design: each wait is bounded. |
| L21 | Cancels are not always first | Fixed at a new primary, and [an issue](bugs/known-29-cancels-not-always-first.md) within one socket. The rest is by design. |
| L22 | Cancels can be rejected | Limit. Halts and mass cancels are by design. |
| L23 | QuickFIX/J fails over slowly; HTTP waits after an idle minute | Limit. The wait is under 2 s. |
| L24 | `check` allows 2.5 s | [Fixed](bugs/check-allows-late-answers.md). Other checkers judge the time without a primary. |
| L25 | The p99 is above 3 ms | In the README's figures. |
| L26 | A site's loss causes rejects elsewhere | [Issue](bugs/known-30-site-loss-rejects-elsewhere.md). In a storm it is a limit. |
| L27 | A gateway's rates | Limit. |
| L28 | Memory, the ID index, and fixed sites and shards | Limit. |

Each fix had already taken its caveat out of the manual. The README lacked L9, L12, L19, L22, L23, and parts of L4 to L6 and L28.
