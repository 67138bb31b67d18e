package halyard.web.http;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.gateway.base.EndCause;
import halyard.gateway.base.Position;
import halyard.gateway.directory.Login;
import halyard.gateway.queries.Freshness;
import halyard.gateway.reports.Rewind;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.QuietClient;
import halyard.gateway.session.Session;
import halyard.gateway.uplink.OwnFill;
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
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of a firm's fills from a drop copy of its own. The cursor holds all the state between pages, but can't
 * point into an action. So a page that runs out of time reads on, for the request that comes with its cursor.
 */
final class FillPage extends QuietClient {
    private static final int DEFAULT_LIMIT = 1000;
    private static final int MAX_LIMIT = 10_000;
    private static final int MAX_PAGES_PER_FIRM = 8;
    /** A firm's fills may lie far apart in the history. The page then ends short, with a cursor that has moved. */
    private static final long READ_LIMIT_NS = 1_000_000_000;
    /** The core takes 2 s to refuse a cursor that lies ahead, and can't while a replica is away. */
    private static final long START_LIMIT_NS = 3_000_000_000L;

    private static final long WAIT_FOR_NEXT_NS = 10_000_000_000L;

    private static final int RETRY_MS = 100;
    private static final long HAS_MOVED = Long.MIN_VALUE;

    /** What all pages share. The executor runs its tasks on their thread, outside any core. */
    record Shared(int shardCount, List<FillPage> pages, Executor later) {}

    private record Question(GatewayCore core, Login login, Requests.Scope scope, int limit, List<FillCursor> from) {}

    private final Shared shared;
    private final GatewayCore core;
    private final Firm firm;
    private final Requests.Scope scope;
    private final int limit;
    private final FillCursor[] cursors;
    /** By shard: how many of the fills that come first were on the page before. */
    private final int[] toSkip;
    /** By shard: the position that covers all that was acked before the request. */
    private final long[] freshPositions;
    /** By shard: where the reading stood at the request, or {@link #HAS_MOVED} once it has met a fill. */
    private final long[] askedAt;

    /** They have an array of their own, since a reader that knows no busts would book one as a fill. */
    private final List<Runnable> busts = new ArrayList<>();

    private final Session session;
    private Question question;
    /** Null while it reads ahead. */
    private @Nullable Exchange exchange;

    private JsonOut json = JsonOut.of("fills").array("fills");
    private long sinceNs;
    private int count;
    private boolean ended;

    private FillPage(Shared shared, Question question) {
        this.shared = shared;
        this.question = question;
        core = question.core;
        firm = question.login.firm();
        scope = question.scope;
        limit = question.limit;
        cursors = question.from.toArray(FillCursor[]::new);
        toSkip = Arrays.stream(cursors).mapToInt(FillCursor::fills).toArray();
        freshPositions = new long[cursors.length];
        askedAt = new long[cursors.length];
        session = core.open(question.login, 0, List.of(), this);
        shared.pages.add(this);
        for (int shard = 0; shard < cursors.length; shard++) {
            session.reports.restart(cursors[shard].forCore(shard));
        }
    }

    /** Throws {@link BadRequest}. */
    static void start(Shared shared, StartSearch.Request request, Fields fields) {
        GatewayCore core = request.core();
        Requests.Scope scope = Requests.scope(fields, core);
        int limit = (int) fields.number(Field.LIMIT, 1, MAX_LIMIT, DEFAULT_LIMIT);
        FillCursor[] given = FillCursor.parse(fields.optional(Field.CURSOR), shared.shardCount);
        if (scope.account() != 0) {
            Requests.requireOwn(request.login().firm(), scope.account(), false, core);
        }
        StartSearch.find(
                request,
                fields,
                given,
                IntStream.range(0, shared.shardCount).toArray(),
                (login, from) ->
                        open(shared, request.exchange(), new Question(core, login, scope, limit, List.of(from))));
    }

    private static void open(Shared shared, Exchange exchange, Question question) {
        GatewayCore core = question.core;
        Login login = question.login;
        List<FillPage> firmsPages = shared.pages.stream()
                .filter(page -> page.firm.id() == login.firm().id())
                .toList();
        List<FillPage> ahead =
                firmsPages.stream().filter(page -> page.exchange == null).toList();
        for (FillPage page : ahead) {
            if (page.question.equals(question)) {
                page.serve(exchange);
                return;
            }
        }
        boolean needsAPlace = firmsPages.size() >= MAX_PAGES_PER_FIRM;
        if (core.isFullFor(login) || (needsAPlace && ahead.isEmpty())) {
            exchange.reject(RejectCause.OVERLOAD, RETRY_MS, null);
            return;
        }
        if (needsAPlace) {
            ahead.get(0).end();
        }
        new FillPage(shared, question).serve(exchange);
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
        askedAt[shard] = HAS_MOVED;
        FillCursor before = cursors[shard];
        boolean samePosition = event.position == before.position() + 1;
        if (samePosition && toSkip[shard] > 0) {
            toSkip[shard]--;
            return;
        }
        toSkip[shard] = 0;
        // Not the event's own era, whose last positions may be in doubt.
        cursors[shard] = new FillCursor(core.era(shard), event.position - 1, samePosition ? before.fills() + 1 : 1);
        if ((scope.account() == 0 || scope.account() == own.account)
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
        if (cause == EndCause.BAD_CURSOR && exchange != null) {
            refuseCursor(exchange, reason);
        } else if (exchange != null) {
            exchange.unavailable(reason, RETRY_MS);
        }
        end();
    }

    private void refuseCursor(Exchange asker, String reason) {
        FillCursor[] good = question.from.toArray(FillCursor[]::new);
        List<Rewind> rewinds = core.rewindsOf(IntStream.range(0, good.length)
                .mapToObj(shard -> good[shard].forCore(shard))
                .toList());
        if (rewinds.isEmpty()) {
            asker.invalid(reason + "; start again without it");
            return;
        }
        rewinds.stream()
                .map(Rewind::resume)
                .forEach(from -> good[from.shard()] = new FillCursor(from.era(), from.position(), 0));
        JsonOut refusal = JsonOut.of("invalid").text("reason", reason).text("cursor", FillCursor.format(good));
        asker.respond(
                HttpResponseStatus.BAD_REQUEST,
                Cuts.addRewinds(refusal, rewinds).finish());
    }

    private void serve(Exchange asker) {
        exchange = asker;
        sinceNs = core.awakeNs();
        Arrays.fill(freshPositions, Long.MAX_VALUE);
        for (int shard = 0; shard < cursors.length; shard++) {
            askedAt[shard] = Math.max(cursors[shard].position(), session.reports.position(shard));
            askFresh(shard, asker.answerByNs());
        }
    }

    private void askFresh(int shard, long answerByNs) {
        session.queries.fresh(shard, answerByNs, new Freshness() {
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
        long tookNs = core.awakeNs() - sinceNs;
        if (exchange == null && tookNs > WAIT_FOR_NEXT_NS) {
            end();
        }
        if (ended || exchange == null) {
            return;
        }
        boolean full = count == limit;
        boolean more = full;
        boolean started = true;
        int stalled = -1;
        for (int shard = 0; shard < cursors.length && !full; shard++) {
            long position = session.reports.position(shard);
            if (position > cursors[shard].position()) {
                cursors[shard] = new FillCursor(core.era(shard), position, 0);
            }
            more |= position < freshPositions[shard];
            stalled = position < freshPositions[shard] && position <= askedAt[shard] ? shard : stalled;
            started &= position != Position.NONE && freshPositions[shard] != Long.MAX_VALUE;
        }
        boolean isDue = tookNs > READ_LIMIT_NS || exchange.peer().clockNs() > exchange.answerByNs();
        if (started && isDue && stalled >= 0) {
            exchange.unavailable(
                    "shard " + stalled + "'s history at position " + (askedAt[stalled] + 1)
                            + " can't be read now; ask again with the same cursor",
                    RETRY_MS);
            exchange = null; // It reads on, in case the history is only slow.
            sinceNs = core.awakeNs();
        } else if (full || !more || (started && isDue)) {
            json.end().array("busts");
            busts.forEach(Runnable::run);
            exchange.answer(
                    json.end().text("cursor", FillCursor.format(cursors)).flag("more", more));
            if (full || !more) {
                end();
            } else {
                readAhead();
            }
        } else if (tookNs > START_LIMIT_NS) {
            fail(RejectCause.UNREACHABLE, null);
        }
    }

    private void readAhead() {
        question = new Question(core, question.login, scope, limit, List.of(cursors));
        exchange = null;
        json = JsonOut.of("fills").array("fills");
        busts.clear();
        count = 0;
        sinceNs = core.awakeNs();
    }

    private void fail(RejectCause cause, @Nullable Site trySite) {
        if (exchange != null) {
            exchange.reject(cause, RETRY_MS, trySite);
        }
        end();
    }

    private void end() {
        if (!ended) {
            ended = true;
            shared.pages.remove(this);
            shared.later.execute(session::close);
        }
    }
}
