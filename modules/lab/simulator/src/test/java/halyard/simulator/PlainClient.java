package halyard.simulator;

import halyard.clientprotocol.sbe.AckDecoder;
import halyard.clientprotocol.sbe.BarrierEncoder;
import halyard.clientprotocol.sbe.BarrierPassedDecoder;
import halyard.clientprotocol.sbe.Bool;
import halyard.clientprotocol.sbe.CancelOnDisconnectEncoder;
import halyard.clientprotocol.sbe.CloseCode;
import halyard.clientprotocol.sbe.CloseDecoder;
import halyard.clientprotocol.sbe.GenerationEncoder;
import halyard.clientprotocol.sbe.HeartbeatDecoder;
import halyard.clientprotocol.sbe.InvalidDecoder;
import halyard.clientprotocol.sbe.KindCode;
import halyard.clientprotocol.sbe.LaterGenerationDecoder;
import halyard.clientprotocol.sbe.LogonEncoder;
import halyard.clientprotocol.sbe.MassCancelEncoder;
import halyard.clientprotocol.sbe.MassCancelledDecoder;
import halyard.clientprotocol.sbe.MassQuoteEncoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.clientprotocol.sbe.MessageHeaderEncoder;
import halyard.clientprotocol.sbe.OriginCode;
import halyard.clientprotocol.sbe.OriginalDecoder;
import halyard.clientprotocol.sbe.PingEncoder;
import halyard.clientprotocol.sbe.RejectDecoder;
import halyard.clientprotocol.sbe.ScopeCode;
import halyard.clientprotocol.sbe.SideCode;
import halyard.clientprotocol.sbe.SubmitEncoder;
import halyard.clientprotocol.sbe.TimeInForceCode;
import halyard.clientprotocol.sbe.UnknownDecoder;
import halyard.fakeruntime.FakeLoop;
import halyard.orders.Site;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** One connection of the binary protocol that never resends or moves. It has a zone of its own, so it can be cut off alone. */
final class PlainClient implements LinkHandler {
    /** In the order heard: "ID OUTCOME" for a report, "ID CAUSE" for a reject, "ID UNKNOWN", and "ID swept N". */
    final List<String> heard = new ArrayList<>();

    final int zone;
    boolean reachable;
    /** By its last heartbeat's first shard. */
    boolean guarded;

    int guardedShard;
    /** For what it sends next. */
    long attemptTag;

    boolean resubmits;
    int account = 1;
    int instrument = 1;

    // Of its last ack, and its last barrier.
    long ackPosition;
    OriginCode ackOrigin = OriginCode.NULL_VAL;
    /** Whether the gateway said that an attempt of this connection made it. */
    boolean isAckOwn;

    long barrierPosition;
    long programPosition;

    @Nullable
    CloseCode closeCause;

    private final SimulatedVenue venue;
    private final FakeLoop loop;
    private final Link link;
    private final MessageHeaderEncoder out = new MessageHeaderEncoder();
    private final MessageHeaderDecoder in = new MessageHeaderDecoder();
    private final List<String> requests = new ArrayList<>();
    private boolean isOriginal;
    private long pingDueNs = Long.MAX_VALUE;

    /** Returns once it has logged on. */
    PlainClient(SimulatedVenue venue, Site gateway, int zone, int session, OptionalLong cursor) {
        this(venue, gateway, zone, session, cursor, client -> {});
    }

    /** {@code behindLogon} runs once the logon is written, and before it is read. */
    PlainClient(
            SimulatedVenue venue,
            Site gateway,
            int zone,
            int session,
            OptionalLong cursor,
            Consumer<PlainClient> behindLogon) {
        this(venue, gateway, zone, session, cursor, false, behindLogon);
    }

    PlainClient(
            SimulatedVenue venue,
            Site gateway,
            int zone,
            int session,
            OptionalLong cursor,
            boolean shares,
            Consumer<PlainClient> behindLogon) {
        this(venue, gateway, zone, SimulatedVenue.KEY, session, cursor, shares, behindLogon);
    }

    PlainClient(
            SimulatedVenue venue,
            Site gateway,
            int zone,
            String key,
            int session,
            OptionalLong cursor,
            boolean shares,
            Consumer<PlainClient> behindLogon) {
        this.venue = venue;
        this.zone = zone;
        venue.world.network().setDelay(zone, gateway.ordinal(), 25_000, 0);
        loop = venue.world.newLoop("plain-" + zone, zone);
        loop.start(started -> this::ping);
        link = loop.connect(venue.gateway(gateway).node.address(), 64 << 10, this);
        venue.await("a connection", SimulatedVenue.SECOND, link::isOpen);
        send(frame -> {
            var logon = new LogonEncoder()
                    .wrapAndApplyHeader(frame, 0, out)
                    .startedMicros(0)
                    .lastGeneration(0)
                    .wantsGeneration(Bool.NO)
                    .sharesSession(shares ? Bool.YES : Bool.NO)
                    .programName(0)
                    .ageMicros(0)
                    .defersStart(Bool.NO)
                    .startsLate(Bool.YES)
                    .session(session);
            LogonEncoder.CursorsEncoder cursors = logon.cursorsCount(cursor.isPresent() ? 1 : 0);
            cursor.ifPresent(position -> cursors.next()
                    .shard(0)
                    .position(position)
                    .reportNumber(0)
                    .era(0)
                    .seen(position));
            return logon.key(key).limit();
        });
        behindLogon.accept(this);
        venue.await("a logon", SimulatedVenue.SECOND, () -> reachable);
        pingDueNs = loop.nanoTime() + 500 * SimulatedVenue.MS;
        loop.wake();
    }

    void buy(String id) {
        submit(KindCode.NEW, id, "", 0);
    }

    void replace(String id, String order) {
        submit(KindCode.REPLACE, id, order, 0);
    }

    /** The deadline is in the gateway's clock, or 0. */
    void reduce(String id, String order, long deadlineNs) {
        submit(KindCode.REDUCE, id, order, deadlineNs);
    }

    void cancel(String id, String order) {
        submit(KindCode.CANCEL, id, order, 0);
    }

    /** Always of the same sides, so that those which stand are kept. */
    void quote(String id) {
        send(frame -> {
            var quote = new MassQuoteEncoder()
                    .wrapAndApplyHeader(frame, 0, out)
                    .account(1)
                    .resubmission(Bool.NO);
            quote.entriesCount(1)
                    .next()
                    .request(numberFor(id))
                    .deadlineNs(0)
                    .bidPrice(90)
                    .bidQuantity(5)
                    .offerPrice(110)
                    .offerQuantity(5)
                    .instrument(instrument)
                    .attemptTag(0);
            return quote.clientId(id).limit();
        });
    }

    void cancelAll(String id) {
        send(frame -> new MassCancelEncoder()
                .wrapAndApplyHeader(frame, 0, out)
                .request(numberFor(id))
                .target(0)
                .instrument(0)
                .scope(ScopeCode.FIRM)
                .attemptTag(attemptTag)
                .clientId(id)
                .limit());
    }

    void cancelOnDisconnect(int graceMs) {
        send(frame -> new CancelOnDisconnectEncoder()
                .wrapAndApplyHeader(frame, 0, out)
                .graceMs(graceMs)
                .limit());
    }

    void barrier(String id, int shard) {
        send(frame -> new BarrierEncoder()
                .wrapAndApplyHeader(frame, 0, out)
                .request(numberFor(id))
                .shard(shard)
                .limit());
    }

    PlainClient inGeneration(long generation) {
        send(frame -> new GenerationEncoder()
                .wrapAndApplyHeader(frame, 0, out)
                .generation(generation)
                .ageMicros(0)
                .limit());
        return this;
    }

    void stopPinging() {
        pingDueNs = Long.MAX_VALUE;
    }

    boolean isOpen() {
        return link.isOpen();
    }

    void close() {
        link.close();
    }

    /** Runs the world until something has been said of the ID, and returns the first such line. */
    String awaitAnswer(String id) {
        venue.await(
                "an answer to " + id,
                2 * SimulatedVenue.SECOND,
                () -> heard.stream().anyMatch(line -> line.startsWith(id + " ")));
        return heard.stream()
                .filter(line -> line.startsWith(id + " "))
                .findFirst()
                .orElseThrow();
    }

    @Override
    public void onClosed(Link from) {}

    @Override
    public void onFrame(Link from, DirectBuffer frame, int length) {
        switch (in.wrap(frame, 0).templateId()) {
            case HeartbeatDecoder.TEMPLATE_ID ->
                new HeartbeatDecoder().wrapAndApplyHeader(frame, 0, in).shards().forEach(shard -> {
                    reachable = shard.reachable() == Bool.YES;
                    guarded = shard.shard() == guardedShard ? shard.guarded() == Bool.YES : guarded;
                });
            case AckDecoder.TEMPLATE_ID -> {
                var ack = new AckDecoder().wrapAndApplyHeader(frame, 0, in);
                ackPosition = ack.position();
                ackOrigin = ack.origin();
                isAckOwn = ack.request() != AckDecoder.requestNullValue() && (ack.repeat() == Bool.NO || isOriginal);
                isOriginal = false;
                String id = ack.clientId();
                heard.add(id.isEmpty() ? ack.refId() + " " + ack.cancelCause() : id + " " + ack.outcome());
            }
            case OriginalDecoder.TEMPLATE_ID -> isOriginal = true;
            case RejectDecoder.TEMPLATE_ID -> {
                var reject = new RejectDecoder().wrapAndApplyHeader(frame, 0, in);
                note(reject.request(), reject.cause().name());
            }
            case LaterGenerationDecoder.TEMPLATE_ID ->
                heard.add("generation "
                        + new LaterGenerationDecoder()
                                .wrapAndApplyHeader(frame, 0, in)
                                .generation());
            case BarrierPassedDecoder.TEMPLATE_ID -> {
                var passed = new BarrierPassedDecoder().wrapAndApplyHeader(frame, 0, in);
                barrierPosition = passed.position();
                programPosition = passed.programPosition();
                note(passed.request(), "passed");
            }
            case InvalidDecoder.TEMPLATE_ID ->
                note(new InvalidDecoder().wrapAndApplyHeader(frame, 0, in).request(), "INVALID");
            case CloseDecoder.TEMPLATE_ID ->
                closeCause = new CloseDecoder().wrapAndApplyHeader(frame, 0, in).cause();
            case UnknownDecoder.TEMPLATE_ID ->
                note(new UnknownDecoder().wrapAndApplyHeader(frame, 0, in).request(), "UNKNOWN");
            case MassCancelledDecoder.TEMPLATE_ID -> {
                var swept = new MassCancelledDecoder().wrapAndApplyHeader(frame, 0, in);
                String repeat = swept.repeat() == Bool.YES ? " before" : "";
                note(swept.request(), "swept " + swept.shards().next().cancelled() + repeat);
            }
            default -> {}
        }
    }

    private void note(long request, String answer) {
        heard.add(requests.get((int) request) + " " + answer);
    }

    private long numberFor(String id) {
        requests.add(id);
        return requests.size() - 1L;
    }

    private void submit(KindCode kind, String id, String order, long deadlineNs) {
        send(frame -> new SubmitEncoder()
                .wrapAndApplyHeader(frame, 0, out)
                .request(numberFor(id))
                .price(100)
                .quantity(kind == KindCode.REDUCE ? 1 : 10)
                .account(account)
                .instrument(instrument)
                .kind(kind)
                .side(SideCode.BUY)
                .timeInForce(TimeInForceCode.GTC)
                .resubmission(resubmits ? Bool.YES : Bool.NO)
                .attemptTag((int) attemptTag)
                .deadlineNs(deadlineNs)
                .clientId(id)
                .refId(order)
                .limit());
    }

    private long ping(long nowNs) {
        if (nowNs >= pingDueNs) {
            pingDueNs = nowNs + 500 * SimulatedVenue.MS;
            send(frame -> new PingEncoder().wrapAndApplyHeader(frame, 0, out).limit());
        }
        return pingDueNs;
    }

    private void send(ToIntFunction<MutableDirectBuffer> encoder) {
        link.commit(encoder.applyAsInt(link.claim(256)));
        link.flush();
    }
}
