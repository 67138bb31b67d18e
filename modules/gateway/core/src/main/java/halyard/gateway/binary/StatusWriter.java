package halyard.gateway.binary;

import halyard.clientprotocol.sbe.FeedLimitsEncoder;
import halyard.clientprotocol.sbe.FeedListedEncoder;
import halyard.clientprotocol.sbe.FeedStateEncoder;
import halyard.clientprotocol.sbe.MessageHeaderEncoder;
import halyard.clientprotocol.sbe.PhaseCode;
import halyard.clientprotocol.sbe.SnapshotStatusesEncoder;
import halyard.clientprotocol.sbe.TradingStateCode;
import halyard.orders.InstrumentStatus;
import halyard.orders.MarketPhase;
import halyard.orders.Setting;
import halyard.orders.Sharding;
import halyard.orders.StatusChange;
import halyard.orders.TradingState;
import halyard.runtime.Link;
import java.util.List;
import org.agrona.MutableDirectBuffer;

/** Encodes what the feed says of instruments' trading status. */
final class StatusWriter {
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();

    private final int shardCount;

    StatusWriter(int shardCount) {
        this.shardCount = shardCount;
    }

    void snapshot(Link link, int shard, List<InstrumentStatus> statuses) {
        int room = Frames.ROOM + statuses.size() * SnapshotStatusesEncoder.InstrumentsEncoder.sbeBlockLength();
        var message = new SnapshotStatusesEncoder().wrapAndApplyHeader(link.claim(room), 0, header);
        var group = message.shard(shard).instrumentsCount(statuses.size());
        for (InstrumentStatus status : statuses) {
            group.next()
                    .maxQuantity(status.maxQuantity())
                    .minPrice(status.minPrice())
                    .maxPrice(status.maxPrice())
                    .instrument(status.instrument())
                    .state(code(status.state()))
                    .phase(code(status.phase()));
        }
        link.commit(message.limit());
    }

    void change(Link link, StatusChange change) {
        link.commit(encode(link.claim(Frames.ROOM), change));
    }

    private int encode(MutableDirectBuffer frame, StatusChange change) {
        int shard = Sharding.shardOf(change.instrument(), shardCount);
        if (change.setting() instanceof Setting.Trading trading) {
            return new FeedStateEncoder()
                    .wrapAndApplyHeader(frame, 0, header)
                    .position(change.position())
                    .timeMicros(change.timeMicros())
                    .epoch(change.epoch())
                    .instrument(change.instrument())
                    .state(code(trading.state()))
                    .phase(code(change.phase()))
                    .shard(shard)
                    .limit();
        }
        if (change.setting() instanceof Setting.Limits limits) {
            return new FeedLimitsEncoder()
                    .wrapAndApplyHeader(frame, 0, header)
                    .position(change.position())
                    .timeMicros(change.timeMicros())
                    .epoch(change.epoch())
                    .instrument(change.instrument())
                    .maxQuantity(limits.maxQuantity())
                    .minPrice(limits.minPrice())
                    .maxPrice(limits.maxPrice())
                    .shard(shard)
                    .limit();
        }
        return new FeedListedEncoder()
                .wrapAndApplyHeader(frame, 0, header)
                .position(change.position())
                .timeMicros(change.timeMicros())
                .epoch(change.epoch())
                .instrument(change.instrument())
                .shard(shard)
                .limit();
    }

    private static TradingStateCode code(TradingState state) {
        return TradingStateCode.get((short) state.ordinal());
    }

    private static PhaseCode code(MarketPhase phase) {
        return PhaseCode.get((short) phase.ordinal());
    }
}
