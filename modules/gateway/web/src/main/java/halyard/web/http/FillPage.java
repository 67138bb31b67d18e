package halyard.web.http;

import halyard.adapter.QuietClient;
import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.OwnFill;
import halyard.gateway.core.directory.Login;
import halyard.gateway.core.queries.Freshness;
import halyard.gateway.core.session.EndCause;
import halyard.gateway.core.session.Session;
import halyard.gateway.core.streams.Rewind;
import halyard.orders.RejectCause;
import halyard.orders.SessionKey;
import halyard.orders.Sharding;
import halyard.orders.Site;
import halyard.venue.Firm;
import halyard.venue.Instrument;
import halyard.web.json.BadRequest;
import halyard.web.json.Cuts;
import halyard.web.json.Field;
import halyard.web.json.Fields;
import halyard.web.json.JsonOut;
import halyard.web.json.Reports;
import halyard.web.json.Requests;
import halyard.web.json.Restatements;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;

/** Reads one page of a firm's fills from a drop copy of its own. The cursor holds all the state between pages. */
final class FillPage extends QuietClient {
    private static final int DEFAULT_LIMIT = 1000;
    private static final int MAX_LIMIT = 10_000;
    private static final int MAX_PAGES_PER_FIRM = 8;
    /** A firm's fills may lie far apart in the history. The page then ends short, with a cursor that has moved. */
    private static final long READ_LIMIT_NS = 1_000_000_000;
    /** The core takes 2 s to refuse a cursor that lies ahead, and can't while a replica is away. */
    private static final long START_LIMIT_NS = 3_000_000_000L;

    private static final int RETRY_MS = 100;

    /** What all pages share. The executor runs its tasks on their thread, outside any core. */
    record Shared(int shardCount, Int2IntCounterMap pagesByFirm, Executor later) {}

    private final Shared shared;
    private final Exchange exchange;
    private final GatewayCore core;
    private final Firm firm;
    private final Requests.Scope scope;
    private final int limit;
    private final FillCursor[] cursors;
    private final List<FillCursor> askedFrom;
    /** By shard: how many of the fills that come first were on the page before. */
    private final int[] toSkip;
    /** By shard: the position that covers all that was acked before the request. */
    private final long[] freshPositions;

    private final long sinceNs;
    private final JsonOut json = JsonOut.of("fills").array("fills");
    /** They have an array of their own, since a reader that knows no busts would book one as a fill. */
    private final List<Runnable> busts = new ArrayList<>();

    private final Session session;
    private int count;
    private boolean ended;

    private FillPage(Shared shared, Exchange exchange, Fields fields, GatewayCore core, Login login) {
        this.shared = shared;
        this.exchange = exchange;
        this.core = core;
        firm = login.firm();
        scope = Requests.scope(fields, core);
        limit = (int) fields.number(Field.LIMIT, 1, MAX_LIMIT, DEFAULT_LIMIT);
        cursors = FillCursor.parse(fields.optional(Field.CURSOR), shared.shardCount);
        askedFrom = List.of(cursors);
        fields.requireAllRead();
        if (scope.account() != 0 && !core.belongsTo(firm, scope.account())) {
            throw new BadRequest("the account is not the firm's");
        }
        toSkip = Arrays.stream(cursors).mapToInt(FillCursor::fills).toArray();
        freshPositions = new long[cursors.length];
        Arrays.fill(freshPositions, Long.MAX_VALUE);
        sinceNs = core.awakeNs();
        session = core.open(login, 0, List.of(), this);
        shared.pagesByFirm.incrementAndGet(firm.id());
    }

    /** Throws {@link BadRequest}. */
    static void start(Shared shared, Exchange exchange, Fields fields, GatewayCore core, Login login) {
        if (core.isFullFor(login) || shared.pagesByFirm.get(login.firm().id()) >= MAX_PAGES_PER_FIRM) {
            exchange.reject(RejectCause.OVERLOAD, RETRY_MS, null);
            return;
        }
        var page = new FillPage(shared, exchange, fields, core, login);
        for (int shard = 0; shard < shared.shardCount; shard++) {
            page.read(shard);
        }
    }

    @Override
    public void onBust(EventReader event, OwnFill own) {
        onFill(event, own, false); // It counts like one, for the cursor and the limit.
    }

    @Override
    public void onFill(EventReader event, OwnFill own, boolean repeat) {
        int shard = Sharding.shardOf(event.action.instrument, cursors.length);
        if (ended || count == limit) {
            return;
        }
        FillCursor before = cursors[shard];
        boolean samePosition = event.position == before.position() + 1;
        if (samePosition && toSkip[shard] > 0) {
            toSkip[shard]--;
            return;
        }
        toSkip[shard] = 0;
        // Not the event's own era, whose last positions may be in doubt.
        cursors[shard] = new FillCursor(core.era(shard), event.position - 1, samePosition ? before.fills() + 1 : 1);
        if (firm.owns(own.account)
                && (scope.account() == 0 || scope.account() == own.account)
                && (scope.instrument() == 0 || scope.instrument() == event.action.instrument)) {
            add(event, own, shard);
        }
    }

    @Override
    public void onTick() {
        finishIfDue();
    }

    @Override
    public void onEnded(EndCause cause, String reason) {
        if (cause == EndCause.BAD_CURSOR) {
            refuseCursor(reason);
        } else {
            exchange.reject(RejectCause.UNREACHABLE, RETRY_MS, null);
        }
        end();
    }

    private void refuseCursor(String reason) {
        FillCursor[] good = askedFrom.toArray(FillCursor[]::new);
        List<Rewind> rewinds = Rewind.ofEach(
                IntStream.range(0, good.length)
                        .mapToObj(shard -> good[shard].forCore(shard))
                        .toList(),
                core);
        if (rewinds.isEmpty()) {
            exchange.invalid(reason + "; start again without it");
            return;
        }
        rewinds.stream()
                .map(Rewind::resume)
                .forEach(from -> good[from.shard()] = new FillCursor(from.era(), from.position(), 0));
        JsonOut refusal = JsonOut.of("invalid").text("reason", reason).text("cursor", FillCursor.format(good));
        exchange.respond(
                HttpResponseStatus.BAD_REQUEST,
                Cuts.addRewinds(refusal, rewinds).finish());
    }

    private void read(int shard) {
        session.restartReports(cursors[shard].forCore(shard));
        session.queryFresh(shard, new Freshness() {
            @Override
            public void onConfirmed(long position) {
                freshPositions[shard] = position;
                shared.later.execute(FillPage.this::finishIfDue);
            }

            @Override
            public void onUnconfirmed(RejectCause cause, @Nullable Site trySite) {
                fail(cause, trySite);
            }
        });
    }

    private void add(EventReader event, OwnFill own, int shard) {
        Instrument instrument = core.instruments().byId(event.action.instrument);
        if (instrument == null) {
            fail(RejectCause.UNREACHABLE, null); // This gateway has yet to learn its tick.
            return;
        }
        if (event.kind == EventKind.BUST) {
            EventReader kept = event.copyOfBust();
            OwnFill party = own.copy();
            busts.add(() -> endItem(
                    Restatements.bust(json.object().text("type", "bust"), kept, party, instrument, shard), party));
        } else {
            endItem(Reports.fill(json.object().text("type", "fill"), event, own, instrument, shard, false), own);
        }
        if (++count == limit) {
            shared.later.execute(this::finishIfDue);
        }
    }

    private static void endItem(JsonOut out, OwnFill own) {
        out.integer("session", SessionKey.number(own.session))
                .wide("report_number", own.reportNumber)
                .end();
    }

    private void finishIfDue() {
        if (ended) {
            return;
        }
        boolean full = count == limit;
        boolean more = full;
        boolean started = true;
        for (int shard = 0; shard < cursors.length && !full; shard++) {
            long position = session.reportPosition(shard);
            if (position > cursors[shard].position()) {
                cursors[shard] = new FillCursor(core.era(shard), position, 0);
            }
            more |= position < freshPositions[shard];
            started &= position != Session.NO_POSITION && freshPositions[shard] != Long.MAX_VALUE;
        }
        long tookNs = core.awakeNs() - sinceNs;
        if (full || !more || (started && tookNs > READ_LIMIT_NS)) {
            json.end().array("busts");
            busts.forEach(Runnable::run);
            exchange.answer(
                    json.end().text("cursor", FillCursor.format(cursors)).flag("more", more));
            end();
        } else if (tookNs > START_LIMIT_NS) {
            fail(RejectCause.UNREACHABLE, null);
        }
    }

    private void fail(RejectCause cause, @Nullable Site trySite) {
        exchange.reject(cause, RETRY_MS, trySite);
        end();
    }

    private void end() {
        if (!ended) {
            ended = true;
            shared.pagesByFirm.decrementAndGet(firm.id());
            shared.later.execute(session::close);
        }
    }
}
