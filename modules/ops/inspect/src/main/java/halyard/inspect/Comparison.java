package halyard.inspect;

import halyard.engine.StoredState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What the replicas of one shard have in common.
 *
 * @param ends the last position of each, or where it was when a difference was found
 * @param difference the first one, if any
 */
public record Comparison(
        List<Replica> replicas, List<Long> ends, @Nullable String difference) {
    /** Compares every byte of their events. One that only ends sooner is behind, not different. */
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
        boolean[] ended = new boolean[all.size()];
        var views = new UnsafeBuffer[all.size()];
        Arrays.setAll(views, unused -> new UnsafeBuffer(0, 0));
        for (int first = 0; first >= 0; ) {
            first = -1;
            boolean same = true;
            for (int i = 0; i < all.size(); i++) {
                Blocks blocks = all.get(i);
                ended[i] = ended[i] || !blocks.next();
                if (!ended[i]) {
                    first = first < 0 ? i : first;
                    views[i].wrap(blocks.buffer(), blocks.block(), blocks.length());
                    same &= i == first || views[i].equals(views[first]);
                    ends[i] = blocks.lastCompletePosition();
                }
            }
            if (!same) {
                return new Comparison(replicas, List.of(ends), describe(replicas, all, ended));
            }
        }
        return new Comparison(replicas, List.of(ends), null);
    }

    private static String describe(List<Replica> replicas, List<Blocks> all, boolean[] ended) {
        var sides = new StringJoiner("; ");
        long position = 0;
        for (int i = 0; i < all.size(); i++) {
            if (!ended[i]) {
                Blocks blocks = all.get(i);
                position = blocks.position();
                sides.add("%s has block %08x of epoch %d, stamped %s"
                        .formatted(
                                nameOf(replicas, i),
                                blocks.checksum(),
                                blocks.epoch(),
                                Cells.time(blocks.timeMicros())));
            }
        }
        return "from position " + position + ": " + sides;
    }
}
