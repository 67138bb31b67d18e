# A shorter CI, with fewer chance failures

## The problem

`.ci/run` took 28 minutes on 32 idle cores: about 9 for the modules before `cli`, 13 for `cli`, and 5 for the four checks after Maven. Most cores were idle throughout. The linters of the Python code take 10 s.
Two tests had also failed once each, and spoiled a whole run.

The figures below come from single classes and modules on a machine with a load of 20 to 150, so they show proportions only.

## Where the time went

| what | cause | change | result |
| --- | --- | --- | --- |
| `JournalCommandTest` and the other cluster tests that judge no time | Each cluster was sized for 32 cores. It touched 9 GB of heap, and warmed up for as long as 20 s. | Their JVMs are told that there are 8 cores. | 182 s to 86 s |
| the same | Two ran at once. | One for each 8 cores and 15 GB, and at most four. | Three took 37 GB at the peak. |
| `ReleasedVenueTest` | Its eight clusters ran in turn, for 280 s, and a class is the unit that a JVM takes. | Three are now `ReleasedUpgradeTest`, and both classes start first. | Five in turn. |
| `ClusterCommandsTest` | Two of its tests send no load, but warmed up at every start. | They skip it, and still run alone. The demo still warms up. | 46 s each |
| `book`, `replica`, `inspect`, `web`, `simulator` | Maven starts a module only after the tests of those that it depends on, and these five form a chain. | Three to six JVMs each. | `web`: 299 s of classes in 85 s. The first three: about 90 s in 40 s each, compiling included. |
| the Python tests, the console's, `halyard costs`, the release archive | They ran in turn. | `.ci/step` runs them side by side, on separate ports. | The longest alone counts. |

The warm-up of real nodes is still run by the demo, `DialectsTest`, `ScenarioCommandTest` and `.ci/release`.

## Not chosen

| option | why not |
| --- | --- |
| Compile everything, then run all modules' tests at once | Maven 3.8 can then find the sibling modules only in the user's own repository. |
| Let the tests that judge time share the machine | Their takeover timeout is 120 ms, and they would fail by chance. |
| Size the clusters for fewer than 8 cores | They would lose their feed nodes, and get a longer takeover timeout, so they would test less. |
| More JVMs in every module | `runtime`, `relay` and `load` use real clocks, and are short. |

**Wrong guesses.** `ReleasedVenueTest` seemed slow for its warm-up, but the stored venues have none. Much of its time is the wait for a quiet session to save its cursors, and the start of fifteen processes that touch 14 GB.
A sum of resident sizes suggested 21 GB for a small cluster, because ZGC maps its heap three times. The proportional sizes add up to the truth.

## Ports

`SecureLinksTest` asked the kernel for a port, freed it, and listened on it later. A test of another module was given the same one meanwhile. Five helpers did that.

Java tests now use `FreePorts`, which hands out blocks below the kernel's own range, and whose claims hold across processes. The `runtime` module lies below it, so its `TestLoop` keeps the port bound without listening.
The Python tests take ports from 24,000 to 32,000, and the console's from 20,000 to 24,000.

A node's warm-up and `halyard floor` still pick and free their ports, and try again after a collision. The load generator's rehearsal warns and goes on.

## The end of file in `UnsentIdsTest`

The test opens 1,024 sessions in one pipeline, and sent a replace and a cancel right behind them. A gateway spares the first 1,024 requests of a batch, so the replace was the first that it could shed.
If it had taken 1.5 s to get there, it also closed the connection, as [the limits](../docs/sessions.md#reject-causes) say, and the cancel had no answer. On a busy machine the test took 1 s.

With `-Xint` it failed so in three runs of three. It now sends the two after it has read the other answers, and passed three of three. It also checks that the reject is for want of a session, since a shed replace had the same status.

## Four mutants that had come to survive

CI only checks that each mutant still applies. A run of them found four whose named tests passed without the rule.

| mutant | why its test missed it | now |
| --- | --- | --- |
| `aReplayReadsItsNewReadersTopics` | The first replay was over before the second session's logon was. | The replica holds a page back meanwhile. |
| `aSequencedIdIsNeverRejected` | The core looked up every twin, so it rejected none. | 600 cancels share one ID. |
| `aSilenceIsDatedBackOnlyByALaterPause` | Not traced. | `AwakeClockTest` |
| `aPrimarysPauseIsNoAbsence` | Not traced. | `GuardsTest` |
