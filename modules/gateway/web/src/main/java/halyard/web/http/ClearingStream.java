package halyard.web.http;

import halyard.gateway.base.Deadline;
import halyard.gateway.base.EndCause;
import halyard.gateway.directory.Login;
import halyard.gateway.queries.Freshness;
import halyard.gateway.reports.Rewind;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.QuietClient;
import halyard.gateway.session.Session;
import halyard.gateway.uplink.GroupReader;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import halyard.venue.Instrument;
import halyard.web.json.ClearingEvents;
import halyard.web.json.Cuts;
import halyard.web.json.Field;
import halyard.web.json.Fields;
import halyard.web.json.JsonOut;
import halyard.web.net.Closing;
import halyard.web.net.Peer;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP answer that never ends: all firms' trades, all their order events, or one firm's. Each line is a batch, with the cursor that follows it. The
 * core paces it by its backlog, so a slow reader is served from the history.
 */
final class ClearingStream extends QuietClient implements Peer.Protocol {
    // On each thread. Firms' streams never take the clearing house's places.
    private static final int MAX_CLEARING_STREAMS = 32;
    private static final int MAX_FIRMS_STREAMS = 256;
    private static final int MAX_STREAMS_OF_A_FIRM = 8;

    private static final int MAX_BATCH_EVENTS = 500;
    private static final int ALL_SHARDS = -1;
    private static final int RETRY_MS = 100;
    private static final byte[] NEWLINE = {'\n'};

    // In place of a fresh position, and above any.
    private static final long UNASKED = Long.MAX_VALUE;
    private static final long ASKED = Long.MAX_VALUE - 1;

    private final Set<ClearingStream> openStreams;
    private final Peer peer;
    private final GatewayCore core;
    private final ClearingCursor cursor;
    private final int[] shards;
    /** The firm whose events it has, or {@link ClearingEvents#CLEARING}. */
    private final int reader;

    private final Session session;

    /** By shard: the position that covers all that was acked before the request. */
    private final long[] freshPositions;

    private @Nullable JsonOut batch;
    private int batchEvents;

    private ClearingStream(
            Set<ClearingStream> openStreams,
            Peer peer,
            GatewayCore core,
            Login login,
            ClearingCursor cursor,
            int[] shards,
            int reader) {
        this.reader = reader;
        this.openStreams = openStreams;
        this.peer = peer;
        this.core = core;
        this.cursor = cursor;
        this.shards = shards;
        freshPositions = new long[core.shards.length];
        Arrays.fill(freshPositions, UNASKED);
        session = core.open(login, 0, List.of(), this);
        session.outflow.bearStalls();
        peer.bearStalls();
    }

    /** {@code openStreams} are those of this thread. Throws {@code BadRequest} before it has changed anything. */
    static void start(Set<ClearingStream> openStreams, StartSearch.Request request, Fields fields) {
        GatewayCore core = request.core();
        Exchange exchange = request.exchange();
        String name = switch (Objects.requireNonNull(exchange.asked)) {
            case CLEARING_TRADES -> "trades";
            case CLEARING_ORDERS -> "orders";
            default -> "firm" + request.login().firm().id();
        };
        FillCursor[] given = ClearingCursor.parse(core, name, fields.optional(Field.CURSOR));
        int chosen = (int) fields.number(Field.SHARD, 0, core.shards.length - 1L, ALL_SHARDS);
        int[] shards =
                chosen == ALL_SHARDS ? IntStream.range(0, core.shards.length).toArray() : new int[] {chosen};
        StartSearch.find(
                request,
                fields,
                given,
                shards,
                (login, from) ->
                        open(openStreams, exchange, core, login, new ClearingCursor(core, name, from), shards));
    }

    private static void open(
            Set<ClearingStream> openStreams,
            Exchange exchange,
            GatewayCore core,
            Login login,
            ClearingCursor cursor,
            int[] shards) {
        int reader = exchange.asked == Route.FIRM_ORDERS ? login.firm().id() : ClearingEvents.CLEARING;
        if (core.isFullFor(login) || !makeRoom(openStreams, reader)) {
            exchange.reject(RejectCause.OVERLOAD, RETRY_MS, null);
        } else if (cursor.predatesACut()) {
            tellCuts(exchange, cursor);
        } else if (exchange.beginEndlessAnswer("application/x-ndjson")) {
            var stream = new ClearingStream(openStreams, exchange.peer(), core, login, cursor, shards, reader);
            openStreams.add(stream);
            stream.peer.speak(stream);
            for (int shard : shards) {
                if (reader == ClearingEvents.CLEARING) {
                    stream.session.reports.copyVenue(cursor.forCore(shard), exchange.asked == Route.CLEARING_TRADES);
                } else {
                    stream.session.reports.copyFirm(cursor.forCore(shard));
                }
                stream.askFresh(shard);
            }
        }
    }

    /** Returns whether there is a place. */
    private static boolean makeRoom(Set<ClearingStream> openStreams, int reader) {
        if (reader == ClearingEvents.CLEARING) {
            return makeRoom(openStreams, stream -> stream.reader == reader, MAX_CLEARING_STREAMS);
        }
        return makeRoom(openStreams, stream -> stream.reader == reader, MAX_STREAMS_OF_A_FIRM)
                && makeRoom(openStreams, stream -> stream.reader != ClearingEvents.CLEARING, MAX_FIRMS_STREAMS);
    }

    /** A rival that has stalled gives up its place. */
    private static boolean makeRoom(Set<ClearingStream> openStreams, Predicate<ClearingStream> isRival, int places) {
        if (openStreams.stream().filter(isRival).count() >= places) {
            openStreams.stream()
                    .filter(isRival)
                    .filter(stream -> stream.session.outflow.isStalled())
                    .findFirst()
                    .ifPresent(stalled -> {
                        openStreams.remove(stalled);
                        stalled.session.end(
                                EndCause.TOO_SLOW, "another stream needs the place; resume from the cursor");
                    });
        }
        return openStreams.stream().filter(isRival).count() < places;
    }

    /** A refusal, since a program could overlook a line. No stream runs through a cut. */
    private static void tellCuts(Exchange exchange, ClearingCursor cursor) {
        List<Rewind> cuts = cursor.passCuts();
        if (cuts.isEmpty()) {
            exchange.reject(RejectCause.UNREACHABLE, RETRY_MS, null);
            return;
        }
        JsonOut refusal = JsonOut.of("invalid")
                .text(
                        "reason",
                        "an operator has cut the history; undo all after each cut's position, and go on from this cursor")
                .text("cursor", cursor.toString());
        exchange.respond(
                HttpResponseStatus.BAD_REQUEST, Cuts.addRewinds(refusal, cuts).finish());
    }

    @Override
    public void onVenueEvent(int shard, GroupReader group) {
        if (!peer.isOpen()) {
            return;
        }
        Instrument instrument = instrumentOf(group.event.action.instrument);
        if (cursor.predatesACutOf(shard)) {
            closeForCut();
        } else if (instrument == null) {
            close(Closing.UNAVAILABLE, "this gateway has yet to hear shard " + shard + "'s listings");
        } else if (cursor.take(shard, group.event.position)) {
            new ClearingEvents(batch(), core.definitionsOf(shard).directory(), instrument, shard, reader).add(group);
            if (++batchEvents == MAX_BATCH_EVENTS) {
                sendBatch();
            }
            peer.markDue();
        }
    }

    @Override
    public void onTurn() {
        if (batchEvents > 0) {
            sendBatch();
        }
    }

    /** Its batch is the heartbeat, and moves the cursor over history that has nothing for this stream. */
    @Override
    public void onTick() {
        if (cursor.predatesACut()) {
            closeForCut();
            return;
        }
        for (int shard : shards) {
            cursor.advance(shard, session.reports.position(shard));
            if (freshPositions[shard] == UNASKED) {
                askFresh(shard);
            }
        }
        if (session.outflow.hasRoom()) {
            sendBatch();
        }
    }

    @Override
    public int backlog() {
        return peer.backlog();
    }

    @Override
    public void onEnded(EndCause cause, String reason) {
        if (cause == EndCause.BAD_CURSOR && cursor.predatesACut()) {
            closeForCut();
        } else {
            close(Closing.of(cause), reason);
        }
    }

    @Override
    public void onMessage(Object message) {
        close(Closing.MALFORMED, "send nothing after the request for a stream");
    }

    @Override
    public void onMalformed(DecoderException problem) {
        onMessage(problem);
    }

    @Override
    public void onSweep() {}

    @Override
    public void onClosed() {
        openStreams.remove(this);
        session.close();
    }

    @Override
    public int keptBytes() {
        return 0;
    }

    /** Null if it may yet be heard of. Release 0.1.0 kept no terms of what it delisted. */
    private @Nullable Instrument instrumentOf(int id) {
        Instrument listed = core.instruments().byId(id);
        return listed != null || !core.directory.knowsListingsOf(core.shardOf(id).rules)
                ? listed
                : new Instrument(id, Integer.toString(id));
    }

    private void askFresh(int shard) {
        freshPositions[shard] = ASKED;
        session.queries.fresh(shard, core.context.loop().nanoTime() + Deadline.ANSWER_NS, new Freshness() {
            @Override
            public void onConfirmed(long position) {
                freshPositions[shard] = position;
            }

            @Override
            public void onUnconfirmed(RejectCause cause, @Nullable Site trySite) {
                freshPositions[shard] = UNASKED;
            }
        });
    }

    private JsonOut batch() {
        if (batch == null) {
            batch = JsonOut.of("batch").array("events");
        }
        return batch;
    }

    private void sendBatch() {
        JsonOut out = batch().end().text("cursor", cursor.toString()).array("unreachable_shards");
        boolean more = false;
        for (int shard : shards) {
            more |= session.reports.position(shard) < freshPositions[shard];
            if (!core.canReach(shard)) {
                out.item(shard);
            }
        }
        batch = null;
        batchEvents = 0;
        sendLine(out.end().flag("more", more));
    }

    /** A gateway learns a shard's era only when it first hears the shard, which may be after the stream began. */
    private void closeForCut() {
        close(Closing.UNAVAILABLE, "an operator has cut the history; connect again to learn where");
    }

    /** An unsent batch is dropped with its cursor, so the next connection brings it. */
    private void close(Closing cause, String reason) {
        sendLine(JsonOut.of("close").name("cause", cause).text("reason", reason));
        Exchange.endEndlessAnswer(peer);
    }

    private void sendLine(JsonOut message) {
        byte[] json = message.finish();
        peer.append(json, json.length, NEWLINE);
    }
}
