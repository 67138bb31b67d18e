package halyard.orders;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An immutable set of accounts, as rising ranges that neither overlap nor touch. */
public final class AccountRanges {
    public static final AccountRanges NONE = new AccountRanges(List.of());

    /** In place of an account, this asks for the open orders of the asking session, in all accounts. An instrument then stands for its whole shard. */
    public static final int OWN_SESSION = -1;

    /** Both ends are in it. */
    public record Range(int first, int last) {
        public Range {
            if (first < 1 || last < first) {
                throw new IllegalArgumentException("a range of accounts must start at 1 or above, and not be empty");
            }
        }

        public Range spanning(Range other) {
            return new Range(Math.min(first, other.first), Math.max(last, other.last));
        }

        @Override
        public String toString() {
            return first + "-" + last;
        }
    }

    private final List<Range> ranges;

    // The same for the order path.
    private final int[] firsts;
    private final int[] lasts;

    private AccountRanges(List<Range> ranges) {
        this.ranges = List.copyOf(ranges);
        firsts = ranges.stream().mapToInt(Range::first).toArray();
        lasts = ranges.stream().mapToInt(Range::last).toArray();
    }

    public static AccountRanges of(int first, int last) {
        return new AccountRanges(List.of(new Range(first, last)));
    }

    /** They may overlap, and come in any order. */
    public static AccountRanges of(Collection<Range> ranges) {
        var merged = new ArrayList<Range>();
        for (Range range :
                ranges.stream().sorted(Comparator.comparingInt(Range::first)).toList()) {
            int end = merged.size() - 1;
            if (end >= 0 && range.first - 1 <= merged.get(end).last) {
                merged.set(end, merged.get(end).spanning(range));
            } else {
                merged.add(range);
            }
        }
        return new AccountRanges(merged);
    }

    public List<Range> ranges() {
        return ranges;
    }

    /** 1 if there is none. */
    public int lowest() {
        return ranges.isEmpty() ? 1 : firsts[0];
    }

    /** 0 if there is none. */
    public int highest() {
        return ranges.isEmpty() ? 0 : lasts[lasts.length - 1];
    }

    public boolean contains(int account) {
        int found = Arrays.binarySearch(firsts, account);
        int below = found >= 0 ? found : -found - 2;
        return below >= 0 && account <= lasts[below];
    }

    public AccountRanges with(Range more) {
        return of(Stream.concat(ranges.stream(), Stream.of(more)).toList());
    }

    public AccountRanges without(AccountRanges others) {
        var left = new ArrayList<Range>();
        for (Range range : ranges) {
            long from = range.first;
            for (Range other : others.ranges) {
                if (other.last >= from && other.first <= range.last) {
                    if (other.first > from) {
                        left.add(new Range((int) from, other.first - 1));
                    }
                    from = other.last + 1L;
                }
            }
            if (from <= range.last) {
                left.add(new Range((int) from, range.last));
            }
        }
        return new AccountRanges(left);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof AccountRanges accounts && ranges.equals(accounts.ranges);
    }

    @Override
    public int hashCode() {
        return ranges.hashCode();
    }

    @Override
    public String toString() {
        return ranges.isEmpty() ? "none" : ranges.stream().map(Range::toString).collect(Collectors.joining(","));
    }
}
