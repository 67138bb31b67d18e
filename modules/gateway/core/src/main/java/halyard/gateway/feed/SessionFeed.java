package halyard.gateway.feed;

import halyard.gateway.base.ByShard;
import halyard.gateway.base.Caller;
import halyard.gateway.base.Context;
import halyard.gateway.base.Deadline;
import halyard.gateway.base.Position;
import halyard.gateway.directory.DirectoryCopies;
import halyard.gateway.directory.FreshNames;
import halyard.gateway.directory.Permissions;
import halyard.gateway.queries.Asker;
import halyard.gateway.queries.Queries;
import halyard.gateway.reports.Cursor;
import halyard.gateway.reports.HeldStarts;
import halyard.gateway.reports.ShardReports;
import halyard.orders.RejectCause;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One session's market data: its subscription, and its questions about trading status. */
public final class SessionFeed {
    /** What all of a core's sessions share. */
    public record Source(
            Context context,
            DirectoryCopies directory,
            FreshNames names,
            ByShard<ShardReports> shards,
            HeldStarts heldStarts,
            FeedRounds rounds) {}

    private final Source source;
    private final Subscriber subscriber;
    private final Asker asker;
    private final Permissions permissions;
    private final Set<StatusWatch> watches = new LinkedHashSet<>();
    private @Nullable Subscription subscription;
    /** Requests to subscribe or unsubscribe are counted, so that one that had to wait undoes no later one. */
    private long latestTurn;

    private long turnInForce;
    private boolean isSubscribing;

    public SessionFeed(Source source, Subscriber subscriber, Asker asker, Permissions permissions) {
        this.source = source;
        this.subscriber = subscriber;
        this.asker = asker;
        this.permissions = permissions;
    }

    /**
     * Starts the public feed, in place of any earlier subscription. An instrument that can't be denied is taken on trust.
     *
     * @param instruments none means all
     * @param snapshot whether shards without a cursor start with a snapshot, or just from now
     */
    public void subscribe(long request, int[] instruments, List<Cursor> cursors, boolean snapshot) {
        Caller caller = asker.caller;
        if (!caller.admitUnless(request, problemOf(cursors))) {
            return;
        }
        long turn = ++latestTurn;
        // "Now" must come before all that the client has sent since.
        boolean mayStartLater = snapshot || cursors.size() == source.shards.size();
        Runnable start = () -> {
            if (turn > turnInForce && (mayStartLater || isSubscribing)) {
                turnInForce = turn;
                subscribeAnew(request).start(instruments, cursors, snapshot);
            } else {
                caller.reject(request, RejectCause.OVERLOAD, null);
            }
        };
        isSubscribing = true;
        if (Arrays.stream(instruments).allMatch(source.directory.instruments::has)) {
            start.run();
        } else {
            permissions.check(
                    source.names.ofInstruments(instruments),
                    Deadline.answerTimeOfInput(
                            caller.inputSinceNs, source.context.loop().nanoTime()),
                    () -> caller.invalid(request, Permissions.NOT_LISTED),
                    cause -> start.run());
        }
        isSubscribing = false;
    }

    /** Like {@link #subscribe}, for one shard. Updates without a trade may be left out. */
    public void subscribeToTrades(Cursor cursor) {
        subscribeAnew(0).startWithOnlyTrades(cursor);
    }

    /** Why {@link #subscribe} would refuse the cursors, or null. */
    public @Nullable String problemOf(List<Cursor> cursors) {
        return Cursor.problem(cursors, source.shards.size());
    }

    public boolean isSubscribed() {
        return subscription != null && !subscription.hasEnded();
    }

    public void unsubscribe() {
        turnInForce = ++latestTurn;
        endSubscription();
    }

    private void endSubscription() {
        if (subscription != null) {
            subscription.end();
            subscription = null;
        }
    }

    /** All of the shard's updates up to here have been sent, or {@link Position#NONE}. */
    public long position(int shard) {
        return subscription == null || subscription.hasEnded() || asker.caller.is(Caller.FAILED | Caller.CLOSED)
                ? Position.NONE
                : subscription.position(shard);
    }

    /** Asks for the trading status of a listed instrument, or with 0 of all. The listener may hear a failure during this call. */
    public void queryStatus(int instrument, long answerByNs, StatusListener listener) {
        queryStatus(instrument, answerByNs, listener, null);
    }

    /** The same for one instrument, and then its changes until the watch or the session ends. The caller bounds how many. */
    public StatusWatch watchStatus(int instrument, long answerByNs, StatusListener listener) {
        var watch = new StatusWatch(
                subscriber.recipient(), watches, source.shards.withInstrument(instrument), instrument, listener);
        watches.add(watch);
        queryStatus(instrument, answerByNs, listener, watch);
        return watch;
    }

    public void tick() {
        if (subscription != null && !subscription.hasEnded()) {
            subscription.tick();
        }
    }

    public void close() {
        unsubscribe();
        List.copyOf(watches).forEach(StatusWatch::end);
    }

    /** Forgets the subscription without touching the shards, which are about to be replaced. */
    public void forsake() {
        subscription = null;
    }

    private Subscription subscribeAnew(long request) {
        endSubscription();
        subscription = new Subscription(source.shards, source.heldStarts, source.rounds, subscriber, request);
        return subscription;
    }

    private void queryStatus(int instrument, long answerByNs, StatusListener listener, @Nullable StatusWatch watch) {
        List<Queries> shards = source.shards.concerning(instrument).stream()
                .map(shard -> shard.queries)
                .toList();
        if (asker.tryToBegin(shards.get(0))) {
            new TradingStatusQuery(asker, source.directory.instruments, instrument, shards, listener, watch)
                    .start(source.context.busyNsAt(answerByNs));
        } else {
            listener.onFailed(RejectCause.OVERLOAD, null);
        }
    }
}
