package halyard.gateway.session;

import halyard.events.EventBlock;
import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.gateway.base.Caller;
import halyard.gateway.base.Context;
import halyard.gateway.directory.Instruments;
import halyard.gateway.directory.Logins;
import halyard.gateway.directory.ShardRules;
import halyard.gateway.orders.CoreOrders;
import halyard.gateway.orders.Sender;
import halyard.gateway.orders.ShardOrders;
import halyard.gateway.queries.Queries;
import halyard.gateway.queries.RankSearch;
import halyard.gateway.queries.Ranks;
import halyard.gateway.queries.SessionRecords;
import halyard.gateway.reports.AckListener;
import halyard.gateway.reports.Cursor;
import halyard.gateway.reports.Rewind;
import halyard.gateway.reports.Scan;
import halyard.gateway.reports.ShardReports;
import halyard.gateway.reports.Streams;
import halyard.gateway.uplink.CoreLinks;
import halyard.gateway.uplink.EventFilter;
import halyard.gateway.uplink.RepeatedGroup;
import halyard.gateway.uplink.ReplicaLink;
import halyard.gateway.uplink.ReplicaListener;
import halyard.gateway.uplink.Replicas;
import halyard.orders.Control;
import halyard.orders.Era;
import halyard.orders.RejectCause;
import halyard.orders.Setting;
import halyard.runtime.AckStage;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.agrona.DirectBuffer;

/** The gateway's side of one shard, for one era. It passes what the replicas say to the part that it concerns. */
public final class Shard implements ReplicaListener, Scan.Observer, AckListener {
    /** Hears what concerns the whole core. */
    interface Listener {
        /** Whether the session has a connection here. */
        boolean isConnected(int session);

        void onRules();

        /** The stream shows that a program has taken a session. */
        void onSuccession(int shard, int session, long generation);

        void onControl(Shard shard, EventReader event);

        /** See {@link ReplicaListener#onHolder}. */
        void onHolder(int shard, int session, long generation);
    }

    public final int index;
    final EventFilter eventFilter;
    public final Replicas replicas;
    public final Queries queries;
    public final SessionRecords records;

    /** It outlives this object. */
    final ShardLease lease;

    final ShardLease.Leased leased;
    final ShardOrders orders;

    public final ShardRules rules;
    public final Streams streams;
    public final ShardReports reports;

    final Context context;
    private final Listener listener;

    /** Only shard 0 gives any. */
    private final Ranks ranks;

    private final EventBlock blocks = new EventBlock();

    private int era;
    private long trailsWholeFrom = Long.MAX_VALUE;
    private int latestEra;

    /** Replicas in an era before {@code era} are not believed. */
    Shard(
            Context context,
            CoreLinks links,
            int index,
            int era,
            Logins logins,
            Instruments instruments,
            CoreOrders core,
            Listener listener,
            ShardLease lease) {
        this.listener = listener;
        this.context = context;
        this.lease = lease;

        this.index = index;
        this.era = era;
        latestEra = era;
        eventFilter = new EventFilter();
        replicas = new Replicas(links, index, eventFilter, this);
        queries = new Queries(context, replicas);

        records = new SessionRecords(context.loop(), queries);
        leased = new ShardLease.Leased(index, replicas, records, this::era);
        rules = new ShardRules(context, instruments, replicas);

        ranks = new Ranks(context.loop(), queries, replicas);

        streams = new Streams(context, logins, queries, records, eventFilter, rules, this, this);
        orders = new ShardOrders(context, core, rules, streams, listener::isConnected);
        reports = new ShardReports(context, instruments, rules, queries, streams);
    }

    /** See {@link RankSearch#start}. */
    public static RankSearch findRank(Shard[] all, int session, BooleanSupplier isWanted, LongConsumer listener) {
        return RankSearch.start(
                all[0].ranks, Arrays.stream(all).map(shard -> shard.records).toList(), session, isWanted, listener);
    }

    /** Events before this position may lack the latest ID of an order that was amended under 0.1.0. */
    public long trailsWholeFrom() {
        return trailsWholeFrom;
    }

    @Override
    public int era() {
        return era;
    }

    @Override
    public long streamPosition() {
        return streams.position();
    }

    @Override
    public long streamOffset() {
        return streams.offset();
    }

    /** The latest that this gateway has heard to be final. Its stream may be behind that. */
    public long knownPosition() {
        ReplicaLink primary = replicas.primary();
        return Math.max(streams.position(), primary == null ? 0 : primary.position);
    }

    /** If it is later than {@link #era}, what has been read may be lost, and this object must be replaced. */
    int latestEra() {
        return latestEra;
    }

    @Override
    public void onEpoch(int epoch) {
        latestEra = Math.max(latestEra, Era.of(epoch));
        era = streams.isStarted() ? era : latestEra;
    }

    /** Returns how long it can wait for its next turn. */
    long work() {
        long backlogNs = Math.min(replicas.work(), orders.work());
        queries.work();

        long waitNs = Math.min(backlogNs, reports.work());
        records.work();
        waitNs = Math.min(waitNs, ranks.work());
        lease.work(leased);
        return Math.min(waitNs, queries.waitNs());
    }

    @Override
    public void onReplicaChanged(ReplicaLink replica) {
        // The stream must start before any attempt is sent, or an attempt could be sequenced unseen.
        if (!streams.isStarted() && replica.isServing()) {
            reports.start(replica.position, replica.historyOffset);
        }
        if (replica.isServing() && Era.of(replica.epoch) == era) {
            trailsWholeFrom = Math.min(trailsWholeFrom, replica.trailsWholeFrom);
            replicas.known.hear(era, replica.position);
            replicas.known.hearLevel(replica.featureLevel);
        }
        if (replica.hasHandedOver) {
            orders.onHandover(replica.epoch);
        }
        replicas.onStatus(replica);
        orders.serveBacklog();
    }

    /** Takes whatever continues the stream, from any replica: the history is the same on all of them. */
    @Override
    public void onEvents(ReplicaLink from, long historyOffset, DirectBuffer buffer, int start, int end) {
        if (!eventFilter.accepts(from.filterVersion)) {
            return;
        }
        if (historyOffset < 0 || historyOffset > streams.offset()) {
            from.drop("it left a gap in the events");
            return;
        }
        long offset = historyOffset;
        for (int block = start; block < end; block += EventBlock.length(buffer, block)) {
            boolean intact = blocks.isIntact(buffer, block, end);
            offset += intact ? EventBlock.span(buffer, block) : 0;
            if (intact && offset <= streams.offset()) {
                continue;
            }
            if (!intact || EventBlock.position(buffer, block) != streams.position() + 1) {
                from.drop("its events don't continue those already read");
                return;
            }
            int epoch = EventBlock.epoch(buffer, block);
            onEpoch(epoch);
            if (latestEra > era) {
                return;
            }
            if (replicas.onStreamEpoch(epoch)) {
                orders.onEpochStart(epoch);
            }
            streams.onLiveBlock(buffer, block);
            replicas.known.hear(era, streams.position());
            if (block + EventBlock.length(buffer, block) == end) {
                long ageMicros = context.loop().wallMicros() - EventBlock.timeMicros(buffer, block);
                context.loop()
                        .time(AckStage.STAMP_TO_GATEWAY, from == replicas.primary(), ageMicros * 1000, end - start);
            }
        }
    }

    @Override
    public void onFiltered(long version) {
        if (streams.onFiltered(version)) {
            replicas.releaseAttempts(version);
        }
    }

    @Override
    public void onCredit() {
        orders.serveBacklog();
    }

    @Override
    public void onReject(ReplicaLink from, long number, RejectCause cause) {
        orders.onReject(from, number, cause);
    }

    @Override
    public void onGuarded(long connection, int graceMs) {
        lease.onGuarded(connection, graceMs);
    }

    @Override
    public void onUnguarded(long connection, long disconnect) {
        lease.onUnguarded(connection, disconnect);
    }

    @Override
    public void onGuardAnswer(int session, long request, int graceMs) {
        lease.onGuardAnswer(session, request, graceMs);
    }

    @Override
    public void onHolder(int session, long generation) {
        listener.onHolder(index, session, generation);
        orders.onHolder(session, generation);
        lease.onHolder(session, generation);
    }

    @Override
    public void onAmbiguous(long number) {
        orders.onAmbiguous(number);
    }

    @Override
    public void onUndecided(long number) {
        orders.onUndecided(number);
    }

    @Override
    public void onDiskIsBusy(long number) {
        orders.onDiskIsBusy(number);
    }

    @Override
    public void onOpenAmong(long request, DirectBuffer flags) {
        orders.onOpenAmong(request, flags);
    }

    @Override
    public void onRepeat(long number, RepeatedGroup group) {
        orders.onRepeat(number, group);
    }

    @Override
    public void onRules(long position, int lastRetiredInstrument, List<Setting> settings) {
        rules.onRules(position, lastRetiredInstrument, settings);
        listener.onRules();
    }

    @Override
    public int directoryVersion() {
        return rules.definitions.directory().version();
    }

    @Override
    public void onQueryAnswer(MessageHeaderDecoder header, DirectBuffer frame) {
        queries.onAnswer(header, frame);
    }

    /** Empty unless a cut that is known affects the cursor. */
    Optional<Rewind> rewindOf(Cursor cursor) {
        return Rewind.of(cursor, reports.cursors.cuts.soFar());
    }

    /** The time of day by which to judge expiries, so that one gateway's wrong clock changes no answer. */
    public long marketMicros() {
        return replicas.correctedMicros(
                context.loop().wallMicros(), context.loop().nanoTime());
    }

    @Override
    public void log(String line) {
        context.loop().log("shard " + index + ": " + line);
    }

    @Override
    public int expect(int[] sessions, int most) {
        return orders.expect(sessions, most);
    }

    @Override
    public void beforeReports(EventReader event, DirectBuffer buffer, int start) {
        orders.beforeReports(event, buffer, start);
    }

    @Override
    public void onFillsOmitted() {
        orders.onFillsOmitted();
    }

    @Override
    public void onEvent(EventReader event, DirectBuffer buffer, int start) {
        orders.onEvent(event, buffer, start);
        if (event.kind == EventKind.CONTROL) {
            if (event.control instanceof Control.SetSessionValues successions) {
                successions
                        .values()
                        .forEach(program -> listener.onSuccession(index, program.session(), program.version()));
            }
            listener.onControl(this, event);
        } else if (event.endsStep) {
            reports.sequences.onSequenced(event.action.instrument, event.result.sequence);
        }
    }

    @Override
    public void tellAck(Caller session, EventReader event) {
        orders.report((Sender) session, event);
    }

    @Override
    public void onLateAck(EventReader event) {
        orders.onLateAck(event);
    }
}
