package halyard.gateway.reports;

import halyard.gateway.base.AwakeClock;
import halyard.gateway.base.Context;
import halyard.gateway.base.Position;
import halyard.gateway.directory.Instruments;
import halyard.gateway.queries.Queries;
import halyard.gateway.queries.Sequences;
import halyard.gateway.queries.View;
import halyard.gateway.queries.ViewPart;
import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.RejectCause;
import halyard.orders.Sharding;
import halyard.venue.Instrument;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.BitUtil;
import org.agrona.collections.LongArrayList;

/** Each instrument's last sequence number at the live stream's position, for the feed's heartbeats. */
public final class LatestSequences {
    private static final long IDLE_NS = 1_000_000_000;

    private final AwakeClock clock;
    private final Queries queries;
    private final Instruments instruments;
    private final int shard;
    private final int shardCount;
    private final Sequences idle = new Sequences();
    /** For each instrument its sequence, and beside that when it changed. */
    private long[] latest = {};
    /** What a replica said of the time before the stream started, or covered a feed. It is true once the stream reaches its position. */
    private final LongArrayList seed = new LongArrayList();

    private long seedPosition = Long.MAX_VALUE;
    /** The table is true of each instrument that the stream has covered since this position or before. */
    private long seededPosition = Position.NONE;

    private boolean seeding;
    private int[] listed = {};
    private int listedVersion = -1;

    LatestSequences(Context context, Instruments instruments, Queries queries) {
        this.clock = context.clock();
        this.queries = queries;
        shard = queries.replicas.shard;
        shardCount = context.venue().shardCount();
        this.instruments = instruments;
    }

    public void start(long streamPosition) {
        seeding = true;
        seedPosition = Long.MAX_VALUE;
        queries.start(new SeedView(streamPosition));
    }

    public void onSequenced(int instrument, long sequence) {
        if (hasRoomFor(instrument)) {
            latest[2 * instrument] = sequence;
            latest[2 * instrument + 1] = clock.nowNs();
        }
    }

    public void work(long streamPosition) {
        if (seeding && streamPosition >= seedPosition) {
            seeding = false;
            seededPosition = seedPosition;
            for (int i = 0; i < seed.size(); i += 2) {
                int instrument = (int) seed.getLong(i);
                if (hasRoomFor(instrument)) {
                    latest[2 * instrument] = Math.max(latest[2 * instrument], seed.getLong(i + 1));
                }
            }
        }
    }

    /** The reader must be level with the live stream. */
    public void sendIdle(Reader reader) {
        if (reader.wantsOnlyTrades) {
            return;
        }
        long coveredFrom = Objects.requireNonNull(reader.coveredFrom).position();
        if (seededPosition < coveredFrom) {
            if (!seeding) {
                start(coveredFrom);
            }
            return;
        }
        for (int instrument : reader.instruments == null ? listed() : reader.instruments) {
            if (hasRoomFor(instrument) && clock.since(latest[2 * instrument + 1]) >= IDLE_NS) {
                idle.add(instrument, latest[2 * instrument]);
            }
            if (idle.isFull()) {
                flush(reader);
            }
        }
        if (idle.size() > 0) {
            flush(reader);
        }
    }

    private int[] listed() {
        if (listedVersion != instruments.version()) {
            listedVersion = instruments.version();
            listed = instruments.all().stream()
                    .mapToInt(Instrument::id)
                    .filter(id -> Sharding.shardOf(id, shardCount) == shard)
                    .toArray();
        }
        return listed;
    }

    /** Makes room for any instrument that can exist. */
    private boolean hasRoomFor(int instrument) {
        if (instrument >= latest.length / 2 && instrument <= Action.MAX_INSTRUMENT) {
            latest = Arrays.copyOf(latest, 2 * BitUtil.findNextPositivePowerOfTwo(instrument + 1));
        }
        return instrument >= 0 && instrument < latest.length / 2;
    }

    private void flush(Reader reader) {
        reader.client.onFeedHeartbeat(idle);
        idle.clear();
    }

    private final class SeedView extends View {
        private final long streamStart;

        SeedView(long streamStart) {
            super(Scope.noOrders());
            this.streamStart = streamStart;
        }

        @Override
        public void onViewStart(ViewPart part, long position, long historyOffset, ByteReader in) {
            if (position < streamStart) {
                retryLater(); // What happened in between would be missing.
                return;
            }
            seed.clear();
            while (in.hasMore()) {
                seed.addLong(in.readVarLong());
            }
            seedPosition = position;
        }

        @Override
        public void onFailed(RejectCause cause) {
            retryLater();
        }
    }
}
