# A cancel that had waited for a primary was rejected as overload

**Found by** the audit, beside a spike, with seed 196670.

**How it showed.** All three engines were killed and restarted at 400,000 actions a second. 87 cancels got `OVERLOAD`, those on the binary protocol after about 1.5 s, while primaries came and went.

**Cause.** A held cancel's cause was chosen when its time ran out. If a primary had just appeared, it was blamed on load.

**Fix.** It gets `NO_PRIMARY` if the shard has lacked one since it came. That corrects the answer, and serves no cancel sooner.

In the same seconds three resubmissions of acked orders got `OVERLOAD` within a second. That was not traced. It fits the [limit on waiting lookups](../../docs/architecture.md#admission-and-overload), which a storm of resubmissions at cold engines can reach.

**Cost.** None.

**Test.** `BacklogTest.heldCancelsThatAPrimaryCameTooLateForAreNotCalledOverload`.
