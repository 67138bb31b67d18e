package halyard.gateway.session;

import halyard.events.EventReader;
import halyard.gateway.base.AwakeClock;
import halyard.gateway.base.ByShard;
import halyard.gateway.base.Chores;
import halyard.gateway.base.Context;
import halyard.gateway.base.CoreLimits;
import halyard.gateway.base.Deadline;
import halyard.gateway.base.EndCause;
import halyard.gateway.base.GatewaySettings;
import halyard.gateway.base.SharedLimits;
import halyard.gateway.base.Waitlist;
import halyard.gateway.directory.DirectoryCopies;
import halyard.gateway.directory.FreshNames;
import halyard.gateway.directory.Instruments;
import halyard.gateway.directory.Login;
import halyard.gateway.directory.Logins;
import halyard.gateway.feed.FeedRounds;
import halyard.gateway.feed.SessionFeed;
import halyard.gateway.orders.CoreOrders;
import halyard.gateway.queries.KeyLeaseRenewals;
import halyard.gateway.reports.Cursor;
import halyard.gateway.reports.HeldStarts;
import halyard.gateway.reports.Rewind;
import halyard.gateway.reports.ShardReports;
import halyard.gateway.uplink.CoreLinks;
import halyard.gateway.uplink.ReplicaLink;
import halyard.gateway.uplink.Replicas;
import halyard.gateway.uplink.Uplink;
import halyard.orders.Definitions;
import halyard.orders.DirectoryMark;
import halyard.orders.GuardDecision;
import halyard.orders.RejectCause;
import halyard.orders.SessionKey;
import halyard.orders.Site;
import halyard.runtime.Duty;
import halyard.runtime.Loop;
import halyard.venue.Instrument;
import halyard.venue.Venue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Sessions, routing, streams and queries: all of a gateway that no client protocol changes. */
public final class GatewayCore implements Duty {

    public final Context context;
    public final Shard[] shards;
    public final FeedRounds feeds;
    public final DirectoryCopies directory;
    public final FreshNames names;
    private final OpenSessions sessions;
    private final Presence presence;
    private final HeldStarts heldStarts;
    private final CoreOrders orders;
    private final SessionTicks ticks;
    private final Barriers barriers;
    private final KeyLeaseRenewals keyLease;
    private final CoreParts parts;
    private final Shard.Listener news = new ShardNews();
    private final CoreLinks links;
    private final Chores chores;
    private final Duty turn;

    private final Logins logins;
    private final Instruments instruments;
    private final Waitlist<NumberClaim> claims = new Waitlist<>(NumberClaim::work);

    /** It hears nothing unless this is a gateway's first core. */
    private final GuardCarrier guards;

    private @Nullable TripCarrier trips;

    /** A core by itself, with links of its own. */
    public GatewayCore(Venue venue, Site site, Loop loop, GatewaySettings settings) {
        this(venue, Uplink.ofOneCore(venue, site, settings), new Logins(), new SharedLimits(settings), loop);
    }

    /** The cores of one node share its uplink, logins and limits. */
    public GatewayCore(Venue venue, Uplink uplink, Logins logins, SharedLimits limits, Loop loop) {
        GatewaySettings settings = uplink.settings;
        var clock = new AwakeClock(loop.nanoTime(), venue.tuning().takeoverTimeoutNs());
        instruments = new Instruments(this::announce);
        context = new Context(venue, uplink.site, loop, uplink.addCore(), settings, clock, new CoreLimits(limits));
        links = new CoreLinks(context, uplink, this::restart);
        turn = links.around(this::takeTurnOrRestart);
        chores = newChores(venue.shardCount());
        sessions = new OpenSessions(context, logins);
        ticks = new SessionTicks(clock);
        feeds = new FeedRounds(loop);
        orders = new CoreOrders(context);
        heldStarts = new HeldStarts(context);
        this.logins = logins;
        shards = new Shard[venue.shardCount()];
        presence = new Presence(context.loop(), clock, shards);
        Arrays.setAll(shards, index -> newShard(index, 0, new ShardLease(context)));
        guards = new GuardCarrier(clock, shards);
        barriers = new Barriers(context, shards);
        keyLease = new KeyLeaseRenewals(logins.lease);
        directory = new DirectoryCopies(context, logins, instruments, byShard(shard -> shard.rules));
        ByShard<ShardReports> reports = byShard(shard -> shard.reports);
        names = new FreshNames(
                context,
                directory,
                (shard, hasEnded, listener) -> reports.get(shard).fresh.await(hasEnded, listener));
        parts = new CoreParts(
                context,
                shards,
                directory,
                names,
                byShard(shard -> shard.queries),
                reports,
                byShard(shard -> shard.orders),
                heldStarts,
                new SessionFeed.Source(context, directory, names, reports, heldStarts, feeds),
                presence,
                barriers,
                ticks);
        startCarryingTrips();
    }

    private Shard newShard(int index, int era, ShardLease lease) {
        return new Shard(context, links, index, era, logins, instruments, orders, news, lease);
    }

    private <T> ByShard<T> byShard(Function<Shard, T> part) {
        return new ByShard<>(shards.length, index -> part.apply(shards[index]));
    }

    private void startCarryingTrips() {
        if (!logins.isOfFeedNode() && shards.length > 1) {
            trips = new TripCarrier(context.clock(), shards, context.isFirst());
        }
    }

    /** The firm that a key logs on as, if any. */
    public @Nullable Login authenticate(String key) {
        return logins.find(key);
    }

    /** See {@link Logins#isSurelyBad}. */
    public boolean isSurelyBad(String key) {
        return logins.isSurelyBad(key, context.loop().nanoTime());
    }

    public Logins logins() {
        return logins;
    }

    /** Takes a changed venue file, and ends the sessions whose keys it revokes. */
    public void update(Venue venue) {
        directory.onFile(venue);
        reviewSessions();
    }

    /** See {@link Venue#fingerprint}. Call it now and then, since links come and go. */
    public void tellVenueFile(long fingerprint) {
        for (Shard shard : shards) {
            shard.replicas.tellVenueFile(fingerprint);
        }
    }

    /** What is listed now. Look an instrument up for each request, since more may be listed at any time. */
    public Instruments instruments() {
        return instruments;
    }

    /** What a shard's journal defines, as far as this core has heard. For reading only. */
    public Definitions definitionsOf(int shard) {
        return shards[shard].rules.definitions;
    }

    public boolean isFullFor(Login login) {
        return !context.limits().shared.sessions.hasRoomFor(login.firm().id());
    }

    /**
     * Hears a failure that an adapter has caught, outside any call from this core. The adapter closes the connection
     * that it was serving. If the failure came through the core, all sessions end too, and the core starts anew.
     */
    public void recoverFrom(RuntimeException failure) {
        if (CoreFailures.passedThroughCore(failure)) {
            restart(failure);
        } else {
            context.loop().survive("closes a connection", failure);
        }
    }

    /**
     * Starts a session, beside any others with its name. The client hears nothing during this call.
     *
     * @param number the session's name within the firm, or 0 for one without actions and reports
     * @param cursors must have passed {@link Cursor#problem}
     */
    public Session open(Login login, int number, List<Cursor> cursors, Client client) {
        Session session = sessions.open(parts, login, number, cursors, client);
        onSessionOpened();
        if (SessionKey.mayBeGivenToAName(number)) {
            claims.add(session.claimNumber(List.copyOf(cursors)));
        } else {
            session.reports.start(cursors);
        }
        return session;
    }

    /** The same, for an adapter that has made any {@linkplain NumberOwner claim} that the number needs. */
    public Session openClaimed(Login login, int number, Client client) {
        Session session = sessions.open(parts, login, number, List.of(), client);
        onSessionOpened();
        session.reports.start(List.of());
        return session;
    }

    /** A clock for timeouts. It leaves out the pauses of this gateway. */
    public long awakeNs() {
        return context.clock().nowNs();
    }

    /** The time of day, as in reports. */
    public long wallMicros() {
        return context.loop().wallMicros();
    }

    /** Whether this gateway can send to the shard's primary, and has missed too little to hold up the acks. */
    public boolean canReach(int shard) {
        Replicas replicas = shards[shard].replicas;
        return replicas.primary() != null
                && replicas.missedEntries() <= context.settings().smallGap();
    }

    /** Why a shard's primary is not answering, as far as this gateway can tell. */
    public RejectCause absenceCause(int shard) {
        return shards[shard].replicas.absenceCause();
    }

    /** Like {@link #awakeNs}, but long turns count in full. For promises to clients. */
    public long busyNs() {
        return context.clock().busyNs();
    }

    /** Of the history that this gateway's positions in a shard belong to. */
    public int era(int shard) {
        return shards[shard].era();
    }

    @Override
    public long work(long nowNs) {
        return turn.work(nowNs);
    }

    /** For whoever may submit after {@link #work}, in the same turn. */
    public void send() {
        links.send();
    }

    /** Of all protocols. */
    public int sessionCount() {
        return sessions.count();
    }

    /** It may have been idle, and this turn's chores may be over. */
    private void onSessionOpened() {
        chores.hurry();
        context.loop().wake();
    }

    private long takeTurnOrRestart(long nowNs) {
        try {
            links.send(); // The orders just read need not wait for any chore.
            long dueNs = takeTurn(nowNs);
            sessions.endFailed();
            links.send();
            return dueNs;
        } catch (RuntimeException failure) {
            restart(failure);
            return nowNs + context.clock().tickNs();
        }
    }

    private long takeTurn(long nowNs) {
        context.clock().onTurn(nowNs);
        reviewSessions();
        presence.work();
        if (links.takeNews()) {
            chores.hurry();
        }
        long dueNs = chores.work(nowNs, sessions.count() == 0 ? idleTickNs() : Chores.TICK_NS);
        long waitNs = Math.min(orders.work(), feeds.work(nowNs));
        return ticks.work() ? nowNs : nowNs + Math.min(waitNs, dueNs - nowNs);
    }

    private Chores newChores(int shardCount) {
        List<LongSupplier> all = new ArrayList<>(List.of(this::tendSessions));
        for (int i = 0; i < shardCount; i++) {
            int shard = i;
            all.add(() -> tendShard(shard));
        }
        all.add(this::tendAllShards);
        return new Chores(all);
    }

    private long tendSessions() {
        if (trips != null) {
            trips.work();
        }
        guards.work();
        heldStarts.work();
        claims.look();
        links.setHasSessions(sessions.count() > 0 || names.areAwaited());
        return sessions.count() == 0 ? idleTickNs() : context.clock().tickNs();
    }

    /** For a core without sessions, a wake-up costs more than all that it then does. */
    private long idleTickNs() {
        return 2 * context.clock().tickNs();
    }

    private long tendShard(int index) {
        if (shards[index].latestEra() > shards[index].era()) {
            startAfresh(shards[index], "an operator resumed");
        } else if (shards[index].replicas.mayHaveBeenMisled()) {
            startAfresh(shards[index], "a replica raised an alarm for");
        } else if (hasMissedTooMuch(shards[index].replicas)) {
            skipAhead(shards[index]);
        }
        return shards[index].work();
    }

    private long tendAllShards() {
        directory.work();
        if (context.isFirst()) {
            keyLease.work(shards[0].rules, shards[0].queries, context.clock().turnNs());
        }
        return Math.min(names.work(), barriers.work());
    }

    /** What a client must do about each of its cursors that has seen past a cut. */
    public List<Rewind> rewindsOf(List<Cursor> cursors) {
        return cursors.stream()
                .flatMap(cursor -> shards[cursor.shard()].rewindOf(cursor).stream())
                .toList();
    }

    public Shard shardOf(int instrument) {
        return parts.shardOf(instrument);
    }

    private void reviewSessions() {
        if (sessions.takeChangeOfLogins()) {
            for (Shard shard : shards) {
                shard.records.failUnsentWrites();
            }
            sessions.review();
        }
    }

    /** Trusts nothing that the failure may have left half changed. So if it came of a lease, only what that owes is kept. */
    private void restart(RuntimeException failure) {
        context.loop().survive("ends its sessions and starts anew", failure);
        List<Session> ended = sessions.forsakeAll();
        claims.clear();
        orders.clear();
        feeds.clear();
        context.limits().giveAllBack();
        boolean isOfALease = CoreFailures.passedThrough(failure, ShardLease.class);
        for (Shard shard : shards) {
            replace(shard, isOfALease ? shard.lease.salvage() : shard.lease);
        }
        sessions.tellForsaken(ended);
    }

    private void announce(List<Instrument> listed) {
        Instrument first = listed.get(0);
        String others = listed.size() == 1 ? "" : ", and " + (listed.size() - 1) + " more";
        if (context.isFirst()) {
            context.loop().log("lists " + first.symbol() + " as instrument " + first.id() + others);
        }
        sessions.forEach(session -> session.client.onListed(listed));
    }

    /** Clients log on again, so that one check of cursors serves them and those who were away alike. */
    private void startAfresh(Shard outdated, String cause) {
        outdated.log("starts afresh in era " + outdated.latestEra() + ", because " + cause + " it");
        String reason = cause + " shard " + outdated.index + "; log on again with the cursors";
        sessions.forEach(session -> session.end(EndCause.OUTDATED, reason));
        replace(outdated, outdated.lease);
        directory.onNews();
    }

    /** Sessions are ended for it only after an absence in which all their attempts have had an answer. */
    private boolean hasMissedTooMuch(Replicas replicas) {
        return sessions.count() == 0
                ? replicas.missedEntries() > context.settings().smallGap()
                : replicas.missedEntries() > context.settings().largeGap() && replicas.absenceNs() > Deadline.ANSWER_NS;
    }

    /**
     * Goes on from where the primary is, as a gateway that has just started would. Or else the replica's matcher would have to
     * decode the whole gap once for each core of its site, and no order could be acked meanwhile.
     */
    private void skipAhead(Shard behind) {
        ReplicaLink primary = Objects.requireNonNull(behind.replicas.primary());
        if (context.isFirst() || sessions.count() > 0) {
            behind.log("skips the " + behind.replicas.missedEntries() + " entries that it has missed");
        }
        String reason =
                "the gateway has long been out of touch with shard " + behind.index + "; log on again with the cursors";
        sessions.forEach(session -> session.end(EndCause.UNAVAILABLE, reason));
        replace(behind, behind.lease);
        shards[behind.index].reports.start(primary.position, primary.historyOffset);
        shards[behind.index].replicas.rememberSourcesOf(behind.replicas);
        directory.onNews();
    }

    /** No session may be open. What closed ones owe the shard is in the lease, or in a {@link RecordSlot}'s user. */
    private void replace(Shard outdated, ShardLease lease) {
        outdated.replicas.close();
        orders.onAttemptsDropped();
        instruments.forget(outdated.rules.definitions);
        shards[outdated.index] = newShard(outdated.index, outdated.latestEra(), lease);
        startCarryingTrips();
        chores.hurry();
    }

    private final class ShardNews implements Shard.Listener {
        @Override
        public boolean isConnected(int session) {
            return sessions.named.has(session);
        }

        /** At once, since the events that follow may be on accounts that a session's login lacks. */
        @Override
        public void onRules() {
            directory.onNews();
            reviewSessions();
            for (Shard shard : shards) {
                shard.replicas.heed(DirectoryMark.endOf(shard.rules.directory()));
            }
        }

        @Override
        public void onControl(Shard shard, EventReader event) {
            if (trips != null && event.control != null) {
                trips.onControl(shard, event.control);
                if (context.isFirst() && event.control instanceof GuardDecision request) {
                    guards.onDecision(shard.index, request);
                }
                chores.hurry();
            }
        }

        @Override
        public void onSuccession(int shard, int session, long generation) {
            List.copyOf(sessions.named.of(session))
                    .forEach(connection -> connection.tenure.onSuccession(shard, generation));
        }

        @Override
        public void onHolder(int shard, int session, long generation) {
            sessions.named.of(session).forEach(connection -> connection.tenure.onHolder(shard, generation));
            guards.onHolder(shard, session, generation);
        }
    }
}
