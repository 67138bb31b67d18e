package halyard.load;

import halyard.flow.FlowSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.concurrent.ringbuffer.RingBuffer;
import org.jspecify.annotations.Nullable;

/** A {@link Feeder} for each part of a flow, each with its own queue to every sending thread. */
final class Feeders {
    private static final int LEAST_QUEUE_BYTES = 1 << 23;

    private final List<Feeder> feeders = new ArrayList<>();
    private final List<RingBuffer[]> queues = new ArrayList<>();

    Feeders(LoadSettings settings, List<FlowSource> parts, Seats seats, int threads) {
        int bytes = Math.max(LEAST_QUEUE_BYTES, Integer.highestOneBit(settings.readAheadBytes / threads));
        for (FlowSource part : parts) {
            RingBuffer[] own = Rings.create(threads, bytes / Integer.highestOneBit(parts.size()));
            queues.add(own);
            feeders.add(new Feeder(settings, part, seats, own));
        }
    }

    List<Feeder> each() {
        return feeders;
    }

    RingBuffer[] queuesOf(int thread) {
        return queues.stream().map(own -> own[thread]).toArray(RingBuffer[]::new);
    }

    boolean arePrimed() {
        return feeders.stream().allMatch(Feeder::isPrimed);
    }

    boolean areFinished() {
        return feeders.stream().allMatch(Feeder::isFinished);
    }

    long queued() {
        return feeders.stream().mapToLong(Feeder::queued).sum();
    }

    long malformed() {
        return feeders.stream().mapToLong(Feeder::malformed).sum();
    }

    @Nullable
    Throwable failure() {
        return feeders.stream()
                .map(Feeder::failure)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }
}
