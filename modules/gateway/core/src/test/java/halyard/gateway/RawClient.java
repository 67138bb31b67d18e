package halyard.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.clientprotocol.sbe.AckDecoder;
import halyard.clientprotocol.sbe.Bool;
import halyard.clientprotocol.sbe.CancelCauseCode;
import halyard.clientprotocol.sbe.CloseDecoder;
import halyard.clientprotocol.sbe.CutDecoder;
import halyard.clientprotocol.sbe.EarlierDecoder;
import halyard.clientprotocol.sbe.EntitlementsDecoder;
import halyard.clientprotocol.sbe.FeedEventCode;
import halyard.clientprotocol.sbe.FeedHeartbeatDecoder;
import halyard.clientprotocol.sbe.FeedStateDecoder;
import halyard.clientprotocol.sbe.FeedUpdateDecoder;
import halyard.clientprotocol.sbe.FillReportDecoder;
import halyard.clientprotocol.sbe.GenerationOfferDecoder;
import halyard.clientprotocol.sbe.HeartbeatDecoder;
import halyard.clientprotocol.sbe.InvalidDecoder;
import halyard.clientprotocol.sbe.KindCode;
import halyard.clientprotocol.sbe.ListingCompleteDecoder;
import halyard.clientprotocol.sbe.ListingDecoder;
import halyard.clientprotocol.sbe.ListingRequestEncoder;
import halyard.clientprotocol.sbe.LogonAcceptedDecoder;
import halyard.clientprotocol.sbe.LogonEncoder;
import halyard.clientprotocol.sbe.MassCancelEncoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.clientprotocol.sbe.MessageHeaderEncoder;
import halyard.clientprotocol.sbe.OpenOrdersDecoder;
import halyard.clientprotocol.sbe.OpenOrdersRequestEncoder;
import halyard.clientprotocol.sbe.OrderStatusReplyDecoder;
import halyard.clientprotocol.sbe.OrderStatusRequestEncoder;
import halyard.clientprotocol.sbe.OriginalDecoder;
import halyard.clientprotocol.sbe.PingEncoder;
import halyard.clientprotocol.sbe.PollEncoder;
import halyard.clientprotocol.sbe.RejectDecoder;
import halyard.clientprotocol.sbe.ScopeCode;
import halyard.clientprotocol.sbe.SideCode;
import halyard.clientprotocol.sbe.SiteCode;
import halyard.clientprotocol.sbe.SnapshotPartDecoder;
import halyard.clientprotocol.sbe.StartFromEncoder;
import halyard.clientprotocol.sbe.SubmitEncoder;
import halyard.clientprotocol.sbe.SubscribeEncoder;
import halyard.clientprotocol.sbe.SubscribedDecoder;
import halyard.clientprotocol.sbe.TimeInForceCode;
import halyard.clientprotocol.sbe.UnknownDecoder;
import halyard.clientprotocol.sbe.UnsubscribeEncoder;
import halyard.fakeruntime.FakeLoop;
import halyard.gateway.reports.Cursor;
import halyard.orders.Action;
import halyard.runtime.Address;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/** Speaks the binary protocol with no logic of its own, and writes down what it hears as short lines. */
final class RawClient implements LinkHandler {
    final FakeLoop loop;
    /** Acks, fills, rejects, replies and the close. */
    final List<String> answers = new ArrayList<>();
    /** The bytes of each ack and fill. */
    final List<String> reportFrames = new ArrayList<>();
    /** Of the reports that were no repeats. */
    final List<Long> reportNumbers = new ArrayList<>();

    final List<String> feed = new ArrayList<>();
    final List<String> feedHeartbeats = new ArrayList<>();
    /** Of the whole updates of instrument 1, after the sequence of any snapshot. */
    final List<Long> sequences = new ArrayList<>();
    /** The open quantity of each of instrument 1's orders, by the feed. */
    final Map<Long, Long> book = new TreeMap<>();

    /** The shard of each part of a snapshot. */
    final List<Integer> snapshotShards = new ArrayList<>();

    final List<String> symbols = new ArrayList<>();
    /** What each ack said that it answers. */
    final List<Long> ackedRequests = new ArrayList<>();
    /** Of the last message with each ID. */
    final Map<Integer, Integer> blockLengths = new TreeMap<>();
    /** What the last heartbeat said of shard 0. */
    Cursor reportCursor = new Cursor(0, -1, 0);

    /** The gateway's, as last heard. */
    long clockNs;
    /** For the actions that follow. */
    long deadlineNs;

    /** How many repeats were said to be of a new ID. */
    int originals;

    long feedPosition = -1;
    boolean reachable;
    long startedMicros;
    boolean defersStart;
    boolean startsLate;
    boolean sharesSession;
    String firstLogon = "";
    int earlierReports;
    boolean pinging = true;
    int heartbeats;
    long listingDigest;
    final List<byte[]> listingParts = new ArrayList<>();
    /** Of the last ack. */
    CancelCauseCode cancelCause = CancelCauseCode.NONE;

    boolean isSubscribed;
    boolean closed;
    String closeReason = "";
    String entitlements = "";

    private final MessageHeaderEncoder out = new MessageHeaderEncoder();
    private final MessageHeaderDecoder in = new MessageHeaderDecoder();
    private final Link link;
    private long pingDueNs;
    private long request;
    boolean accepted;
    long logonMicros;

    RawClient(FakeLoop loop, Address gateway) {
        this.loop = loop;
        loop.start(started -> this::work);
        link = loop.connect(gateway, 64 << 10, this);
    }

    boolean hasOpened() {
        return link.isOpen() || closed;
    }

    void logOn(String key, int session, Cursor... cursors) {
        send(logon(key, session, cursors));
    }

    void startFrom(String earlierLogon) {
        send(encode(frame -> new StartFromEncoder()
                .wrapAndApplyHeader(frame, 0, out)
                .clockNs(0)
                .firstLogon(earlierLogon)
                .limit()));
    }

    void submit(Action action) {
        send(submission(action, false));
    }

    void cancelAll(String id) {
        send(encode(frame -> new MassCancelEncoder()
                .wrapAndApplyHeader(frame, 0, out)
                .request(++request)
                .target(0)
                .instrument(0)
                .scope(ScopeCode.FIRM)
                .clientId(id)
                .limit()));
    }

    void resubmit(Action action) {
        send(submission(action, true));
    }

    void subscribe(boolean snapshot, List<Integer> instruments, Cursor... cursors) {
        send(subscription(snapshot, instruments, cursors));
    }

    byte[] logon(String key, int session, Cursor... cursors) {
        return encode(frame -> {
            var logon = new LogonEncoder()
                    .wrapAndApplyHeader(frame, 0, out)
                    .session(session)
                    .startedMicros(startedMicros)
                    .defersStart(defersStart ? Bool.YES : Bool.NO);
            logon.listingDigest(listingDigest)
                    .lastGeneration(0)
                    .wantsGeneration(Bool.NO)
                    .ageMicros(0)
                    .programName(0)
                    .sharesSession(sharesSession ? Bool.YES : Bool.NO)
                    .startsLate(startsLate ? Bool.YES : Bool.NO);
            var group = logon.cursorsCount(cursors.length);
            for (Cursor cursor : cursors) {
                group.next()
                        .shard(cursor.shard())
                        .position(cursor.position())
                        .reportNumber(cursor.reportNumber())
                        .era(cursor.era())
                        .seen(cursor.seen());
            }
            return logon.key(key).limit();
        });
    }

    byte[] submission(Action action, boolean again) {
        return encode(frame -> new SubmitEncoder()
                .wrapAndApplyHeader(frame, 0, out)
                .request(++request)
                .price(action.price)
                .quantity(action.quantity)
                .account(action.account)
                .instrument(action.instrument)
                .kind(KindCode.valueOf(action.kind.name()))
                .side(SideCode.valueOf(action.side.name()))
                .timeInForce(TimeInForceCode.valueOf(action.timeInForce.name()))
                .resubmission(again ? Bool.YES : Bool.NO)
                .attemptTag(action.attemptTag)
                .deadlineNs(deadlineNs)
                .clientId(action.clientId.toString())
                .refId(action.refId.toString())
                .limit());
    }

    byte[] subscription(boolean snapshot, List<Integer> instruments, Cursor... cursors) {
        return encode(frame -> {
            var subscribe = new SubscribeEncoder()
                    .wrapAndApplyHeader(frame, 0, out)
                    .request(++request)
                    .snapshot(snapshot ? Bool.YES : Bool.NO);
            var chosen = subscribe.instrumentsCount(instruments.size());
            instruments.forEach(instrument -> chosen.next().instrument(instrument));
            var group = subscribe.cursorsCount(cursors.length);
            for (Cursor cursor : cursors) {
                group.next()
                        .shard(cursor.shard())
                        .position(cursor.position())
                        .era(cursor.era())
                        .seen(cursor.seen());
            }
            return subscribe.limit();
        });
    }

    byte[] statusRequest(int account, int instrument, String id) {
        return encode(frame -> new OrderStatusRequestEncoder()
                .wrapAndApplyHeader(frame, 0, out)
                .request(++request)
                .account(account)
                .instrument(instrument)
                .clientId(id)
                .limit());
    }

    byte[] openOrdersRequest(int account, int instrument) {
        return encode(frame -> new OpenOrdersRequestEncoder()
                .wrapAndApplyHeader(frame, 0, out)
                .request(++request)
                .account(account)
                .instrument(instrument)
                .limit());
    }

    byte[] listingRequest() {
        return encode(frame -> new ListingRequestEncoder()
                .wrapAndApplyHeader(frame, 0, out)
                .request(++request)
                .limit());
    }

    byte[] unsubscription() {
        return encode(frame ->
                new UnsubscribeEncoder().wrapAndApplyHeader(frame, 0, out).limit());
    }

    void hangUp() {
        closed = true;
        link.close();
    }

    void poll() {
        send(encode(frame -> new PollEncoder().wrapAndApplyHeader(frame, 0, out).limit()));
    }

    void send(byte[] frame) {
        link.claim(frame.length).putBytes(0, frame);
        link.commit(frame.length);
        link.flush();
    }

    @Override
    public void onClosed(Link from) {
        closed = true;
    }

    @Override
    public void onFrame(Link from, DirectBuffer frame, int length) {
        blockLengths.put(in.wrap(frame, 0).templateId(), in.blockLength());
        if (in.templateId() == AckDecoder.TEMPLATE_ID || in.templateId() == FillReportDecoder.TEMPLATE_ID) {
            var bytes = new byte[length];
            frame.getBytes(0, bytes);
            reportFrames.add(HexFormat.of().formatHex(bytes));
        }
        switch (in.templateId()) {
            case ListingDecoder.TEMPLATE_ID -> {
                var part = new byte[length];
                frame.getBytes(0, part);
                listingParts.add(part);
                new ListingDecoder()
                        .wrapAndApplyHeader(frame, 0, in)
                        .instruments()
                        .forEach(instrument -> symbols.add(instrument.symbol()));
            }
            case ListingCompleteDecoder.TEMPLATE_ID -> answers.add(symbols.size() + " are listed");
            case LogonAcceptedDecoder.TEMPLATE_ID -> {
                accepted = true;
                var answer = new LogonAcceptedDecoder().wrapAndApplyHeader(frame, 0, in);
                clockNs = answer.clockNs();
                firstLogon = answer.firstLogon();
                logonMicros = answer.timeMicros();
            }
            case HeartbeatDecoder.TEMPLATE_ID -> onHeartbeat(new HeartbeatDecoder().wrapAndApplyHeader(frame, 0, in));
            case AckDecoder.TEMPLATE_ID -> {
                var ack = new AckDecoder().wrapAndApplyHeader(frame, 0, in);
                cancelCause = ack.cancelCause();
                ackedRequests.add(ack.request());
                report(ack.repeat(), ack.reportNumber(), ack.clientId() + " " + ack.outcome() + " #" + ack.sequence());
            }
            case OriginalDecoder.TEMPLATE_ID -> originals++;
            case EarlierDecoder.TEMPLATE_ID -> earlierReports++;
            case FillReportDecoder.TEMPLATE_ID -> {
                var fill = new FillReportDecoder().wrapAndApplyHeader(frame, 0, in);
                String role = fill.maker() == Bool.YES ? "made" : "took";
                report(
                        fill.repeat(),
                        fill.reportNumber(),
                        line(
                                fill.clientId(),
                                role,
                                fill.side(),
                                fill.quantity() + "@" + fill.price(),
                                "left",
                                fill.openQuantity(),
                                "fill",
                                fill.fillIndex()));
            }
            case RejectDecoder.TEMPLATE_ID -> {
                var reject = new RejectDecoder().wrapAndApplyHeader(frame, 0, in);
                String advice = reject.trySite() == SiteCode.NONE ? "" : " try " + reject.trySite();
                answers.add(line("reject", reject.request(), reject.cause() + advice));
            }
            case InvalidDecoder.TEMPLATE_ID ->
                answers.add("invalid: "
                        + new InvalidDecoder().wrapAndApplyHeader(frame, 0, in).reason());
            case UnknownDecoder.TEMPLATE_ID ->
                answers.add("unknown "
                        + new UnknownDecoder().wrapAndApplyHeader(frame, 0, in).request());
            case EntitlementsDecoder.TEMPLATE_ID -> {
                var told = new EntitlementsDecoder().wrapAndApplyHeader(frame, 0, in);
                entitlements = told.role().name();
                told.accounts().forEach(range -> entitlements += " " + range.first() + "-" + range.last());
            }
            case CutDecoder.TEMPLATE_ID -> answers.add("cut");
            case CloseDecoder.TEMPLATE_ID -> {
                var close = new CloseDecoder().wrapAndApplyHeader(frame, 0, in);
                answers.add("close " + close.cause());
                closeReason = close.reason();
            }
            case OrderStatusReplyDecoder.TEMPLATE_ID -> {
                var reply = new OrderStatusReplyDecoder().wrapAndApplyHeader(frame, 0, in);
                answers.add(line("status", reply.status(), reply.openQuantity() + "@" + reply.price()));
            }
            case OpenOrdersDecoder.TEMPLATE_ID -> {
                var part = new OpenOrdersDecoder().wrapAndApplyHeader(frame, 0, in);
                part.orders().forEach(order -> answers.add(line("open", order.clientId(), "session", order.session())));
                if (part.last() == Bool.YES) {
                    answers.add("no more");
                }
            }
            case SnapshotPartDecoder.TEMPLATE_ID ->
                onSnapshot(new SnapshotPartDecoder().wrapAndApplyHeader(frame, 0, in));
            case FeedUpdateDecoder.TEMPLATE_ID -> onUpdate(new FeedUpdateDecoder().wrapAndApplyHeader(frame, 0, in));
            case FeedHeartbeatDecoder.TEMPLATE_ID ->
                new FeedHeartbeatDecoder()
                        .wrapAndApplyHeader(frame, 0, in)
                        .instruments()
                        .forEach(idle -> feedHeartbeats.add(idle.instrument() + " #" + idle.sequence()));
            case FeedStateDecoder.TEMPLATE_ID -> {
                var change = new FeedStateDecoder().wrapAndApplyHeader(frame, 0, in);
                feed.add(line(change.instrument(), change.state()));
            }
            case GenerationOfferDecoder.TEMPLATE_ID -> {} // A damaged logon may ask for one.
            default -> {
                assertThat(in.templateId()).isEqualTo(SubscribedDecoder.TEMPLATE_ID);
                isSubscribed = true;
            }
        }
    }

    private long work(long nowNs) {
        if (nowNs >= pingDueNs) {
            pingDueNs = nowNs + 500 * TestVenue.MS;
            if (pinging && accepted) {
                send(encode(frame ->
                        new PingEncoder().wrapAndApplyHeader(frame, 0, out).limit()));
            }
        }
        return pingDueNs;
    }

    private void report(Bool repeat, long number, String text) {
        answers.add(repeat == Bool.YES ? "repeat " + text : text);
        if (repeat == Bool.NO) {
            reportNumbers.add(number);
        }
    }

    private void onHeartbeat(HeartbeatDecoder heartbeat) {
        heartbeats++;
        clockNs = heartbeat.clockNs();
        for (var shard : heartbeat.shards()) {
            if (shard.shard() == 0) {
                reportCursor = new Cursor(0, shard.reportPosition(), shard.reportNumber());
                feedPosition = shard.feedPosition();
                reachable = shard.reachable() == Bool.YES;
            }
        }
    }

    private void onSnapshot(SnapshotPartDecoder part) {
        snapshotShards.add(part.shard());
        if (part.shard() == 0 && part.first() == Bool.YES) {
            book.clear();
            sequences.clear();
            feed.add("snapshot at " + part.position());
        }
        for (var entry : part.sequences()) {
            if (entry.instrument() == 1) {
                sequences.add(entry.sequence());
            }
        }
        for (var order : part.orders()) {
            if (order.instrument() == 1) {
                assertThat(book.put(order.orderId(), order.quantity())).isNull();
            }
        }
    }

    private void onUpdate(FeedUpdateDecoder update) {
        var text = new StringBuilder(update.instrument() + " #" + update.sequence());
        for (var event : update.events()) {
            text.append(line(",", event.kind(), event.orderId(), event.side(), event.quantity() + "@" + event.price()));
            if (update.instrument() == 1) {
                long left = event.kind() == FeedEventCode.TRADE
                        ? book.getOrDefault(event.orderId(), 0L) - event.quantity()
                        : event.quantity();
                book.compute(event.orderId(), (id, old) -> left == 0 ? null : left);
            }
        }
        feed.add(text.toString());
        if (update.instrument() == 1 && update.last() == Bool.YES) {
            sequences.add(update.sequence());
        }
    }

    private static String line(Object... words) {
        return String.join(" ", Arrays.stream(words).map(Object::toString).toList());
    }

    private static byte[] encode(ToIntFunction<MutableDirectBuffer> encoder) {
        var frame = new ExpandableArrayBuffer();
        int length = encoder.applyAsInt(frame);
        return Arrays.copyOf(frame.byteArray(), length);
    }
}
