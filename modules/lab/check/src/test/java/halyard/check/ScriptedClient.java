package halyard.check;

import halyard.clientprotocol.sbe.AckEncoder;
import halyard.clientprotocol.sbe.Bool;
import halyard.clientprotocol.sbe.CancelCauseCode;
import halyard.clientprotocol.sbe.FeedHeartbeatEncoder;
import halyard.clientprotocol.sbe.FeedStateEncoder;
import halyard.clientprotocol.sbe.FeedUpdateEncoder;
import halyard.clientprotocol.sbe.FillReportEncoder;
import halyard.clientprotocol.sbe.HeartbeatEncoder;
import halyard.clientprotocol.sbe.KindCode;
import halyard.clientprotocol.sbe.LogonAcceptedEncoder;
import halyard.clientprotocol.sbe.LogonEncoder;
import halyard.clientprotocol.sbe.MassCancelEncoder;
import halyard.clientprotocol.sbe.MassCancelledEncoder;
import halyard.clientprotocol.sbe.MessageHeaderEncoder;
import halyard.clientprotocol.sbe.OutcomeCode;
import halyard.clientprotocol.sbe.RejectEncoder;
import halyard.clientprotocol.sbe.ScopeCode;
import halyard.clientprotocol.sbe.SideCode;
import halyard.clientprotocol.sbe.SnapshotPartEncoder;
import halyard.clientprotocol.sbe.SubmitEncoder;
import halyard.clientprotocol.sbe.SubscribeEncoder;
import halyard.clientprotocol.sbe.SubscribedEncoder;
import halyard.clientprotocol.sbe.TimeInForceCode;
import halyard.clientprotocol.sbe.TradingStateCode;
import halyard.clientprotocol.sbe.UnknownEncoder;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.Fill;
import halyard.orders.Result;
import halyard.orders.Side;
import halyard.referencebook.RestingOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;

/** Writes the frames that pass between one client and an honest gateway. Session 0 is a subscriber. */
final class ScriptedClient {
    private static final MessageHeaderEncoder HEADER = new MessageHeaderEncoder();

    final int session;
    private final ScriptedVenue venue;
    private final int number;
    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
    /** What the gateway holds back while the client is away. */
    private final List<byte[]> held = new ArrayList<>();

    private final long[] cursorPositions = new long[ScriptedVenue.SHARDS];
    private final long[] cursorNumbers = new long[ScriptedVenue.SHARDS];
    private int connection = -1;
    private long request;
    private long massCancel;

    ScriptedClient(ScriptedVenue venue, int number, int session) {
        this.venue = venue;
        this.number = number;
        this.session = session;
    }

    boolean isConnected() {
        return connection >= 0;
    }

    void connect(boolean resuming, boolean snapshot) {
        connection = venue.nextConnection();
        var logon = new LogonEncoder()
                .wrapAndApplyHeader(blank(), 0, HEADER)
                .startedMicros(0)
                .wantsGeneration(Bool.NO)
                .ageMicros(0)
                .defersStart(Bool.NO)
                .session(session);
        var cursors = logon.cursorsCount(resuming && session > 0 ? ScriptedVenue.SHARDS : 0);
        for (int shard = 0; resuming && session > 0 && shard < ScriptedVenue.SHARDS; shard++) {
            cursors.next().shard(shard).position(cursorPositions[shard]).reportNumber(cursorNumbers[shard]);
        }
        emit(logon.key(ScriptedVenue.KEY).limit());
        emit(new LogonAcceptedEncoder()
                .wrapAndApplyHeader(blank(), 0, HEADER)
                .firstAccount(1)
                .lastAccount(1_800_000)
                .shardCount(ScriptedVenue.SHARDS)
                .limit());
        if (session == 0) {
            var subscribe = new SubscribeEncoder()
                    .wrapAndApplyHeader(blank(), 0, HEADER)
                    .request(++request)
                    .snapshot(bool(snapshot));
            subscribe.instrumentsCount(0);
            var feedCursors = subscribe.cursorsCount(resuming ? ScriptedVenue.SHARDS : 0);
            for (int shard = 0; resuming && shard < ScriptedVenue.SHARDS; shard++) {
                feedCursors.next().shard(shard).position(cursorPositions[shard]);
            }
            emit(subscribe.limit());
            emit(new SubscribedEncoder()
                    .wrapAndApplyHeader(blank(), 0, HEADER)
                    .request(request)
                    .limit());
            for (int shard = 0; snapshot && shard < ScriptedVenue.SHARDS; shard++) {
                snapshot(shard);
            }
        }
        held.forEach(this::emit);
        held.clear();
        heartbeat();
    }

    void disconnect() {
        emit(new byte[0]);
        connection = -1;
        for (int shard = 0; shard < ScriptedVenue.SHARDS; shard++) {
            cursorPositions[shard] = venue.position(shard);
            cursorNumbers[shard] = venue.lastReport(session, shard);
        }
    }

    void heartbeat() {
        var heartbeat = new HeartbeatEncoder().wrapAndApplyHeader(blank(), 0, HEADER);
        var shards = heartbeat.shardsCount(ScriptedVenue.SHARDS);
        for (int shard = 0; shard < ScriptedVenue.SHARDS; shard++) {
            shards.next()
                    .shard(shard)
                    .reportPosition(venue.position(shard))
                    .reportNumber(venue.lastReport(session, shard))
                    .feedPosition(session == 0 ? venue.position(shard) : -1);
        }
        emit(heartbeat.limit());
    }

    void latestSequence(int instrument, long sequence) {
        var heartbeat = new FeedHeartbeatEncoder().wrapAndApplyHeader(blank(), 0, HEADER);
        heartbeat.instrumentsCount(1).next().instrument(instrument).sequence(sequence);
        emit(heartbeat.limit());
    }

    void attempt(Action action) {
        emit(new SubmitEncoder()
                .wrapAndApplyHeader(blank(), 0, HEADER)
                .request(++request)
                .price(action.price)
                .quantity(action.quantity)
                .account(action.account)
                .instrument(action.instrument)
                .kind(KindCode.get((short) action.kind.ordinal()))
                .side(code(action.side))
                .timeInForce(TimeInForceCode.get((short) action.timeInForce.ordinal()))
                .clientId(action.clientId.toString())
                .refId(action.refId.toString())
                .limit());
    }

    void askToCancelAccount(int account, String id) {
        massCancel = ++request;
        emit(new MassCancelEncoder()
                .wrapAndApplyHeader(blank(), 0, HEADER)
                .request(massCancel)
                .scope(ScopeCode.ACCOUNT)
                .target(account)
                .instrument(1)
                .clientId(id)
                .limit());
    }

    void massCancelled(long start, long end, long cancelled) {
        var answer = new MassCancelledEncoder()
                .wrapAndApplyHeader(blank(), 0, HEADER)
                .request(massCancel);
        answer.shardsCount(1)
                .next()
                .shard(0)
                .start(start)
                .end(end)
                .epoch(venue.epoch)
                .cancelled(cancelled);
        emit(answer.limit());
    }

    void reject() {
        emit(new RejectEncoder()
                .wrapAndApplyHeader(blank(), 0, HEADER)
                .request(request)
                .limit());
    }

    void unknown() {
        emit(new UnknownEncoder()
                .wrapAndApplyHeader(blank(), 0, HEADER)
                .request(request)
                .limit());
    }

    void ack(ScriptedVenue.Entry entry, long reportNumber) {
        Action action = entry.action();
        Result result = entry.result();
        emit(new AckEncoder()
                .wrapAndApplyHeader(blank(), 0, HEADER)
                .position(entry.position())
                .reportNumber(reportNumber)
                .sequence(result.sequence)
                .timeMicros(entry.timeMicros())
                .orderId(result.orderId)
                .openQuantity(result.openQuantity)
                .filledQuantity(result.filledQuantity)
                .epoch(entry.epoch())
                .account(action.account)
                .instrument(action.instrument)
                .fillCount(result.fillCount)
                .kind(KindCode.get((short) action.kind.ordinal()))
                .outcome(OutcomeCode.get((short) result.outcome.ordinal()))
                .repeat(bool(reportNumber == 0))
                .cancelCause(action.isByVenue() ? venue.cancelCause : CancelCauseCode.NONE)
                .clientId(action.clientId.toString())
                .refId(action.refId.toString())
                .limit());
    }

    void fill(ScriptedVenue.Entry entry, int index, boolean maker, long reportNumber) {
        Action action = entry.action();
        Result result = entry.result();
        Fill fill = entry.fills().get(index);
        long filledLater = entry.fills().stream()
                .skip(index + 1L)
                .mapToLong(later -> later.quantity)
                .sum();
        ClientId takerId = action.hasRef() ? action.refId : action.clientId;
        emit(new FillReportEncoder()
                .wrapAndApplyHeader(blank(), 0, HEADER)
                .position(entry.position())
                .reportNumber(reportNumber)
                .sequence(result.sequence)
                .timeMicros(entry.timeMicros())
                .orderId(maker ? fill.makerOrderId : result.orderId)
                .price(fill.price)
                .quantity(fill.quantity)
                .openQuantity(maker ? fill.makerOpenQuantity : action.quantity - result.filledQuantity + filledLater)
                .epoch(entry.epoch())
                .account(maker ? fill.makerAccount : action.account)
                .instrument(action.instrument)
                .fillIndex(index)
                .side(code(maker ? result.side.opposite() : result.side))
                .maker(bool(maker))
                .repeat(bool(reportNumber == 0))
                .clientId((maker ? fill.makerId : takerId).toString())
                .limit());
    }

    /** Sends an entry's events, two to a part. */
    void update(ScriptedVenue.Entry entry) {
        List<FeedEvent> events = entry.events();
        int sent = 0;
        do {
            List<FeedEvent> part = events.subList(sent, Math.min(events.size(), sent + 2));
            sent += part.size();
            var update = new FeedUpdateEncoder()
                    .wrapAndApplyHeader(blank(), 0, HEADER)
                    .position(entry.position())
                    .sequence(entry.result().sequence)
                    .timeMicros(entry.timeMicros())
                    .epoch(entry.epoch())
                    .instrument(entry.action().instrument)
                    .last(bool(sent == events.size()));
            var group = update.eventsCount(part.size());
            for (FeedEvent event : part) {
                group.next()
                        .orderId(event.orderId())
                        .price(event.price())
                        .quantity(event.quantity())
                        .kind(event.kind())
                        .side(code(event.side()));
            }
            emit(update.limit());
        } while (sent < events.size());
    }

    /** The orders come first and the sequence numbers last, which the protocol allows. */
    void state(int instrument, long position, TradingStateCode state) {
        emit(new FeedStateEncoder()
                .wrapAndApplyHeader(blank(), 0, HEADER)
                .position(position)
                .epoch(1)
                .instrument(instrument)
                .state(state)
                .limit());
    }

    private void snapshot(int shard) {
        List<Integer> instruments = venue.sequences.keySet().stream()
                .filter(instrument -> ScriptedVenue.shardOf(instrument) == shard)
                .toList();
        var first = new SnapshotPartEncoder()
                .wrapAndApplyHeader(blank(), 0, HEADER)
                .position(venue.position(shard))
                .shard(shard)
                .first(Bool.YES)
                .last(Bool.NO);
        first.sequencesCount(0);
        var orders = first.ordersCount(instruments.stream()
                .mapToInt(instrument -> venue.orders(instrument).size())
                .sum());
        for (int instrument : instruments) {
            for (RestingOrder order : venue.orders(instrument)) {
                orders.next()
                        .orderId(order.id())
                        .priority(order.priority())
                        .price(order.price())
                        .quantity(order.open())
                        .instrument(instrument)
                        .side(code(order.side()));
            }
        }
        emit(first.limit());
        var last = new SnapshotPartEncoder()
                .wrapAndApplyHeader(blank(), 0, HEADER)
                .position(venue.position(shard))
                .shard(shard)
                .first(Bool.NO)
                .last(Bool.YES);
        var sequences = last.sequencesCount(instruments.size());
        instruments.forEach(instrument ->
                sequences.next().instrument(instrument).sequence(venue.sequences.getOrDefault(instrument, 0L)));
        last.ordersCount(0);
        emit(last.limit());
    }

    private ExpandableArrayBuffer blank() {
        buffer.setMemory(0, 100, (byte) 0);
        return buffer;
    }

    private void emit(int length) {
        emit(Arrays.copyOf(buffer.byteArray(), length));
    }

    private void emit(byte[] bytes) {
        if (isConnected()) {
            venue.frames.add(new Frame(number, connection, venue.nowMicros, bytes));
        } else {
            held.add(bytes);
        }
    }

    private static Bool bool(boolean value) {
        return value ? Bool.YES : Bool.NO;
    }

    private static SideCode code(Side side) {
        return side == Side.BUY ? SideCode.BUY : SideCode.SELL;
    }
}
