# A slice that bad memory made wrong was copied to a peer

**Found by** reading, by the model that let replicas [copy the index](../rebuild.md#the-index-from-a-peer). It has shown only in the simulator.

**How it showed.** One of South's slices had wrong hashes under good checksums. North lost its own, and took South's. Both would then have taken a used ID for a new one. Wrong ranges spread in the same way.

**Cause.** A copy was checked only against its own checksums. Replicas cut their files at different offsets, so the bytes can't be compared.

**Fix.** From level 7 a copy is used only once the other peer has borne it out. If that one differs, the replica says so, takes no more of that kind, and indexes its log.

- For a slice or table, the other peer gives an `IndexDigest` of the same hashes and stretches, which doesn't depend on the cuts. A thin entry doesn't say on which side of a cut it lies, so it reads the partial stretch at each end from its log (`FileEdges`).
- For the ranges, it gives the digest and end of its own stored ones. The copy rules out no ID until the log has brought it to that offset, where the digests must be equal. If the copy is the later of the two, the peers change roles.

A first fix took the source's word for the ranges, for those ends, and whenever the other peer couldn't answer.

**Not covered.** The replica that made a wrong slice still uses it. That shows only when a peer asks for a copy.

**Cost.** While the other peer is away, has lost its archive or lacks the same part, as after `recover`, a replica rebuilds from its log. That takes over 50 hours for each year, during which it leads only if no peer can. It tries the copy again meanwhile, for at most a ninth of the time.
Ranges are copied only if all three have the same layout. Both replicas read a slice's entries once more for each copy; that time is not measured.

**Test.** `IndexCopyTest`: `aSliceThatBadMemoryMadeWrongIsNotTaken` and the cases after it. `IndexOpinionTest`.
