package halyard.book.markets;

import halyard.book.memory.Hashing;
import halyard.orders.Control;
import halyard.orders.FeatureLevel;
import halyard.orders.MarketControl.PullQuotes;
import halyard.orders.Notice;
import halyard.orders.Rules;
import halyard.orders.TripLog;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** This shard's trips of protection, and the last that it has obeyed of each other shard's. Gateways carry the difference. */
public final class Trips {
    /** The era is above these, so no number of a lost history is used again. */
    private static final int COUNT_BITS = 40;

    private final Rules rules;
    private final TripLog own = new TripLog();
    private final Map<Integer, PullQuotes> obeyedBySource = new TreeMap<>();
    private long hash;

    public Trips(Rules rules) {
        this.rules = rules;
    }

    /** The last pull from each shard, and then up to so many of its own trips after the given one. */
    public Stream<Control> after(long trip, int most) {
        return Stream.concat(obeyedBySource.values().stream(), own.after(trip).limit(most));
    }

    public Notice.Freeze next(int instrument, long sequence, int account) {
        if (rules.featureLevel() < FeatureLevel.STORED_TRIPS) {
            return new Notice.Freeze(instrument, sequence, account, 0);
        }
        long eraStart = (long) rules.definitions().cuts().latestEra() << COUNT_BITS;
        var freeze = new Notice.Freeze(instrument, sequence, account, Math.max(own.last(), eraStart) + 1);
        add(freeze);
        return freeze;
    }

    public void add(Notice.Freeze freeze) {
        Notice.Freeze dropped = own.add(freeze);
        hash += Hashing.hash(freeze) - (dropped == null ? 0 : Hashing.hash(dropped));
    }

    /** Returns false if it has obeyed that trip already. */
    public boolean obey(PullQuotes pull) {
        if (pull.trip() == 0) {
            return true;
        }
        PullQuotes last = obeyedBySource.get(pull.source());
        if (last != null && last.trip() >= pull.trip()) {
            return false;
        }
        obeyedBySource.put(pull.source(), pull);
        hash += Hashing.hash(pull) - (last == null ? 0 : Hashing.hash(last));
        return true;
    }

    public long hash() {
        return hash;
    }
}
