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

    void snapshot(Link link, ClientVersion version, int shard, List<InstrumentStatus> statuses) {
        int room = Frames.ROOM + statuses.size() * SnapshotStatusesEncoder.InstrumentsEncoder.sbeBlockLength();
        var message = new SnapshotStatusesEncoder().wrapAndApplyHeader(link.claim(room), 0, header);
        var group = message.shard(shard).instrumentsCount(statuses.size());
        int lengthInVersion3 = SnapshotStatusesEncoder.InstrumentsEncoder.phaseEncodingOffset();
        for (InstrumentStatus status : statuses) {
            int entry = message.limit();
            group.next()
                    .maxQuantity(status.maxQuantity())
                    .minPrice(status.minPrice())
                    .maxPrice(status.maxPrice())
                    .instrument(status.instrument())
                    .state(code(version, status.state(), status.phase()))
                    .phase(code(status.phase()));
            version.endEntry(message, entry, lengthInVersion3);
        }
        link.commit(message.limit());
    }

    void change(Link link, ClientVersion version, StatusChange change) {
        link.commit(encode(link.claim(Frames.ROOM), version, change));
    }

    private int encode(MutableDirectBuffer frame, ClientVersion version, StatusChange change) {
        int shard = Sharding.shardOf(change.instrument(), shardCount);
        if (change.setting() instanceof Setting.Trading trading) {
            var message = new FeedStateEncoder()
                    .wrapAndApplyHeader(frame, 0, header)
                    .position(change.position())
                    .timeMicros(change.timeMicros())
                    .epoch(change.epoch())
                    .instrument(change.instrument())
                    .state(code(version, trading.state(), change.phase()))
                    .phase(code(change.phase()))
                    .shard(shard);
            version.endBlock(message, FeedStateEncoder.shardEncodingOffset());
            return message.limit();
        }
        if (change.setting() instanceof Setting.Limits limits) {
            var message = new FeedLimitsEncoder()
                    .wrapAndApplyHeader(frame, 0, header)
                    .position(change.position())
                    .timeMicros(change.timeMicros())
                    .epoch(change.epoch())
                    .instrument(change.instrument())
                    .maxQuantity(limits.maxQuantity())
                    .minPrice(limits.minPrice())
                    .maxPrice(limits.maxPrice())
                    .shard(shard);
            version.endBlock(message, FeedLimitsEncoder.shardEncodingOffset());
            return message.limit();
        }
        var message = new FeedListedEncoder()
                .wrapAndApplyHeader(frame, 0, header)
                .position(change.position())
                .timeMicros(change.timeMicros())
                .epoch(change.epoch())
                .instrument(change.instrument())
                .shard(shard);
        version.endBlock(message, FeedListedEncoder.shardEncodingOffset());
        return message.limit();
    }

    /** An older client knows no calls. Told "open", it would take a crossed book for one that it can trade with. */
    private static TradingStateCode code(ClientVersion version, TradingState state, MarketPhase phase) {
        boolean hidesCall = !version.knowsTerms() && phase.isCall() && state == TradingState.OPEN;
        return hidesCall ? TradingStateCode.CANCEL_ONLY : TradingStateCode.get((short) state.ordinal());
    }

    private static PhaseCode code(MarketPhase phase) {
        return PhaseCode.get((short) phase.ordinal());
    }
}
