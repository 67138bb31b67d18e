# `resume` said "no effect" of an override that had used up an era

**Found by** reading, while fixing [a failed override that began an era](failed-override-begins-era.md). It has shown only in the simulator.

**How it showed.** The override lapsed or was withdrawn after a replica had asked for the new era's epoch, and before it had won. The command said that it had had no effect, but the next primary's epoch was of that era. Nothing was lost, no site was left out, and no gate was closed.

**Cause.** A promise can't be taken back, so every later epoch is above it. The command read only the stored override.

**Fix.** `OverrideState` carries the promised epoch. The command names the era, and says that clients will hear of a cut that loses nothing. It exits with 5, as unfinished, so 1 always means that nothing has changed. A first fix kept the 1, and so only weakened that promise.

No complete fix can save the era. One replica must promise it first, and the other can be lost or told to withdraw at that moment. An election in the old era beforehand would only move that moment to a step that leaves a site out, which is worse.

Two other ways were weighed, and not built:

- **Let the candidate release its voter.** It may be lost first. The third site then returns and elects in the old era, and the candidate comes back with a promise that only an epoch of the new era passes. It would have to break that promise, though it may have won and written under it. It would help only where both live, as in the test below. Even there it would be the only place where a promise falls. The witness would take the lower one for a rolled-back disk, and a third site that had heard of the higher would still stand above it. That risks a halt or a loss to spare clients a notice, so the proof above covers the rest and this case stays open by choice.
- **Number eras apart from epochs.** Released clients read the era from the epoch.

**Cost.** Four bytes of that answer.

**Test.** `OverrideOfSoundReplicasTest.oneThatIsWithdrawnDuringItsElectionTellsOfTheEraThatFollows` and `ResumptionTest.oneThatIsWithdrawnDuringItsElectionIsUnfinishedAndNamesTheEraThatItUsedUp`.
`OverrideOfSoundReplicasTest.andUsesUpNoEra` shows the era, and is expected to fail.
