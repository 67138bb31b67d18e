package halyard.load;

import halyard.clientprotocol.sbe.AckEncoder;
import halyard.clientprotocol.sbe.BarrierDecoder;
import halyard.clientprotocol.sbe.BarrierPassedEncoder;
import halyard.clientprotocol.sbe.Bool;
import halyard.clientprotocol.sbe.CauseCode;
import halyard.clientprotocol.sbe.FeedEventCode;
import halyard.clientprotocol.sbe.FeedUpdateEncoder;
import halyard.clientprotocol.sbe.FillReportEncoder;
import halyard.clientprotocol.sbe.GenerationOfferEncoder;
import halyard.clientprotocol.sbe.HeartbeatEncoder;
import halyard.clientprotocol.sbe.ListingEncoder;
import halyard.clientprotocol.sbe.LogonAcceptedEncoder;
import halyard.clientprotocol.sbe.LogonDecoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.clientprotocol.sbe.MessageHeaderEncoder;
import halyard.clientprotocol.sbe.OriginCode;
import halyard.clientprotocol.sbe.OutcomeCode;
import halyard.clientprotocol.sbe.RejectEncoder;
import halyard.clientprotocol.sbe.SiteCode;
import halyard.clientprotocol.sbe.SnapshotPartEncoder;
import halyard.clientprotocol.sbe.SubmitDecoder;
import halyard.clientprotocol.sbe.SubscribeDecoder;
import halyard.clientprotocol.sbe.SubscribedEncoder;
import halyard.orders.Sharding;
import halyard.runtime.Address;
import halyard.runtime.Duty;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.venue.Instrument;
import halyard.venue.Venue;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Answers like a gateway and matches nothing. Now and then it adds a fill or a reject, and it can drop its
 * connections, so that a rehearsal passes through all the code that a real run will.
 */
final class StandInGateway implements Duty {
    private static final long HEARTBEAT_NS = 100_000_000;
    private static final int MAX_FRAME_LENGTH = 1 << 16;
    private static final int ROOM = 256;
    private static final int MAX_LISTED = 300;
    private static final int FILL_EVERY = 16;
    private static final int REJECT_EVERY = 500;

    private final Venue venue;
    private final List<Peer> peers = new ArrayList<>();
    private final List<Peer> subscribers = new ArrayList<>();
    private final long[] positions;
    private final Long2LongHashMap sequences = new Long2LongHashMap(0);
    private final MessageHeaderDecoder headerIn = new MessageHeaderDecoder();
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final SubmitDecoder submit = new SubmitDecoder();
    private final AckEncoder ack = new AckEncoder();
    private final FillReportEncoder fill = new FillReportEncoder();
    private final FeedUpdateEncoder update = new FeedUpdateEncoder();
    private final UnsafeBuffer clientId = new UnsafeBuffer();
    private final UnsafeBuffer refId = new UnsafeBuffer();
    private long attempts;
    private long nextHeartbeatNs;

    StandInGateway(Venue venue) {
        this.venue = venue;
        positions = new long[venue.shardCount()];
    }

    StandInGateway listen(Loop loop, Address address) {
        loop.listen(address, MAX_FRAME_LENGTH, this::accept);
        return this;
    }

    LinkHandler accept(Link link) {
        return new Peer(link);
    }

    /** Subscribers are spared, because it keeps no history for them to resume from. */
    void dropOneSession() {
        peers.stream().filter(peer -> !subscribers.contains(peer)).findFirst().ifPresent(Peer::drop);
    }

    @Override
    public long work(long nowNs) {
        if (nowNs >= nextHeartbeatNs) {
            nextHeartbeatNs = nowNs + HEARTBEAT_NS;
            peers.forEach(Peer::sendHeartbeat);
        }
        return nextHeartbeatNs;
    }

    private final class Peer implements LinkHandler {
        private final Link link;
        private final long[] reportNumbers = new long[positions.length];

        Peer(Link link) {
            this.link = link;
        }

        @Override
        public void onFrame(Link from, DirectBuffer frame, int length) {
            switch (headerIn.wrap(frame, 0).templateId()) {
                case SubmitDecoder.TEMPLATE_ID -> onSubmit(frame);
                case LogonDecoder.TEMPLATE_ID -> onLogon(new LogonDecoder().wrapAndApplyHeader(frame, 0, headerIn));
                case BarrierDecoder.TEMPLATE_ID ->
                    onBarrier(new BarrierDecoder().wrapAndApplyHeader(frame, 0, headerIn));
                case SubscribeDecoder.TEMPLATE_ID ->
                    onSubscribe(new SubscribeDecoder().wrapAndApplyHeader(frame, 0, headerIn));
                default -> {}
            }
        }

        @Override
        public void onClosed(Link closed) {
            peers.remove(this);
            subscribers.remove(this);
        }

        void drop() {
            peers.remove(this);
            link.close();
        }

        void sendHeartbeat() {
            var out = new HeartbeatEncoder()
                    .wrapAndApplyHeader(link.claim(ROOM + 32 * positions.length), 0, header)
                    .silenceMs(0)
                    .clockNs(0);
            var shards = out.shardsCount(positions.length);
            for (int shard = 0; shard < positions.length; shard++) {
                shards.next()
                        .shard(shard)
                        .reportPosition(positions[shard])
                        .reportNumber(reportNumbers[shard])
                        .feedPosition(subscribers.contains(this) ? positions[shard] : -1)
                        .reachable(Bool.YES);
            }
            link.commit(out.limit());
        }

        private void onLogon(LogonDecoder logon) {
            for (var cursor : logon.cursors()) {
                reportNumbers[cursor.shard()] = cursor.reportNumber();
            }
            venue.instruments().stream().limit(MAX_LISTED).forEach(this::sendListing);
            link.commit(new GenerationOfferEncoder()
                    .wrapAndApplyHeader(link.claim(ROOM), 0, header)
                    .generation(1)
                    .limit());
            link.commit(new LogonAcceptedEncoder()
                    .wrapAndApplyHeader(link.claim(ROOM), 0, header)
                    .venueId(venue.id())
                    .clockNs(0)
                    .timeMicros(0)
                    .firstAccount(1)
                    .lastAccount(Integer.MAX_VALUE)
                    .shardCount(positions.length)
                    .site(SiteCode.NORTH)
                    .firstLogon("")
                    .limit());
            peers.add(this);
            sendHeartbeat();
        }

        private void onBarrier(BarrierDecoder barrier) {
            link.commit(new BarrierPassedEncoder()
                    .wrapAndApplyHeader(link.claim(ROOM), 0, header)
                    .request(barrier.request())
                    .position(positions[barrier.shard()])
                    .programPosition(0)
                    .shard(barrier.shard())
                    .era(0)
                    .limit());
        }

        private void sendListing(Instrument instrument) {
            var out = new ListingEncoder().wrapAndApplyHeader(link.claim(ROOM), 0, header);
            out.instrumentsCount(1)
                    .next()
                    .instrument(instrument.id())
                    .tickDigits(1)
                    .lotDigits(1)
                    .tickScale((short) 0)
                    .lotScale((short) 0)
                    .symbol(instrument.symbol());
            link.commit(out.limit());
        }

        private void onSubscribe(SubscribeDecoder subscribe) {
            link.commit(new SubscribedEncoder()
                    .wrapAndApplyHeader(link.claim(ROOM), 0, header)
                    .request(subscribe.request())
                    .limit());
            for (int shard = 0; shard < positions.length; shard++) {
                var out = new SnapshotPartEncoder()
                        .wrapAndApplyHeader(link.claim(ROOM), 0, header)
                        .position(positions[shard])
                        .shard(shard)
                        .first(Bool.YES)
                        .last(Bool.YES);
                out.sequencesCount(0);
                out.ordersCount(0);
                link.commit(out.limit());
            }
            subscribers.add(this);
        }

        private void onSubmit(DirectBuffer frame) {
            submit.wrapAndApplyHeader(frame, 0, headerIn);
            if (++attempts % REJECT_EVERY < 2) {
                link.commit(new RejectEncoder()
                        .wrapAndApplyHeader(link.claim(ROOM), 0, header)
                        .request(submit.request())
                        .retryAfterMs(1)
                        .cause(CauseCode.OVERLOAD)
                        .trySite(SiteCode.NONE)
                        .limit());
                return;
            }
            submit.wrapClientId(clientId);
            submit.wrapRefId(refId);
            int shard = Sharding.shardOf(submit.instrument(), positions.length);
            long sequence = sequences.get(submit.instrument()) + 1;
            sequences.put(submit.instrument(), sequence);
            boolean trades = attempts % FILL_EVERY == 0;
            boolean repeat = submit.resubmission() == Bool.YES;
            link.commit(ack.wrapAndApplyHeader(link.claim(ROOM), 0, header)
                    .position(++positions[shard])
                    .reportNumber(repeat ? 0 : ++reportNumbers[shard])
                    .sequence(sequence)
                    .timeMicros(attempts)
                    .orderId(sequence)
                    .openQuantity(submit.quantity())
                    .filledQuantity(trades ? 1 : 0)
                    .epoch(1)
                    .account(submit.account())
                    .instrument(submit.instrument())
                    .fillCount(trades ? 1 : 0)
                    .kind(submit.kind())
                    .outcome(OutcomeCode.RESTED)
                    .repeat(submit.resubmission())
                    .request(submit.request())
                    .attemptTag(submit.attemptTag())
                    .origin(OriginCode.HOLDER)
                    .putClientId(clientId, 0, clientId.capacity())
                    .putRefId(refId, 0, refId.capacity())
                    .limit());
            if (trades) {
                link.commit(fill.wrapAndApplyHeader(link.claim(ROOM), 0, header)
                        .position(positions[shard])
                        .reportNumber(repeat ? 0 : ++reportNumbers[shard])
                        .sequence(sequence)
                        .timeMicros(attempts)
                        .orderId(sequence)
                        .price(1)
                        .quantity(1)
                        .openQuantity(0)
                        .epoch(1)
                        .account(submit.account())
                        .instrument(submit.instrument())
                        .fillIndex(0)
                        .side(submit.side())
                        .maker(Bool.NO)
                        .repeat(submit.resubmission())
                        .putClientId(clientId, 0, clientId.capacity())
                        .limit());
            }
            for (int i = 0; i < subscribers.size(); i++) {
                subscribers.get(i).sendUpdate(positions[shard], sequence);
            }
        }

        private void sendUpdate(long position, long sequence) {
            int eventCount = (int) (attempts % 3);
            var events = update.wrapAndApplyHeader(link.claim(ROOM), 0, header)
                    .position(position)
                    .sequence(sequence)
                    .timeMicros(attempts)
                    .epoch(1)
                    .instrument(submit.instrument())
                    .last(Bool.YES)
                    .eventsCount(eventCount);
            for (int i = 0; i < eventCount; i++) {
                events.next()
                        .orderId(sequence)
                        .price(submit.price())
                        .quantity(submit.quantity())
                        .kind(FeedEventCode.get((short) (attempts % 4)))
                        .side(submit.side());
            }
            link.commit(update.limit());
        }
    }
}
