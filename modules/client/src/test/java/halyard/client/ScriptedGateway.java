package halyard.client;

import halyard.clientprotocol.sbe.AckEncoder;
import halyard.clientprotocol.sbe.BarrierDecoder;
import halyard.clientprotocol.sbe.BarrierPassedEncoder;
import halyard.clientprotocol.sbe.Bool;
import halyard.clientprotocol.sbe.BustReportEncoder;
import halyard.clientprotocol.sbe.CauseCode;
import halyard.clientprotocol.sbe.CloseCode;
import halyard.clientprotocol.sbe.CloseEncoder;
import halyard.clientprotocol.sbe.CutEncoder;
import halyard.clientprotocol.sbe.EarlierEncoder;
import halyard.clientprotocol.sbe.FeedEventCode;
import halyard.clientprotocol.sbe.FeedHeartbeatEncoder;
import halyard.clientprotocol.sbe.FeedUpdateEncoder;
import halyard.clientprotocol.sbe.FillReportEncoder;
import halyard.clientprotocol.sbe.GenerationDecoder;
import halyard.clientprotocol.sbe.GenerationOfferEncoder;
import halyard.clientprotocol.sbe.HeartbeatEncoder;
import halyard.clientprotocol.sbe.InvalidEncoder;
import halyard.clientprotocol.sbe.KindCode;
import halyard.clientprotocol.sbe.ListingCompleteEncoder;
import halyard.clientprotocol.sbe.ListingEncoder;
import halyard.clientprotocol.sbe.ListingRequestDecoder;
import halyard.clientprotocol.sbe.LogonAcceptedEncoder;
import halyard.clientprotocol.sbe.LogonDecoder;
import halyard.clientprotocol.sbe.MassCancelDecoder;
import halyard.clientprotocol.sbe.MassQuoteDecoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.clientprotocol.sbe.MessageHeaderEncoder;
import halyard.clientprotocol.sbe.OpenOrdersEncoder;
import halyard.clientprotocol.sbe.OpenOrdersRequestDecoder;
import halyard.clientprotocol.sbe.OrderStatusReplyEncoder;
import halyard.clientprotocol.sbe.OrderStatusRequestDecoder;
import halyard.clientprotocol.sbe.OriginCode;
import halyard.clientprotocol.sbe.OriginalEncoder;
import halyard.clientprotocol.sbe.OutcomeCode;
import halyard.clientprotocol.sbe.PingDecoder;
import halyard.clientprotocol.sbe.RejectEncoder;
import halyard.clientprotocol.sbe.RiskChangeRequestDecoder;
import halyard.clientprotocol.sbe.RiskChangedEncoder;
import halyard.clientprotocol.sbe.RiskRequestDecoder;
import halyard.clientprotocol.sbe.SelfTradeCode;
import halyard.clientprotocol.sbe.SideCode;
import halyard.clientprotocol.sbe.SiteCode;
import halyard.clientprotocol.sbe.SnapshotPartEncoder;
import halyard.clientprotocol.sbe.StartFromDecoder;
import halyard.clientprotocol.sbe.StatusCode;
import halyard.clientprotocol.sbe.SubmitDecoder;
import halyard.clientprotocol.sbe.SubscribeDecoder;
import halyard.clientprotocol.sbe.SubscribedEncoder;
import halyard.clientprotocol.sbe.UnknownEncoder;
import halyard.orders.Sharding;
import halyard.runtime.Address;
import halyard.runtime.Duty;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** A gateway of two shards that logs clients on and sends heartbeats. Everything else it says only when told to. */
@SuppressWarnings("NullAway.Init") // Set once the scene runs.
final class ScriptedGateway implements Duty {
    static final String KEY = "secret";
    static final long VENUE_ID = 77;
    static final int SHARDS = 2;
    static final long OFFER = 7L << 32;

    record Attempt(
            long request,
            long atNs,
            int account,
            int instrument,
            KindCode kind,
            String clientId,
            boolean resubmission,
            long deadlineNs,
            int tag) {}

    /** If set, acks are of the attempt with this tag. */
    int sequencedTag;

    /** If not, its acks answer no attempt, as those of an earlier connection's don't. */
    boolean namesRequests = true;

    OriginCode origin = OriginCode.HOLDER;
    /** Where its barriers say that the program began. */
    long programPosition;

    boolean passesBarriers = true;
    /** The latest barrier's request number, by shard. */
    final long[] barriers = {0, 0};

    boolean offersAtLogon = true;
    final List<Long> generations = new ArrayList<>();
    /** If set, a logon is closed as unavailable with this reason, unless it starts late. */
    @Nullable
    String awayShard;

    boolean sharesSession;
    final boolean[] guarded = {false, false};
    /** Of each mass cancel and risk change. */
    final List<Long> controlTags = new ArrayList<>();

    final List<Long> riskChanges = new ArrayList<>();
    /** The instrument of the latest request for open orders. */
    int askedInstrument;

    final List<Attempt> attempts = new ArrayList<>();

    /** The entries of each MassQuote. */
    final List<Integer> quoteCounts = new ArrayList<>();

    /** The cursors of each logon but a probe's, as "shard:position:number". */
    final List<List<String>> logons = new ArrayList<>();

    int probes;
    /** Of each StartFrom that followed a logon with defersStart. */
    final List<String> firstLogons = new ArrayList<>();

    private boolean defersStart;

    final List<List<String>> subscriptions = new ArrayList<>();
    final List<Long> queries = new ArrayList<>();
    final List<Long> massCancels = new ArrayList<>();
    final Map<Integer, String> symbols = new TreeMap<>(Map.of(1, "AAA", 2, "BBB", 3, "CCC"));
    int silenceMs;
    int riskRequests;
    /** Of shard 0's cursor in the last logon. */
    long seen;

    int era;
    Runnable onPing = () -> {};
    final boolean[] reachable = {true, true};
    /** -1 leaves the shard out of heartbeats. */
    final long[] positions = {0, 0};
    /** The venue's time, as a logon or a fill gives it. */
    long timeMicros = 1;

    final long[] reportNumbers = {0, 0};
    final long[] feedPositions = {-1, -1};
    Consumer<Attempt> onAttempt = attempt -> {};
    Runnable onSubscribed = () -> {};
    LongConsumer onQuery = request -> {};
    LongConsumer onListingRequest = this::completeListing;
    Runnable onLogon = () -> {};
    String key = KEY;
    /** How old a heartbeat's clock is by the time that the client reads it. */
    long staleNs;
    /** How long the session's heartbeats leave every shard out. A probe's never do. */
    long startTakesNs;

    private long startedNs;

    boolean confirmsSubscriptions = true;
    boolean holdsNextLogon;
    long openQuantity;
    long subscribeRequest;

    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final MessageHeaderDecoder headerIn = new MessageHeaderDecoder();
    private final List<Link> links = new ArrayList<>();
    Loop loop;
    private Link session;
    private Runnable heldLogon;
    private long nextHeartbeatNs;

    ScriptedGateway listen(Loop loop, Address address) {
        this.loop = loop;
        loop.listen(address, 1 << 16, link -> new Peer());
        return this;
    }

    @Override
    public long work(long nowNs) {
        if (nowNs >= nextHeartbeatNs) {
            nextHeartbeatNs = nowNs + 100_000_000;
            links.forEach(this::heartbeat);
        }
        return nextHeartbeatNs;
    }

    List<String> attemptedIds() {
        return attempts.stream().map(Attempt::clientId).toList();
    }

    long nanoTime() {
        return loop.nanoTime();
    }

    Attempt last() {
        return attempts.get(attempts.size() - 1);
    }

    void drop() {
        links.remove(session);
        session.close();
    }

    void supersede() {
        close(session, CloseCode.SUPERSEDED, "the session has logged on again");
    }

    private void close(Link link, CloseCode cause, String reason) {
        loop.wake();
        link.commit(new CloseEncoder()
                .wrapAndApplyHeader(link.claim(256), 0, header)
                .cause(cause)
                .reason(reason)
                .limit());
        links.remove(link);
        link.close();
    }

    /** Answers the logon that {@link #holdsNextLogon} kept waiting. */
    void readHeldLogon() {
        loop.wake();
        heldLogon.run();
    }

    /** Acks an attempt at the next position, which is also its sequence number. Fills must follow. */
    void ack(Attempt attempt, int fillCount, boolean repeat) {
        int shard = Sharding.shardOf(attempt.instrument, SHARDS);
        long position = repeat ? positions[shard] : ++positions[shard];
        session.commit(new AckEncoder()
                .wrapAndApplyHeader(claim(), 0, header)
                .position(position)
                .reportNumber(repeat ? 0 : ++reportNumbers[shard])
                .sequence(position)
                .timeMicros(1)
                .orderId(position)
                .openQuantity(openQuantity)
                .filledQuantity(fillCount)
                .epoch(3)
                .account(attempt.account)
                .instrument(attempt.instrument)
                .fillCount(fillCount)
                .kind(attempt.kind)
                .outcome(fillCount > 0 ? OutcomeCode.TRADED : OutcomeCode.RESTED)
                .repeat(Wire.bool(repeat))
                .request(namesRequests ? attempt.request : AckEncoder.requestNullValue())
                .shard(shard)
                .attemptTag(sequencedTag != 0 ? sequencedTag : repeat ? 0 : attempt.tag)
                .origin(origin)
                .clientId(attempt.clientId)
                .refId("")
                .limit());
    }

    void offer() {
        session.commit(new GenerationOfferEncoder()
                .wrapAndApplyHeader(claim(), 0, header)
                .generation(OFFER)
                .limit());
    }

    void passBarrier(int shard) {
        session.commit(new BarrierPassedEncoder()
                .wrapAndApplyHeader(claim(), 0, header)
                .request(barriers[shard])
                .position(positions[shard])
                .programPosition(programPosition)
                .shard(shard)
                .era(0)
                .limit());
    }

    void riskChanged(long request) {
        session.commit(new RiskChangedEncoder()
                .wrapAndApplyHeader(claim(), 0, header)
                .request(request)
                .repeat(Bool.NO)
                .limit());
    }

    void original() {
        session.commit(
                new OriginalEncoder().wrapAndApplyHeader(claim(), 0, header).limit());
    }

    /** The next ack is a report that the gateway matches to no attempt. */
    void earlier() {
        session.commit(
                new EarlierEncoder().wrapAndApplyHeader(claim(), 0, header).limit());
    }

    void ack(Attempt attempt) {
        ack(attempt, 0, false);
    }

    /** A fill of the latest action on instrument 1. */
    void fill(String clientId, long price, boolean maker, boolean repeat) {
        session.commit(new FillReportEncoder()
                .wrapAndApplyHeader(claim(), 0, header)
                .position(positions[0])
                .reportNumber(repeat ? 0 : ++reportNumbers[0])
                .sequence(positions[0])
                .timeMicros(timeMicros)
                .orderId(1)
                .price(price)
                .quantity(1)
                .openQuantity(0)
                .epoch(3)
                .account(1)
                .instrument(1)
                .fillIndex(0)
                .side(SideCode.BUY)
                .maker(Wire.bool(maker))
                .repeat(Wire.bool(repeat))
                .clientId(clientId)
                .limit());
    }

    /** Undoes a fill on instrument 1. */
    void bust() {
        session.commit(new BustReportEncoder()
                .wrapAndApplyHeader(claim(), 0, header)
                .position(positions[0])
                .reportNumber(++reportNumbers[0])
                .sequence(positions[0])
                .tradeSequence(1)
                .fillIndex(0)
                .epoch(3)
                .shard(0)
                .instrument(1)
                .side(SideCode.BUY)
                .maker(Bool.YES)
                .clientId("busted")
                .limit());
    }

    /** Refuses shard 0's cursor, and starts era 1 after the position. */
    void cut(long position) {
        session.commit(new CutEncoder()
                .wrapAndApplyHeader(claim(), 0, header)
                .shard(0)
                .position(position)
                .timeMicros(0)
                .resumePosition(position)
                .resumeReportNumber(position)
                .resumeEra(1)
                .toldMicros(0)
                .limit());
        close(session, CloseCode.BAD_CURSOR, "history was lost");
    }

    void reject(long request, int retryAfterMs, SiteCode trySite) {
        session.commit(new RejectEncoder()
                .wrapAndApplyHeader(claim(), 0, header)
                .request(request)
                .retryAfterMs(retryAfterMs)
                .cause(CauseCode.NO_PRIMARY)
                .trySite(trySite)
                .limit());
    }

    void reject(Attempt attempt) {
        reject(attempt.request, 0, SiteCode.NONE);
    }

    void unknown(Attempt attempt) {
        session.commit(new UnknownEncoder()
                .wrapAndApplyHeader(claim(), 0, header)
                .request(attempt.request)
                .limit());
    }

    void invalid(long request, String reason) {
        session.commit(new InvalidEncoder()
                .wrapAndApplyHeader(claim(), 0, header)
                .request(request)
                .reason(reason)
                .limit());
    }

    void garbage() {
        claim().setMemory(0, 12, (byte) 0x55);
        session.commit(12);
    }

    void status(long request, StatusCode status) {
        session.commit(new OrderStatusReplyEncoder()
                .wrapAndApplyHeader(claim(), 0, header)
                .request(request)
                .position(9)
                .orderId(4)
                .price(100)
                .openQuantity(5)
                .filledQuantity(0)
                .side(SideCode.SELL)
                .status(status)
                .stopPrice(0)
                .peak(0)
                .expiresMicros(0)
                .selfTrade(SelfTradeCode.CANCEL_INCOMING)
                .auctionOnly(Bool.NO)
                .limit());
    }

    void noOpenOrders(long request) {
        var out = new OpenOrdersEncoder()
                .wrapAndApplyHeader(claim(), 0, header)
                .request(request)
                .position(9)
                .shard(Sharding.shardOf(askedInstrument, SHARDS))
                .last(Bool.YES);
        out.ordersCount(0);
        session.commit(out.limit());
    }

    void openOrder(long request, int instrument, String clientId, boolean last) {
        var out = new OpenOrdersEncoder()
                .wrapAndApplyHeader(claim(), 0, header)
                .request(request)
                .position(9)
                .shard(Sharding.shardOf(instrument, SHARDS))
                .last(Wire.bool(last));
        out.ordersCount(1)
                .next()
                .orderId(1)
                .price(100)
                .openQuantity(5)
                .filledQuantity(0)
                .account(1)
                .instrument(instrument)
                .session(1)
                .side(SideCode.BUY)
                .stopPrice(0)
                .peak(0)
                .expiresMicros(0)
                .selfTrade(SelfTradeCode.CANCEL_INCOMING)
                .auctionOnly(Bool.NO)
                .quote(Bool.NO)
                .clientId(clientId);
        session.commit(out.limit());
    }

    void subscribed() {
        session.commit(new SubscribedEncoder()
                .wrapAndApplyHeader(claim(), 0, header)
                .request(subscribeRequest)
                .limit());
    }

    /** Part of instrument 1's book at sequence 5. An order is its ID, priority and price; a negative price sells. */
    void snapshot(long position, boolean first, boolean last, long[]... orders) {
        var out = new SnapshotPartEncoder()
                .wrapAndApplyHeader(claim(), 0, header)
                .position(position)
                .shard(0)
                .era(0)
                .first(Wire.bool(first))
                .last(Wire.bool(last));
        out.sequencesCount(1).next().instrument(1).sequence(5);
        var group = out.ordersCount(orders.length);
        for (long[] order : orders) {
            group.next()
                    .orderId(order[0])
                    .priority(order[1])
                    .price(Math.abs(order[2]))
                    .quantity(1)
                    .instrument(1)
                    .side(order[2] < 0 ? SideCode.SELL : SideCode.BUY);
        }
        session.commit(out.limit());
    }

    void update(long position, int instrument, long sequence, boolean last, long... tradedOrderIds) {
        var out = new FeedUpdateEncoder()
                .wrapAndApplyHeader(claim(), 0, header)
                .position(position)
                .sequence(sequence)
                .timeMicros(1)
                .epoch(3)
                .instrument(instrument)
                .last(Wire.bool(last));
        var events = out.eventsCount(tradedOrderIds.length);
        for (long orderId : tradedOrderIds) {
            events.next()
                    .orderId(orderId)
                    .price(100)
                    .quantity(2)
                    .kind(FeedEventCode.TRADE)
                    .side(SideCode.SELL);
        }
        session.commit(out.limit());
    }

    void idle(int instrument, long sequence) {
        var out = new FeedHeartbeatEncoder().wrapAndApplyHeader(claim(), 0, header);
        out.instrumentsCount(1).next().instrument(instrument).sequence(sequence);
        session.commit(out.limit());
    }

    void list(int instrument, String symbol) {
        loop.wake();
        symbols.put(instrument, symbol);
        sendListing(session, Map.of(instrument, symbol));
    }

    void completeListing(long request) {
        if (reachable[0] && reachable[1]) {
            session.commit(new ListingCompleteEncoder()
                    .wrapAndApplyHeader(claim(), 0, header)
                    .request(request)
                    .limit());
        } else {
            reject(request, 0, SiteCode.NONE);
        }
    }

    private void sendListing(Link link, Map<Integer, String> listed) {
        var out = new ListingEncoder().wrapAndApplyHeader(link.claim(256), 0, header);
        var entries = out.instrumentsCount(listed.size());
        listed.forEach(
                (instrument, symbol) -> entries.next().instrument(instrument).symbol(symbol));
        link.commit(out.limit());
    }

    private MutableDirectBuffer claim() {
        loop.wake();
        return session.claim(1024);
    }

    private void heartbeat(Link link) {
        var out = new HeartbeatEncoder()
                .wrapAndApplyHeader(link.claim(256), 0, header)
                .silenceMs(silenceMs)
                .clockNs(loop.nanoTime() - staleNs);
        boolean isStarting = link.equals(session) && loop.nanoTime() < startedNs;
        var shards = out.shardsCount(
                isStarting
                        ? 0
                        : (int) Arrays.stream(positions)
                                .filter(position -> position >= 0)
                                .count());
        for (int shard = 0; shard < SHARDS; shard++) {
            if (!isStarting && positions[shard] >= 0) {
                shards.next()
                        .shard(shard)
                        .reportPosition(positions[shard])
                        .reportNumber(reportNumbers[shard])
                        .feedPosition(feedPositions[shard])
                        .reachable(Wire.bool(reachable[shard]))
                        .guarded(Wire.bool(guarded[shard]))
                        .era(0);
            }
        }
        link.commit(out.limit());
    }

    private final class Peer implements LinkHandler {
        @Override
        public void onFrame(Link link, DirectBuffer frame, int length) {
            switch (headerIn.wrap(frame, 0).templateId()) {
                case LogonDecoder.TEMPLATE_ID ->
                    onLogon(link, new LogonDecoder().wrapAndApplyHeader(frame, 0, headerIn));
                case StartFromDecoder.TEMPLATE_ID -> {
                    var in = new StartFromDecoder().wrapAndApplyHeader(frame, 0, headerIn);
                    if (defersStart) {
                        firstLogons.add(in.firstLogon());
                    }
                }
                case MassQuoteDecoder.TEMPLATE_ID ->
                    quoteCounts.add(new MassQuoteDecoder()
                            .wrapAndApplyHeader(frame, 0, headerIn)
                            .entries()
                            .count());
                case SubmitDecoder.TEMPLATE_ID -> {
                    var in = new SubmitDecoder().wrapAndApplyHeader(frame, 0, headerIn);
                    attempts.add(new Attempt(
                            in.request(),
                            loop.nanoTime(),
                            in.account(),
                            in.instrument(),
                            in.kind(),
                            in.clientId(),
                            in.resubmission() == Bool.YES,
                            in.deadlineNs(),
                            in.attemptTag()));
                    onAttempt.accept(last());
                }
                case SubscribeDecoder.TEMPLATE_ID ->
                    onSubscribe(new SubscribeDecoder().wrapAndApplyHeader(frame, 0, headerIn));
                case OrderStatusRequestDecoder.TEMPLATE_ID ->
                    onQuery(new OrderStatusRequestDecoder()
                            .wrapAndApplyHeader(frame, 0, headerIn)
                            .request());
                case OpenOrdersRequestDecoder.TEMPLATE_ID -> {
                    var in = new OpenOrdersRequestDecoder().wrapAndApplyHeader(frame, 0, headerIn);
                    askedInstrument = in.instrument();
                    onQuery(in.request());
                }
                case MassCancelDecoder.TEMPLATE_ID -> {
                    var in = new MassCancelDecoder().wrapAndApplyHeader(frame, 0, headerIn);
                    massCancels.add(in.request());
                    controlTags.add(in.attemptTag());
                }
                case RiskChangeRequestDecoder.TEMPLATE_ID -> {
                    var in = new RiskChangeRequestDecoder().wrapAndApplyHeader(frame, 0, headerIn);
                    riskRequests++;
                    riskChanges.add(in.request());
                    controlTags.add(in.attemptTag());
                }
                case RiskRequestDecoder.TEMPLATE_ID -> riskRequests++;
                case GenerationDecoder.TEMPLATE_ID ->
                    generations.add(new GenerationDecoder()
                            .wrapAndApplyHeader(frame, 0, headerIn)
                            .generation());
                case BarrierDecoder.TEMPLATE_ID -> {
                    var in = new BarrierDecoder().wrapAndApplyHeader(frame, 0, headerIn);
                    barriers[in.shard()] = in.request();
                    if (passesBarriers) {
                        passBarrier(in.shard());
                    }
                }
                case ListingRequestDecoder.TEMPLATE_ID ->
                    onListingRequest.accept(new ListingRequestDecoder()
                            .wrapAndApplyHeader(frame, 0, headerIn)
                            .request());
                case PingDecoder.TEMPLATE_ID -> onPing.run();
                default -> {}
            }
        }

        @Override
        public void onClosed(Link link) {
            links.remove(link);
        }

        private void onQuery(long request) {
            queries.add(request);
            onQuery.accept(request);
        }

        private void onSubscribe(SubscribeDecoder in) {
            subscribeRequest = in.request();
            in.instruments().forEach(instrument -> {});
            var cursors = new ArrayList<String>();
            in.cursors().forEach(cursor -> cursors.add(cursor.shard() + ":" + cursor.position()));
            subscriptions.add(cursors);
            if (confirmsSubscriptions) {
                subscribed();
                onSubscribed.run();
            }
        }

        private void onLogon(Link link, LogonDecoder in) {
            defersStart |= in.defersStart() == Bool.YES;
            sharesSession |= in.sharesSession() == Bool.YES;
            boolean offers = offersAtLogon && in.wantsGeneration() == Bool.YES;
            boolean startsLate = in.startsLate() == Bool.YES;
            var cursors = new ArrayList<String>();
            for (var cursor : in.cursors()) {
                cursors.add(cursor.shard() + ":" + cursor.position() + ":" + cursor.reportNumber());
                reportNumbers[cursor.shard()] = cursor.reportNumber();
                if (cursor.shard() == 0) {
                    seen = cursor.seen();
                    era = cursor.era();
                }
            }
            boolean isProbe = in.session() == 0;
            probes += isProbe ? 1 : 0;
            if (!in.key().equals(key)) {
                close(link, CloseCode.BAD_KEY, "no firm has this key");
            } else if (awayShard != null && !startsLate) {
                close(link, CloseCode.UNAVAILABLE, awayShard);
            } else if (holdsNextLogon) {
                holdsNextLogon = false;
                heldLogon = () -> accept(link, isProbe, offers, cursors);
            } else {
                accept(link, isProbe, offers, cursors);
            }
        }

        private void accept(Link link, boolean isProbe, boolean offers, List<String> cursors) {
            if (!isProbe) {
                session = link;
                startedNs = loop.nanoTime() + startTakesNs;
                logons.add(cursors);
            }
            sendListing(link, symbols);
            if (offers) {
                offer();
            }
            link.commit(new LogonAcceptedEncoder()
                    .wrapAndApplyHeader(link.claim(256), 0, header)
                    .clockNs(loop.nanoTime())
                    .timeMicros(timeMicros)
                    .venueId(VENUE_ID)
                    .firstAccount(1)
                    .lastAccount(1_000_000)
                    .shardCount(SHARDS)
                    .site(SiteCode.NORTH)
                    .firstLogon("at-" + timeMicros)
                    .limit());
            links.add(link);
            heartbeat(link);
            onLogon.run();
        }
    }
}
