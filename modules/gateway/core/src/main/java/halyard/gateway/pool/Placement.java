package halyard.gateway.pool;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Gives each key one worker. The first keys fill the workers in turn, since each busy thread costs wake-ups and packets
 * however little it carries. Later ones, and all that come to a busy pool, get the least busy. A spare worker
 * gets only keys that come to a busy pool whose other workers have all been filled. Safe from any thread.
 */
public final class Placement<W> {
    /** By then nothing that a closed connection left waiting can still be sent, but cancels. */
    static final long LINGER_NS = 10_000_000_000L;

    private static final long SAMPLE_NS = 1_000_000_000;

    /** Keys that come while a sample has so many may be a lost site's, and bring a storm. They need every worker. */
    static final long BUSY_ANSWERS = 5_000;

    private final class Load {
        final W worker;
        final LongSupplier answers;
        long sampledAnswers;
        long recentAnswers;
        int keys;

        Load(W worker, LongSupplier answers) {
            this.worker = worker;
            this.answers = answers;
        }

        /** A key that has only just come has sent nothing, so each also counts as an average one. */
        long weight() {
            return recentAnswers + keys * answersOfAKey;
        }
    }

    private final class Place {
        final Load load;
        int holders;

        Place(Load load) {
            this.load = load;
            load.keys++;
        }
    }

    private final List<Load> loads = new ArrayList<>();
    private final Map<Long, Place> places = new HashMap<>();
    private final Map<Long, Place> keptForGood = new HashMap<>();
    /** Since when each key has had no holder. */
    private final Map<Long, Long> unheld = new HashMap<>();

    private final int keysTogether;
    private long answersOfAKey = 1;
    private boolean isBusy;
    private long nextSampleNs;

    /** A worker gets so many keys before the next gets any. */
    public Placement(int keysTogether) {
        this.keysTogether = keysTogether;
    }

    /** {@code answers} counts the actions that the worker has ever answered. */
    public synchronized void add(W worker, LongSupplier answers) {
        loads.add(new Load(worker, answers));
    }

    /** Returns the key's worker. If that is the asker, it holds the key until it {@linkplain #release releases} it. */
    synchronized W claim(long key, W asker, long nowNs) {
        if (loads.isEmpty()) {
            return asker;
        }
        Place place = places.computeIfAbsent(key, absent -> new Place(choose()));
        unheld.remove(key);
        if (place.load.worker.equals(asker)) {
            place.holders++;
        } else if (place.holders == 0) {
            unheld.put(key, nowNs);
        }
        return place.load.worker;
    }

    /** For a key that stands for many dear connections. It keeps its worker for good, and avoids those that fill first. */
    synchronized W claimForGood(long key, W asker) {
        if (loads.isEmpty()) {
            return asker;
        }
        return keptForGood.computeIfAbsent(key, absent -> new Place(lastOfTheLeastBusy())).load.worker;
    }

    synchronized void release(long key, long nowNs) {
        if (!loads.isEmpty() && --Objects.requireNonNull(places.get(key)).holders == 0) {
            unheld.put(key, nowNs);
        }
    }

    /** Call it now and then. */
    public synchronized void sampleIfDue(long nowNs) {
        if (nowNs >= nextSampleNs) {
            nextSampleNs = nowNs + SAMPLE_NS;
            sample(nowNs);
        }
    }

    synchronized void sample(long nowNs) {
        unheld.entrySet().removeIf(since -> {
            boolean expired = nowNs - since.getValue() > LINGER_NS;
            if (expired) {
                Objects.requireNonNull(places.remove(since.getKey())).load.keys--;
            }
            return expired;
        });
        long total = 0;
        for (Load load : loads) {
            long answers = load.answers.getAsLong();
            load.recentAnswers = answers - load.sampledAnswers;
            load.sampledAnswers = answers;
            total += load.recentAnswers;
        }
        isBusy = total >= BUSY_ANSWERS;
        answersOfAKey = Math.max(1, total / Math.max(1, places.size() + keptForGood.size()));
    }

    private Load choose() {
        Optional<Load> unfilled =
                usualLoads().stream().filter(load -> load.keys < keysTogether).findFirst();
        if (unfilled.isPresent() && !isBusy) {
            return unfilled.get();
        }
        return Collections.min(
                isBusy && unfilled.isEmpty() ? loads : usualLoads(), Comparator.comparingLong(Load::weight));
    }

    private List<Load> usualLoads() {
        return loads.subList(0, PoolSize.usualOf(loads.size()));
    }

    private Load lastOfTheLeastBusy() {
        return usualLoads().stream()
                .reduce((best, next) -> next.weight() <= best.weight() ? next : best)
                .orElseThrow();
    }
}
