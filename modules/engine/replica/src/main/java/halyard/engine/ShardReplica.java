package halyard.engine;

import halyard.journal.CommitLog;
import halyard.journal.Journal;
import halyard.orders.Site;
import halyard.replication.Replication;
import halyard.runtime.Disk;
import halyard.runtime.Duty;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.runtime.Worker;
import halyard.shardprotocol.sbe.Phase;
import halyard.venue.Venue;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One shard's replica in one site, on one thread. An action's way through it: {@link Caller} reads it, {@link
 * Admission} lets it in, {@link Sequencer} journals it, {@link Replication} makes it final, {@link ShardMatcher} matches
 * it, and {@link EventStream} sends the events to the gateways.
 */
public final class ShardReplica implements Duty {
    private static final int MAX_FRAME = 1 << 20;
    private static final int MAX_CALLERS = 1024;

    private final ReplicaParts parts;
    private final Replication replication;
    private final ShardMatcher matcher;
    private final Repeats repeats;
    private final Sequencer sequencer;
    private final DiskSpace space;
    private final Room room;
    private final Admission admission;
    private final Arrivals arrivals;
    private final Controls controls;
    private final Checkpoints checkpoints;
    private final Catchup catchup;
    private final List<Caller> callers = new ArrayList<>();
    private final long statusIntervalNs;
    private Phase announcedPhase = Phase.RECOVERING;
    private int announcedEpoch;
    private long announcedFairRates;
    private String announcedNote = "";
    private long logNoteNs = Long.MAX_VALUE;
    private long nextStatusNs;
    private long lastTurnNs;

    /** A replica that shares its disk with no other, and so keeps the commit log in its own folder. */
    public ShardReplica(Venue venue, Site site, int shard, Loop loop, Disk disk, ReplicaSettings settings) {
        this(venue, site, shard, loop, disk, new CommitLog(disk, settings.journal(), 1), new AtomicLong(), settings);
    }

    /**
     * Opens the folder and starts to listen. Blocks, and throws if the folder is another replica's.
     *
     * @param ordersOnDisk one counter, from 0, for all the replicas that share the disk
     */
    public ShardReplica(
            Venue venue,
            Site site,
            int shard,
            Loop loop,
            Disk disk,
            CommitLog log,
            AtomicLong ordersOnDisk,
            ReplicaSettings settings) {
        parts = ReplicaParts.open(venue, site, shard, loop, disk, log, settings);
        replication = parts.replication();
        matcher = parts.matcher();
        matcher.duringLongGroup(this::publishAtOnce);
        Worker files = loop.worker("checkpoints");
        repeats = new Repeats(parts.history(), matcher, settings.maxWaiting());
        replication.capacities().setOrders(settings.maxOpenOrders());
        room = new Room(parts.journal(), replication, matcher.census());
        sequencer = new Sequencer(parts, repeats, room);
        space = new DiskSpace(parts, ordersOnDisk);
        admission = new Admission(parts, sequencer, repeats);
        arrivals = new Arrivals(loop, admission, sequencer.lookahead());
        controls = new Controls(parts, sequencer, admission);
        checkpoints = new Checkpoints(parts, files);
        catchup = new Catchup(parts, checkpoints);
        statusIntervalNs = venue.tuning().takeoverTimeoutNs() / 4;
        lastTurnNs = loop.nanoTime();
        loop.listen(venue.replicaAddress(shard, site), MAX_FRAME, this::accept);
    }

    @Override
    public long work(long nowNs) {
        parts.journal().poll();
        arrivals.flush(nowNs);
        sequencer.seal();
        replication.decide(nowNs, matcher.offset());
        sequencer.work();
        if (nowNs - lastTurnNs > statusIntervalNs) {
            replication.act(nowNs); // After a pause, the peers must hear from it before it works off the backlog.
        }
        long deadline = admission.work(nowNs);
        deadline = Math.min(deadline, controls.work(nowNs));
        sequencer.seal();
        deadline = Math.min(deadline, replication.act(nowNs));

        long matchedBefore = matcher.offset();
        boolean more = !space.isFull() && !replication.isBeingFilled(nowNs) && matcher.work();
        more |= repeats.work(matcher.offset());
        // Matching frees room, and may be all that a new primary was waiting for.
        more |= matcher.offset() != matchedBefore
                && ((replication.isPrimary() && admission.isHeldUp())
                        || !replication.hasCaughtUp()
                        || controls.hasNews());
        deadline = Math.min(deadline, serveCallers(nowNs));
        deadline = Math.min(deadline, keepHouse(nowNs));
        lastTurnNs = nowNs;
        return more ? nowNs : deadline;
    }

    /** Passes the shard to a peer if this replica leads it and one is fit. */
    public void handOver() {
        replication.handOver(null, parts.loop().nanoTime());
    }

    /** See {@link halyard.history.History#flush}. */
    public boolean flushHistory() {
        return parts.history().flush();
    }

    public Phase phase() {
        return announcedPhase;
    }

    public int epoch() {
        return announcedEpoch;
    }

    /** The last position that was matched. */
    public long position() {
        return matcher.state().position;
    }

    /** Covers the books and every event up to {@link #position}. */
    public long stateDigest() {
        return matcher.state().digest();
    }

    /** The end of the last batch that was matched. */
    public long matchedOffset() {
        return matcher.offset();
    }

    /** For reading only, on the loop's thread. */
    public Journal journal() {
        return parts.journal();
    }

    /** How often a question about an ID has gone to disk. */
    public long diskLookups() {
        return parts.history().diskLookups();
    }

    private LinkHandler accept(Link link) {
        var caller = new Caller(parts, arrivals, controls, checkpoints, link);
        callers.add(caller);
        if (callers.size() > MAX_CALLERS) {
            link.close();
        }
        return caller;
    }

    private long serveCallers(long nowNs) {
        Phase phase = currentPhase(nowNs);
        boolean announce = nowNs >= nextStatusNs || phase != announcedPhase || replication.epoch() != announcedEpoch;
        if (announce) {
            nextStatusNs = nowNs + statusIntervalNs;
            announcedPhase = phase;
            announcedEpoch = replication.epoch();
            announceNote(note(nowNs), nowNs);
        }
        long deadline = nextStatusNs;
        boolean serving = parts.isServing();
        boolean fairRateDue = announcedFairRates != admission.fairRateChanges();
        announcedFairRates = admission.fairRateChanges();
        for (int i = callers.size() - 1; i >= 0; i--) {
            Caller caller = callers.get(i);
            if (caller.isFinished()) {
                callers.remove(i);
                continue;
            }
            deadline = Math.min(deadline, caller.publish(nowNs, serving));
            if (fairRateDue) {
                caller.sendFairRate(admission.fairRate());
            }
            if (announce || caller.isStatusDue()) {
                caller.sendStatus(phase, announcedNote);
            }
        }
        return deadline;
    }

    /** Lets the gateways work on the first fills of a sweep while the rest are being written. */
    private void publishAtOnce() {
        for (int i = 0; i < callers.size() && parts.isServing(); i++) {
            callers.get(i).publishAtOnce(lastTurnNs);
        }
    }

    /** A note that lasts is logged too, because it may be all that tells an operator why a shard is halted. */
    private void announceNote(String note, long nowNs) {
        if (!note.equals(announcedNote)) {
            announcedNote = note;
            logNoteNs =
                    note.isEmpty() ? Long.MAX_VALUE : nowNs + parts.timeouts().deadLinkNs();
        } else if (nowNs >= logNoteNs) {
            logNoteNs = Long.MAX_VALUE;
            parts.loop().log("note: " + note);
        }
    }

    private long keepHouse(long nowNs) {
        long deadline = space.isFull() ? Long.MAX_VALUE : Math.min(checkpoints.work(nowNs), catchup.work(nowNs));
        long ownPauseNs = Math.max(0, nowNs - lastTurnNs - 2 * statusIntervalNs);
        long neededByPeers = replication.neededByPeersFrom();
        int gateways = 0;
        for (int i = 0; i < callers.size(); i++) {
            deadline = callers.get(i).work(nowNs, ownPauseNs) ? nowNs : deadline;
            neededByPeers = Math.min(neededByPeers, callers.get(i).neededFrom());
            gateways += callers.get(i).isLiveGateway() ? 1 : 0;
        }
        replication.setGateways(gateways);
        ReplicaSettings settings = parts.settings();
        long replayFrom = checkpoints.journalOffset();
        long keepFrom = Math.max(
                replayFrom - settings.maxKeptBytes(),
                Math.min(neededByPeers, replayFrom - settings.checkpointBytes() / 2));
        space.work(nowNs);
        if (space.isFull()) {
            return deadline;
        }
        deadline = Math.min(deadline, parts.journal().work(nowNs, Math.max(0, keepFrom)));
        return Math.min(deadline, parts.history().work(nowNs));
    }

    private Phase currentPhase(long nowNs) {
        if (replication.isDiverged()) {
            return Phase.DIVERGED;
        }
        if (!parts.isServing()) {
            return Phase.RECOVERING;
        }
        if (admission.isOpen()) {
            return Phase.PRIMARY;
        }
        return replication.hearsPrimary(nowNs) ? Phase.BACKUP : Phase.SEEKING;
    }

    private String note(long nowNs) {
        if (space.isFull() && !replication.isDiverged()) {
            return "stopped serving until its disk has room";
        }
        String note = replication.note(nowNs);
        if (!note.isEmpty()) {
            return note;
        }
        String refusals = room.note();
        if (!refusals.isEmpty()) {
            return refusals;
        }
        if (space.isLow()) {
            return "its disk is nearly full";
        }
        if (replication.furthestEnd() - matcher.offset() > parts.settings().riskyLagBytes()) {
            return "so far behind that a takeover might need over 2 seconds";
        }
        return admission.isShedding() ? "overloaded, and rejecting new orders" : "";
    }
}
