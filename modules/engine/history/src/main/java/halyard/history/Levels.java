package halyard.history;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The index of all but the latest generations. Each hash has a bottom slice, from the start of the log, and at most one
 * middle slice after that, so a lookup reads two pages at any age. It never changes.
 *
 * <p>It follows from the files alone. So a start after a crash, a finished merge and the loss of a file are one case.
 */
final class Levels {
    /** Files that follow each other from the start of the log, for one range of hashes. One from a peer may overlap the last. */
    record Chain(HashRange hashes, List<Run> files) {
        /** The empty span where they end. */
        Span after() {
            return files.isEmpty()
                    ? new Span(0, 0, 0, 0)
                    : files.get(files.size() - 1).span.after();
        }

        long end() {
            return files.isEmpty() ? 0 : files.get(files.size() - 1).end;
        }
    }

    /** Where the blocks are in the stretches that slices name. */
    final Chain tables;

    /** The first of those that reach least far. The tables come before all slices. */
    final Chain shortest;

    /** The files that some lookup needs. */
    final Set<Run> files = new LinkedHashSet<>();

    private final List<Chain> byHash = new ArrayList<>();

    /** Takes slices and tables, which may overlap or leave holes. */
    Levels(List<Run> candidates) {
        tables = chain(HashRange.ALL, ofKind(Run.Kind.TABLE, candidates));
        divide(HashRange.ALL, ofKind(Run.Kind.SLICE, candidates));
        files.addAll(tables.files);
        Chain least = tables;
        for (Chain chain : byHash) {
            files.addAll(chain.files);
            least = chain.end() < least.end() ? chain : least;
        }
        shortest = least;
    }

    /** Every entry before this offset is here. */
    long end() {
        return shortest.end();
    }

    /** The same for one range of hashes. */
    long slicesEnd(HashRange range) {
        return byHash.stream()
                .filter(chain -> chain.hashes.overlaps(range))
                .mapToLong(Chain::end)
                .min()
                .orElse(0);
    }

    Chain slicesFor(long hash) {
        int low = 0;
        for (int high = byHash.size() - 1; low < high; ) {
            int middle = (low + high) >>> 1;
            if (byHash.get(middle).hashes.last() < hash) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return byHash.get(low);
    }

    private static List<Run> ofKind(Run.Kind kind, List<Run> runs) {
        return runs.stream().filter(run -> run.kind == kind).toList();
    }

    private void divide(HashRange range, List<Run> candidates) {
        List<Run> slices = new ArrayList<>();
        boolean hasNarrower = false;
        for (Run slice : candidates) {
            if (slice.hashes.overlaps(range)) {
                slices.add(slice);
                hasNarrower |= slice.hashes.depth() > range.depth();
            }
        }
        if (hasNarrower) {
            divide(range.lowerHalf(), slices);
            divide(range.upperHalf(), slices);
        } else {
            byHash.add(chain(range, slices));
        }
    }

    private static Chain chain(HashRange range, List<Run> candidates) {
        var chain = new Chain(range, new ArrayList<>());
        while (true) {
            Run longest = null;
            for (Run run : candidates) {
                if (run.start <= chain.end() && run.end > chain.end() && (longest == null || run.end > longest.end)) {
                    longest = run;
                }
            }
            if (longest == null) {
                return chain;
            }
            chain.files.add(longest);
        }
    }
}
