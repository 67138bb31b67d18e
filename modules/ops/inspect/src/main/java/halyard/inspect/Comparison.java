package halyard.inspect;

import halyard.engine.StoredState;
import halyard.orders.Era;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * What the replicas of one shard have in common.
 *
 * @param ends the last position of each, or where it was when a difference was found
 * @param difference the first one, if any
 */
public record Comparison(
        List<Replica> replicas, List<Long> ends, @Nullable String difference) {
    /** Where a replica's present block is from. */
    private enum Part {
        FINAL,
        UNCONFIRMED,
        ENDED;

        /** Moves on to the next block. */
        Part after(Blocks blocks) {
            if (this == FINAL && blocks.next()) {
                return FINAL;
            }
            return this != ENDED && blocks.nextUnconfirmed() ? UNCONFIRMED : ENDED;
        }
    }

    /**
     * Compares every byte of their events. One that only ends sooner is behind, not different, unless its journal has
     * further actions that a 'halyard resume' has put others in place of.
     */
    public static Comparison of(List<Replica> replicas) {
        List<Blocks> all = new ArrayList<>();
        try {
            replicas.forEach(replica -> all.add(new Blocks(replica, 0, unused -> {})));
            return compare(replicas, all);
        } finally {
            all.forEach(Blocks::close);
        }
    }

    /** A digest of a replica's events through a mark, for replicas whose folders can't be brought together. */
    public static long digest(Replica replica, Mark through) {
        long[] digest = {0};
        try (var blocks = new Blocks(replica, 0, unused -> {})) {
            through.seek(replica, blocks, () -> digest[0] = StoredState.digestAfter(digest[0], blocks.checksum()));
        }
        return digest[0];
    }

    /** Its site, or its folder if the site is there twice, as with a backup. */
    public static String nameOf(List<Replica> replicas, int index) {
        Replica replica = replicas.get(index);
        boolean twice =
                replicas.stream().filter(each -> each.site() == replica.site()).count() > 1;
        return twice ? replica.folder().toString() : replica.site().toString();
    }

    private static Comparison compare(List<Replica> replicas, List<Blocks> all) {
        Long[] ends = Collections.nCopies(all.size(), 0L).toArray(Long[]::new);
        Part[] parts = Collections.nCopies(all.size(), Part.FINAL).toArray(Part[]::new);
        while (true) {
            Arrays.setAll(parts, i -> parts[i].after(all.get(i)));
            int first = Arrays.asList(parts).indexOf(Part.FINAL);
            if (first < 0) {
                return new Comparison(replicas, List.of(ends), null);
            }
            boolean same = true;
            for (int i = 0; i < all.size(); i++) {
                Blocks blocks = all.get(i);
                boolean differs = i != first && parts[i] != Part.ENDED && !blocks.hasSameBlockAs(all.get(first));
                if (parts[i] == Part.FINAL) {
                    ends[i] = blocks.lastCompletePosition();
                } else if (differs
                        && Era.of(blocks.epoch()) >= Era.of(all.get(first).epoch())) {
                    parts[i] = Part.ENDED; // An ordinary takeover gives up only what was never acked.
                }
                same &= !differs || parts[i] == Part.ENDED;
            }
            if (!same) {
                return new Comparison(replicas, List.of(ends), describe(replicas, all, parts));
            }
        }
    }

    private static String describe(List<Replica> replicas, List<Blocks> all, Part[] parts) {
        var sides = new StringJoiner("; ");
        long position = 0;
        for (int i = 0; i < all.size(); i++) {
            if (parts[i] != Part.ENDED) {
                Blocks blocks = all.get(i);
                position = blocks.position();
                sides.add("%s has block %08x of epoch %d, stamped %s%s"
                        .formatted(
                                nameOf(replicas, i),
                                blocks.checksum(),
                                blocks.epoch(),
                                Cells.time(blocks.timeMicros()),
                                parts[i] == Part.FINAL ? "" : ", which is unconfirmed but may have been acked"));
            }
        }
        return "from position " + position + ": " + sides;
    }
}
