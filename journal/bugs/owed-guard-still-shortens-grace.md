# A connection that was left still cut its successor's grace short

**Found by** the model tester of the fixes.

**How it showed.** A session had 60 s of grace. It logged on at a cut-off gateway with 1 s, and then in North with 60 s again, and left. When the cut healed, its orders went within the 60 s.

**Cause.** The gateway judged from its stream whether an [owed request](option-at-logon-never-armed.md) was outdated. The stream doesn't say when anything was asked for, and an unchanged period left no trace in it.

**Fix.** Each request has a date, and [the primary compares that](../generations.md#dates-of-guards) with when the session's guard was last decided. The gateway no longer judges.

**Failed attempts.** Two rules at the gateway, for [a successor's guard](owed-guard-shortens-grace.md) and for [a guard that had run out](owed-guard-fires-twice.md). Both are gone.

**Cost.** One more entry on each shard for each logon with the option, and 8 bytes for each session in a checkpoint. A new order costs the sequencer and the matcher one more store each, which was not timed.
A primary of 0.3.0 is sent no owed request. Before level 7, a takeover drops those that were made before it.

**Test.** `GuardStoriesTest` checks random stories against a model. `OwedGuardTest.aSuccessorKeepsAGraceThatTheSessionAlreadyHad` is this case. `PresenceTest` and `ReleasedPresenceTest` cover 0.3.0's nodes.
