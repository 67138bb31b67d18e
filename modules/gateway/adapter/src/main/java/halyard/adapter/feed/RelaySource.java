package halyard.adapter.feed;

import halyard.gateway.base.Position;
import halyard.gateway.feed.ShardFeed;
import halyard.gateway.queries.Sequences;
import halyard.gateway.queries.ViewPart;
import halyard.gateway.reports.FeedUpdate;
import halyard.gateway.session.GatewayCore;
import halyard.orders.ByteReader;
import halyard.orders.Control;
import halyard.orders.FeatureLevel;
import halyard.orders.FeedNotice;
import halyard.orders.InstrumentStatus;
import halyard.orders.MarketPhase;
import halyard.orders.OpenOrder;
import halyard.orders.Setting;
import halyard.orders.Sharding;
import halyard.orders.Side;
import halyard.orders.StatusChange;
import halyard.runtime.Address;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/** Takes the whole feed from another feed node's {@link RelayServer}. It ends once that node fails it. */
final class RelaySource implements FeedSource, LinkHandler {
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(1);
    private static final int CHECKS_FOR_A_SNAPSHOT = 4;
    private static final RelayFrame[] KINDS = RelayFrame.values();
    private static final Side[] SIDES = Side.values();

    private final GatewayCore core;
    private final List<ShardFeed> shards;
    private final Link link;
    private final ByteReader in = new ByteReader();
    private final ViewPart part = new ViewPart();
    private final FeedUpdate update = new FeedUpdate();
    private final long[] positions;
    private final int[] definitions;
    /** Where the replicas were at the last check. */
    private final long[] owed;

    private long checkNs;
    private int checksWithoutSnapshot;
    private boolean hasHeard;
    private boolean hasEnded;

    RelaySource(GatewayCore core, List<ShardFeed> shards, Address address) {
        this.core = core;
        this.shards = shards;
        positions = new long[shards.size()];
        Arrays.fill(positions, Position.NONE);
        owed = positions.clone();
        definitions = new int[shards.size()];
        checkNs = core.awakeNs() + 2 * PATIENCE_NS;
        link = core.context.loop().connect(address, RelayFrame.MAX_LENGTH, this);
    }

    @Override
    public void work() {
        if (core.awakeNs() < checkNs) {
            return;
        }
        checkNs = core.awakeNs() + PATIENCE_NS;
        hasEnded |= !hasHeard;
        hasHeard = false;
        boolean awaitsSnapshot = false;
        for (int shard = 0; shard < positions.length; shard++) {
            awaitsSnapshot |= positions[shard] == Position.NONE && core.canReach(shard);
            hasEnded |= positions[shard] < owed[shard];
            owed[shard] = positions[shard] == Position.NONE ? Position.NONE : core.shards[shard].streamPosition();
        }
        checksWithoutSnapshot = awaitsSnapshot ? checksWithoutSnapshot + 1 : 0;
        hasEnded |= checksWithoutSnapshot >= CHECKS_FOR_A_SNAPSHOT;
    }

    @Override
    public long position(int shard) {
        return positions[shard];
    }

    @Override
    public int definitions(int shard) {
        return definitions[shard];
    }

    @Override
    public boolean hasEnded() {
        return hasEnded;
    }

    @Override
    public void close() {
        link.close();
    }

    @Override
    public void onClosed(Link from) {
        hasEnded = true;
    }

    @Override
    public void onFrame(Link from, DirectBuffer frame, int length) {
        switch (ByteReader.constant(KINDS, in.wrap(frame, 0, length).readByte())) {
            case LEVEL -> {
                if (in.readVarInt() != FeatureLevel.CURRENT) {
                    link.close();
                }
            }
            case SNAPSHOT -> readSnapshot();
            case STATUSES -> shards.get(in.readVarInt()).onSnapshotStatuses(InstrumentStatus.readAll(in));
            case UPDATE -> shardOf(update.read(in).instrument()).onUpdate(update);
            case NOTICE -> {
                FeedNotice notice = RelayedNotices.read(in);
                shardOf(notice.instrument()).onNotice(notice);
            }
            case STATUS_CHANGE -> {
                var change = new StatusChange(
                        in.readVarLong(),
                        in.readVarInt(),
                        in.readVarLong(),
                        (Setting) Control.read(in),
                        ByteReader.constant(MarketPhase.values(), in.readVarInt()));
                shardOf(change.instrument()).onStatusChange(change);
            }
            case IDLE -> shardOf(readSequences().instrument(0)).onIdle(part.sequences);
            case POSITIONS -> {
                hasHeard = true;
                for (int shard = 0; shard < positions.length; shard++) {
                    positions[shard] = in.readVarLong() - 1;
                    definitions[shard] = in.readVarInt();
                }
            }
        }
    }

    private void readSnapshot() {
        checksWithoutSnapshot = 0;
        part.shard = in.readVarInt();
        part.position = in.readVarLong();
        part.era = in.readVarInt();
        part.first = in.readVarInt() != 0;
        part.last = in.readVarInt() != 0;
        definitions[part.shard] = in.readVarInt();
        readSequences();
        while (in.hasMore()) {
            OpenOrder order = part.addOrder();
            order.instrument = in.readVarInt();
            order.orderId = in.readVarLong();
            order.priority = in.readVarLong();
            order.price = in.readVarLong();
            order.openQuantity = in.readVarLong();
            order.side = ByteReader.constant(SIDES, in.readVarInt());
        }
        shards.get(part.shard).onSnapshot(part, definitions[part.shard]);
    }

    private Sequences readSequences() {
        part.clear();
        for (int left = in.readVarInt(); left > 0; left--) {
            part.sequences.add(in.readVarInt(), in.readVarLong());
        }
        return part.sequences;
    }

    private ShardFeed shardOf(int instrument) {
        return shards.get(Sharding.shardOf(instrument, shards.size()));
    }
}
