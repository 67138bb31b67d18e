package halyard.web.http;

import halyard.gateway.base.EndCause;
import halyard.gateway.base.FairPlaces;
import halyard.gateway.directory.Login;
import halyard.gateway.queries.Freshness;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.QuietClient;
import halyard.gateway.session.Session;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import halyard.web.json.BadRequest;
import halyard.web.json.Field;
import halyard.web.json.Fields;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns a request's {@code from} into a cursor, by asking each shard. The request then goes on as if it had come with that. */
final class StartSearch extends QuietClient {
    /** In a gateway. Each may read a whole file of the history, while replays wait for the same disk. */
    static final int MAX_FOR_A_TIME = 4;

    private static final long NOW = Long.MAX_VALUE;
    private static final int RETRY_MS = 100;

    /**
     * @param later runs a task on this thread, outside the core
     * @param ifKeyHolds runs a step of the request, unless its key has been revoked meanwhile
     */
    record Request(
            Exchange exchange,
            GatewayCore core,
            Login login,
            FairPlaces timeSearches,
            Executor later,
            Consumer<Consumer<Login>> ifKeyHolds) {}

    private final Request request;
    private final FillCursor[] cursors;
    private final long timeMicros;
    private final BiConsumer<Login, FillCursor[]> then;
    private final Session session;
    private int shardsLeft;
    private boolean ended;

    private StartSearch(Request request, FillCursor[] cursors, long timeMicros, BiConsumer<Login, FillCursor[]> then) {
        this.request = request;
        this.cursors = cursors;
        this.timeMicros = timeMicros;
        this.then = then;
        session = request.core.open(request.login, 0, List.of(), this);
    }

    /** Reads the last of the fields. With no {@code from}, the {@code given} cursors stand. Throws {@link BadRequest}. */
    static void find(
            Request request, Fields fields, FillCursor[] given, int[] shards, BiConsumer<Login, FillCursor[]> then) {
        String from = fields.optional(Field.FROM);
        fields.requireAllRead();
        if (from == null) {
            then.accept(request.login, given);
            return;
        }
        if (fields.optional(Field.CURSOR) != null) {
            throw new BadRequest("give from or cursor, not both");
        }
        long timeMicros = microsOf(from);
        int firm = request.login.firm().id();
        if (request.core.isFullFor(request.login) || (timeMicros != NOW && !request.timeSearches.hasRoomFor(firm))) {
            request.exchange.reject(RejectCause.OVERLOAD, RETRY_MS, null);
        } else {
            new StartSearch(request, given, timeMicros, then).ask(shards);
        }
    }

    @Override
    public void onTick() {}

    @Override
    public void onEnded(EndCause cause, String reason) {
        if (!ended) {
            request.exchange.unavailable(reason, RETRY_MS);
            end();
        }
    }

    private static long microsOf(String from) {
        try {
            return from.equals("now")
                    ? NOW
                    : TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, OffsetDateTime.parse(from))
                            .plusNanos(999));
        } catch (DateTimeParseException notATime) {
            throw new BadRequest("from must be now, or a time such as 2027-01-10T08:00:00Z; percent-encode a +");
        }
    }

    private void ask(int[] shards) {
        shardsLeft = shards.length;
        if (timeMicros != NOW) {
            request.timeSearches.take(request.login.firm().id());
        }
        for (int shard : shards) {
            var listener = new Freshness() {
                @Override
                public void onConfirmed(long position) {
                    onFound(shard, position);
                }

                @Override
                public void onUnconfirmed(RejectCause cause, @Nullable Site trySite) {
                    request.exchange.reject(cause, RETRY_MS, trySite);
                    end();
                }
            };
            if (timeMicros == NOW) {
                session.queries.fresh(shard, request.exchange.answerByNs(), listener);
            } else {
                session.queries.findTime(shard, timeMicros, request.exchange.answerByNs(), listener);
            }
        }
    }

    private void onFound(int shard, long position) {
        cursors[shard] = new FillCursor(request.core.era(shard), position, 0);
        if (--shardsLeft == 0 && !ended) {
            end();
            request.later.execute(() -> request.ifKeyHolds.accept(login -> {
                if (request.exchange.peer().isOpen() && !request.exchange.isOver()) {
                    then.accept(login, cursors);
                }
            }));
        }
    }

    private void end() {
        if (!ended) {
            ended = true;
            if (timeMicros != NOW) {
                request.timeSearches.release(request.login.firm().id());
            }
            request.later.execute(session::close);
        }
    }
}
