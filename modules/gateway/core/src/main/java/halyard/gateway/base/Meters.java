package halyard.gateway.base;

import halyard.orders.RejectCause;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** What one protocol has answered on one thread, and on its parts' threads, since the process began. Only that thread writes; any may read. */
public final class Meters {
    /** The upper bounds of the latency buckets. One more bucket holds what is past the last. */
    public static final List<Long> LATENCY_BOUNDS_MICROS = List.of(
            500L,
            1_000L,
            2_000L,
            2_500L,
            3_000L,
            3_500L,
            4_000L,
            5_000L,
            6_000L,
            8_000L,
            10_000L,
            15_000L,
            25_000L,
            50_000L,
            70_000L,
            75_000L,
            80_000L,
            100_000L,
            150_000L,
            250_000L,
            500_000L,
            1_000_000L);

    private static final long[] BOUNDS_NS =
            LATENCY_BOUNDS_MICROS.stream().mapToLong(micros -> micros * 1000).toArray();
    private static final long REACH_HOLDS_NS = 2_000_000_000;
    private static final int LATENCY_SUM = 0;
    private static final int UNKNOWNS = 1;
    private static final int SESSIONS = 2;
    private static final int SHARDS_IN_REACH = 3;
    private static final int REACH_SEEN_NS = 4;
    private static final int REJECTS = 5;
    private static final int ACKS = REJECTS + RejectCause.values().length;

    private final AtomicLongArray cells = new AtomicLongArray(ACKS + BOUNDS_NS.length + 1);

    private final List<Meters> parts = new CopyOnWriteArrayList<>();

    /** For another thread, whose counts are added to these. */
    public Meters newPart() {
        var part = new Meters();
        parts.add(part);
        return part;
    }

    /** The acks whose time in the gateway fell in this bucket alone. */
    public long acks(int bucket) {
        return sum(ACKS + bucket);
    }

    public long latencySumMicros() {
        return sum(LATENCY_SUM);
    }

    public long rejects(RejectCause cause) {
        return sum(REJECTS + cause.ordinal());
    }

    public long unknowns() {
        return sum(UNKNOWNS);
    }

    /** Acks and rejects of every kind. */
    public long answers() {
        return IntStream.range(REJECTS, cells.length()).mapToLong(this::sum).sum();
    }

    /** Open now. */
    public long sessions() {
        return sum(SESSIONS);
    }

    /** How many shards' primaries the core, or else each part, can send to. None, if a thread has stopped saying. */
    public long shardsInReach(long nowNs) {
        long own = nowNs - cells.get(REACH_SEEN_NS) > REACH_HOLDS_NS ? 0 : cells.get(SHARDS_IN_REACH);
        return parts.stream().mapToLong(part -> part.shardsInReach(nowNs)).min().orElse(own);
    }

    public void setShardsInReach(int count, long nowNs) {
        cells.setOpaque(SHARDS_IN_REACH, count);
        cells.setOpaque(REACH_SEEN_NS, nowNs);
    }

    public void onAck(long latencyNs) {
        int bucket = 0;
        while (bucket < BOUNDS_NS.length && latencyNs > BOUNDS_NS[bucket]) {
            bucket++;
        }
        add(ACKS + bucket, 1);
        add(LATENCY_SUM, latencyNs / 1000);
    }

    public void onReject(RejectCause cause) {
        add(REJECTS + cause.ordinal(), 1);
    }

    public void onUnknown() {
        add(UNKNOWNS, 1);
    }

    public void addSessions(int change) {
        add(SESSIONS, change);
    }

    private long sum(int cell) {
        long sum = cells.get(cell);
        for (int i = 0; i < parts.size(); i++) {
            sum += parts.get(i).sum(cell);
        }
        return sum;
    }

    private void add(int cell, long amount) {
        cells.setOpaque(cell, cells.getPlain(cell) + amount);
    }
}
