# Three long checks had gone stale

**Found by** running them. CI runs none of them, and the product had moved on.

| check | cause | fix | test |
| --- | --- | --- | --- |
| `scenario rolling-upgrade` | An edit of `tools/next-release` no longer matched the matcher. | It ends a block after each action. | `tools/next-release --check`, in CI |
| the audit, after `resume` | Its FIX clients took the News that follows a cut for a malformed reject, and logged on again without end. | They accept one after a Logon with HistoryChanged. | `test_fix.py` |
| `scenario aged` | Its spikes send nothing again, so a row that ended as *unknown* had no final answer. That was inferred: no other way to that count leaves the run itself sound. | Such rows are followed up. Each must still get a final answer, and none may be abandoned. The spikes with ordered IDs may have no such row. | `LoadRunTest` |

**A wrong guess.** The first repair of `tools/next-release` ended a block after each group of actions. Groups now depend on how far a replica reads ahead, so the made-up release was not deterministic.
All three replicas raised the divergence alarm within 4 s of the new level, as they should.
