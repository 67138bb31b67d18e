package halyard.orders;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Each account's latest numbered trip on one shard. A pull for it does all that one for an earlier trip would. */
public final class TripLog {
    public static final int MAX_IN_A_MESSAGE = 256;

    /** As many as can have a protection at once. */
    private static final int MAX_ACCOUNTS = 100_000;

    private final TreeMap<Long, Notice.Freeze> byNumber = new TreeMap<>();
    private final Map<Integer, Notice.Freeze> byAccount = new HashMap<>();

    /** Takes them in any order. Returns the one that it lets go for this, if any. */
    public Notice.@Nullable Freeze add(Notice.Freeze freeze) {
        Notice.Freeze known = byAccount.get(freeze.account());
        if (known != null && known.trip() >= freeze.trip()) {
            return freeze;
        }
        byAccount.put(freeze.account(), freeze);
        byNumber.put(freeze.trip(), freeze);
        if (known != null) {
            return byNumber.remove(known.trip());
        }
        return byNumber.size() > MAX_ACCOUNTS ? dropOldest() : null;
    }

    public void dropThrough(long trip) {
        while (!byNumber.isEmpty() && byNumber.firstKey() <= trip) {
            dropOldest();
        }
    }

    /** 0 if the account has none. */
    public long latestOf(int account) {
        Notice.Freeze freeze = byAccount.isEmpty() ? null : byAccount.get(account);
        return freeze == null ? 0 : freeze.trip();
    }

    /** 0 if it is empty. */
    public long last() {
        return byNumber.isEmpty() ? 0 : byNumber.lastKey();
    }

    /** Oldest first. A stream of the map's tail would count it all first. */
    public Stream<Notice.Freeze> after(long trip) {
        return Stream.iterate(byNumber.higherEntry(trip), next -> next != null, at -> byNumber.higherEntry(at.getKey()))
                .map(Map.Entry::getValue);
    }

    private Notice.Freeze dropOldest() {
        Notice.Freeze oldest = byNumber.pollFirstEntry().getValue();
        byAccount.remove(oldest.account());
        return oldest;
    }
}
