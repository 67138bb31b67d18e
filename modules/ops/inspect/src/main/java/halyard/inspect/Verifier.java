package halyard.inspect;

import halyard.engine.StoredState;
import halyard.events.EventBlock;
import halyard.history.IndexSpotCheck;
import halyard.history.StoredHistory;
import halyard.history.StoredIndex;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Reads all that a replica needs of its folder, and checks that the parts agree with each other. */
public final class Verifier {
    /** What was found. {@code end} is the last whole group in the history. */
    public record Report(
            Replica replica,
            Mark end,
            long actions,
            long fills,
            long checkpointPosition,
            long journalBytes,
            boolean incomplete,
            VerifiedPrefix verified,
            List<String> findings) {}

    private record Checkpoint(long position, long historyOffset, long eventDigest) {}

    static final String OTHER_INDEX = "the ID index is of other events than the history's. Stop the engine and delete"
            + " history/ids-* and history/ranges, which it then rebuilds";

    private static final int MAX_FINDINGS = 20;
    private static final String OTHER_HISTORY = "the history is not the one that the checkpoint was made from";

    private final Replica replica;
    private final StoredHistory history;
    private final List<String> findings = new ArrayList<>();
    private final EventOrder order;
    private final Map<String, Long> leftOut;
    private VerifiedPrefix verified;
    private Checkpoint checkpoint = new Checkpoint(0, 0, 0);
    private long journalBytes;
    private boolean incomplete;
    private boolean unfetched;

    private Verifier(Replica replica, StoredHistory history, VerifiedPrefix known, Map<String, Long> leftOut) {
        this.leftOut = leftOut;
        verified = known;
        order = new EventOrder(this::report, known.counts());
        this.replica = replica;
        this.history = history;
    }

    /** Throws {@link UnfetchedException} if it finds no damage, but the history is not all there yet. */
    public static Report verify(Replica replica) {
        return verifyAfter(replica, VerifiedPrefix.NONE, Map.of());
    }

    /**
     * Checks that the later events go on from the known ones, and that all files of those are intact or left out.
     *
     * @param leftOut the sizes of such files, by path
     */
    static Report verifyAfter(Replica replica, VerifiedPrefix known, Map<String, Long> leftOut) {
        try (var disk = new ReadOnlyDisk(replica.folder());
                var history = new StoredHistory(disk.history())) {
            return new Verifier(replica, history, known, leftOut).verify();
        }
    }

    private Report verify() {
        // The journal goes first, since a running replica soon reuses it.
        try {
            Replay.retrying(this::checkJournal).ifPresent(this::report);
        } catch (DamageException e) {
            report(e.finding);
        }
        checkKnownEvents();
        var spots = new IndexSpotCheck(history.index());
        checkHistory(spots);
        if (spots.hasMissed() && findings.isEmpty()) {
            report(OTHER_INDEX);
        }
        history.badHeaders().forEach(name -> report("history/" + name + " has a damaged header"));
        history.badArchivedFiles().stream()
                .filter(name -> !leftOut.containsKey("history/" + name))
                .filter(name -> findings.stream().noneMatch(finding -> finding.contains(name)))
                .forEach(name -> report("history/" + name + " is damaged or missing"));
        StoredIndex index = history.index();
        index.files().forEach(name -> checkIndexFile(index, name));
        if (unfetched && findings.isEmpty()) {
            throw new UnfetchedException(replica);
        }
        return new Report(
                replica,
                new Mark(replica.shard(), order.epoch(), order.position()),
                order.actions(),
                order.fills(),
                checkpoint.position,
                journalBytes,
                incomplete,
                verified,
                findings);
    }

    /** Matching the journal from the checkpoint must give the very bytes that the history has. */
    private Optional<String> checkJournal() {
        try (var replay = new Replay(replica)) {
            StoredState state = replay.state;
            checkpoint = new Checkpoint(state.position(), state.historyOffset(), state.eventDigest());
            journalBytes = replay.end() - state.anchor().offset();
            incomplete = replay.journal.isIncomplete();
            if (replay.journal.hasDiverged()) {
                return Optional.of("its replica raised a divergence alarm");
            }
            history.refresh();
            while (replay.nextFinal(history)) {}
            if (replay.contradictedPosition() != 0) {
                throw replica.damage(
                        "the journal and the history disagree from position " + replay.contradictedPosition());
            }
            return Optional.empty();
        }
    }

    private void checkKnownEvents() {
        long offset = history.firstBreakBefore(verified.end(), name -> leftOut.getOrDefault("history/" + name, 0L));
        if (offset >= 0) {
            report(Blocks.describeDamage(history, offset));
        }
    }

    private void checkHistory(IndexSpotCheck spots) {
        if (checkpoint.historyOffset == verified.end() && checkpoint.eventDigest != verified.digest()) {
            report(OTHER_HISTORY);
        }
        long digest = verified.digest();
        boolean whole = true;
        long offset = verified.end();
        while (offset < Math.max(history.end(), checkpoint.historyOffset)) {
            int block = history.find(offset);
            if (block >= 0) {
                order.check(history.buffer(), block);
                spots.onBlock(history.buffer(), block, offset);
                digest = StoredState.digestAfter(digest, EventBlock.checksum(history.buffer(), block));
                long start = offset;
                offset += EventBlock.length(history.buffer(), block);
                boolean atCheckpoint = start < checkpoint.historyOffset && offset >= checkpoint.historyOffset;
                if (whole && atCheckpoint && digest != checkpoint.eventDigest) {
                    report(OTHER_HISTORY);
                }
                if (atCheckpoint) {
                    verified = new VerifiedPrefix(
                            offset, start, EventBlock.checksum(history.buffer(), block), digest, order.counts());
                }
            } else if (offset >= checkpoint.historyOffset && history.endsWithinBlock(offset)) {
                return;
            } else {
                if (history.isStillToFetch(offset)) {
                    unfetched = true;
                } else {
                    report(Blocks.describeDamage(history, offset) + ", after position " + order.position());
                }
                whole = false;
                order.skip();
                offset = history.nextFileAfter(offset);
                if (offset >= history.end()) {
                    return;
                }
            }
        }
    }

    private void checkIndexFile(StoredIndex index, String name) {
        try {
            if (!index.isIntact(name)) {
                report("history/" + name + " is damaged");
            }
        } catch (UncheckedIOException e) {
            if (!ReadOnlyFile.isGone(e)) {
                throw e;
            }
        }
    }

    private void report(String finding) {
        if (findings.size() <= MAX_FINDINGS) {
            findings.add(findings.size() < MAX_FINDINGS ? finding : "and more");
        }
    }
}
