# Two overlapping `instrument limits` lifted each other's limit

## Found by

The model tester of storage. A model that read the code found the missing read barrier.

## How it showed

A size limit and a band, set at the same moment, both exited with 0, and in 13 pairs of 16 one was gone.

## Cause

The command read the limits, filled in what was left out, and journaled all three with no check. It resent that reading through a takeover, and could
take it from a deposed primary. `end-of-day` read its day in the same way.

## Fix

Every reading of the rules waits for a read barrier. Limits and listings go in the new message `ChangeRulesIf`, with a hash of the rules as read. The
primary waits until it has matched all earlier settings, and journals the command only if the hash still holds. Otherwise the command reads and tries
again, for up to 15 s. Halts and blocks depend on no reading, and are never refused so.

Journaling only the given fields would have needed a new kind of entry, and would not have covered listings.

## Cost

One new message in the shard protocol, and one more round trip between sites for each reading. A command can wait one round trip behind another's
check. The times were not measured.

## Test

`RuleChangesTest.ofTwoChangesThatWereMadeFromOneReadingOnlyTheFirstIsJournaled`, and in `OperatorCommandsTest`,
`limitsThatAreSetAtTheSameMomentAllHold` and `aReplicaThatLagsWithoutKnowingItGivesNoRulesAndDoesNotPassForCurrent`.
