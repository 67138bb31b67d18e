# Fuzzing, and a second reading of storage

The simulator sends only what the real encoders write, and runs each worker task in one step. So it can't show what
malformed bytes do, and seldom shows a race between a task and its loop. All three replicas match the same input, so one
action that crashes a matcher would stop the shard for good.

## How

The targets use Jazzer, and are in `modules/lab/fuzz`. Jazzer instruments every class in its JVM, which would upset the tests
that count garbage, so they have a module of their own. The ordinary build replays the seeds and past findings. To fuzz
one target for a minute:

```sh
JAZZER_FUZZ=1 mvn -pl modules/lab/fuzz -am -Dquick test -Dtest='DataFolderFuzzTest#history' -Dsurefire.failIfNoSpecifiedTests=false
```

A finding is saved under `modules/lab/fuzz/src/test/resources`, where it becomes a test. Seeds are made by the real encoders,
so they can't go stale.

The port and folder targets run three real replicas and a gateway on the fake runtime. After each input, an honest
client must get an ack, and all three replicas must serve with the same state. A port target keeps a venue for 50 inputs,
so a finding that needs several of them may not replay alone.

For the links that a node dials, `GarblingLoop` changes, cuts, repeats or drops frames on their way from a real server. Made-up frames
would seldom name a request that is open.

## Runs

These are the last runs, after the fixes below, each on one core of a busy machine. None found anything.

| target | input | what must hold besides | seconds | executions |
| --- | --- | --- | --- | --- |
| `ClientPortFuzzTest` | frames to a gateway | a close says why | 60 | 45,207 |
| `ReplicaPortFuzzTest` | gateway, operator and copy frames to the primary | IDs reach the client as valid text; no false alarm of damage | 60 | 36,744 |
| `PeerPortFuzzTest` | peer frames to a backup | a malformed frame closes the link | 45 | 16,975 |
| `DataFolderFuzzTest#journalAndState` | writes, cuts and deletions in one replica's files | old IDs get their first position | 60 | 2,859 |
| `DataFolderFuzzTest#history` | the same | the same | 60 | 2,906 |
| `DataFolderFuzzTest#anyFile` | the same, in many files at once | the same | 40 | 2,946 |
| `DialledLinkFuzzTest`, gateway | a replica's frames | | 40 | 12,262 |
| `DialledLinkFuzzTest`, search for reports | a replica's frames, with NoReports | | 60 | 5,107 |
| `DialledLinkFuzzTest`, replica | a peer's checkpoint, history and repairs | | 40 | 3,930 |
| `DialledLinkFuzzTest`, client | a gateway's frames | its cursors can be saved | 40 | 15,888 |
| `CheckpointFuzzTest` | records behind a right checksum | loaded, or ignored | 45 | 445,509 |
| `MatchingFuzzTest` | well-formed actions | the events read back equal the reference book's | 45 | 207,240 |
| `CodecFuzzTest`, events | any bytes | read within bounds, or called malformed | 45 | 1,007,532 |
| `CodecFuzzTest`, IDs | any bytes, as text and as packed form | valid texts survive a round trip | 45 | 603,218 |

The first two folder runs had only short seeds, and the fuzzer kept to 12 bytes, which is one or two edits. A seed that
edits every file was added before the third.

## Findings

| found by | what | fix |
| --- | --- | --- |
| reading, then the fuzzer in about 4,200 executions | A replica took any packed bytes as an ID. They were journaled, and a gateway sent a client control characters. | A Submit's IDs must unpack to a valid text. |
| reading, then the fuzzer in about 10 | A peer's status with an unknown code was stored, and stopped the replica when a later turn read the field. | The codes are checked on arrival, and the link is dropped. |
| reading, then the fuzzer in about 100 | A checkpoint with a report number of 0 kept the replica from starting. It needs a right checksum, so only a bug could write it. | It is ignored like any other malformed checkpoint. |
| reading, then a test with a 2-second write | Adopting a checkpoint freed every old segment, and one thread closed the file that another was still writing. The replica stopped. | A segment is kept while a write to it is under way. |
| reading, then a test with a failed sync | A restart read a promise from the page cache and called it durable. A power cut then took it back. | The state file is synced when it is opened, as segments already were. |
| 22 of the 132 seeds for dialled links | A short frame, a wrong length or an unknown code stopped a gateway, a copying replica or the client. | Each frame is measured first (`ReplicaFrames`, `GatewayFrames`), and a gateway reads an answer through before it passes any on. |
| one more of those seeds | A history copy ignored events at the wrong offset, and then stood still. | It ends, and is tried again. |

One finding was the test's fault: it looked for the closed link after 2 ms, on a link from North to West.

## Left out

- **A peer that lies.** Replicas believe a well-formed status, and the target leaves those out. Nothing authenticates a
  link to a replica but the venue's ID, so its port must be on a private network.
- **Two packed forms of one text.** A replica checks that an ID has a valid text, not that it is the form a gateway would
  choose. That would mean packing it again on the primary's thread, and only a broken gateway could send another form.
- **History files and journal batches with a right checksum and wrong contents.** The edits don't mend checksums.
- **Live events with a right checksum and wrong contents** stop a gateway. Only a replica's bug could make them, and reading each block
  twice would be paid for by every ack.
