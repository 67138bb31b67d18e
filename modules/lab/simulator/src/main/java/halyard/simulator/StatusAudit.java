package halyard.simulator;

import halyard.client.Subscription;
import halyard.orders.InstrumentStatus;
import halyard.orders.Sharding;
import halyard.orders.StatusChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;

/** What one subscription was told of trading status, to be compared with the history. */
final class StatusAudit {
    private final List<Integer> instruments;
    private final int shardCount;
    // By shard. A feed starts at its cursor or its snapshot.
    private final Map<Integer, Long> starts = new HashMap<>();
    private final Map<Integer, Long> ends = new HashMap<>();
    private final Map<Integer, List<InstrumentStatus>> snapshots = new HashMap<>();
    private final List<StatusChange> heard = new ArrayList<>();

    StatusAudit(Subscription subscription, int shardCount) {
        instruments = subscription.instruments();
        this.shardCount = shardCount;
        subscription.cursors().shards().forEach(cursor -> starts.put(cursor.shard(), cursor.position()));
    }

    void onSnapshot(int shard, long position, List<InstrumentStatus> restricted) {
        starts.put(shard, position);
        snapshots.put(shard, restricted);
    }

    void onChange(StatusChange change) {
        heard.add(change);
    }

    /** Notes how far the feed of each shard has come. */
    void reach(IntToLongFunction feedPositions) {
        starts.keySet().forEach(shard -> ends.put(shard, feedPositions.applyAsLong(shard)));
    }

    /** The history has all the shard's changes up to a position, in order. A call may have ended by itself since it was read. */
    void verify(int shard, List<StatusChange> history, long readThrough, Tally tally) {
        Long start = starts.get(shard);
        if (start == null) {
            return;
        }
        long end = Math.min(readThrough, ends.getOrDefault(shard, start));
        var atStart = new TreeMap<Integer, InstrumentStatus>();
        var due = new ArrayList<StatusChange>();
        for (StatusChange change : history) {
            int instrument = change.instrument();
            if (change.position() > end || !(instruments.isEmpty() || instruments.contains(instrument))) {
                continue;
            }
            if (change.position() > start) {
                due.add(change);
            } else {
                atStart.put(
                        instrument,
                        atStart.getOrDefault(instrument, InstrumentStatus.unrestricted(instrument))
                                .with(change));
            }
        }
        atStart.values().removeIf(status -> status.equals(InstrumentStatus.unrestricted(status.instrument())));
        List<InstrumentStatus> snapshot = snapshots.get(shard);
        if (snapshot != null) {
            requireEqual("a snapshot at " + start, snapshot, List.copyOf(atStart.values()));
            tally.add(Milestone.RESTRICTED_SNAPSHOT, snapshot.isEmpty() ? 0 : 1);
        }
        List<StatusChange> told = heard.stream()
                .filter(change ->
                        Sharding.shardOf(change.instrument(), shardCount) == shard && change.position() <= end)
                .toList();
        requireEqual("a feed from " + start + " to " + end, told, due);
        tally.add(Milestone.STATUS_CHANGE, due.size());
    }

    private static void requireEqual(String what, List<?> told, List<?> due) {
        if (!told.equals(due)) {
            throw new SimulationFailure(what + " had " + told + ", and the history has " + due);
        }
    }
}
