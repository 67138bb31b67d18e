package halyard.engine.sequencer;

import halyard.engine.Census;
import halyard.replication.Levels;
import halyard.replication.Timeouts;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.shardprotocol.Ranking;
import halyard.shardprotocol.sbe.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A replica's links from gateways, operators and peers that copy, and the status that it keeps telling them. */
public final class InboundLinks {
    /** Each of a gateway's threads is one. */
    private static final int MAX_CALLERS = 8192;

    /** Each takes a system call, and a turn that sent them all would hold up its orders. */
    private static final int ROUTINE_STATUSES_A_TURN = 8;

    private final InboundLink.Desk desk;
    private final Supplier<String> note;
    private final Census census;
    private final long statusIntervalNs;
    private final long noteLastsNs;
    private final List<InboundLink> all = new ArrayList<>();

    private Phase phase = Phase.RECOVERING;
    private int epoch;
    private String announcedNote = "";
    private long logNoteNs = Long.MAX_VALUE;
    private long nextStatusNs;
    /** By then the statuses of a round go at once, since turns are long. */
    private long hurryNs;

    private long nextRepeatNs;
    private int oldestGateway = Levels.NO_GATEWAY;
    /** As of the last visit. A feed node doesn't count. */
    private boolean hasGateway;
    /** Other turns visit no link, so they cost the same however many there are. */
    private boolean needsVisit;

    /** The note tells operators what the replica is waiting for, if anything. */
    public InboundLinks(InboundLink.Desk desk, Census census, Supplier<String> note) {
        this.desk = desk;
        this.census = census;
        this.note = note;
        var timeouts = new Timeouts(desk.venue().tuning().takeoverTimeoutNs());
        statusIntervalNs = timeouts.statusNs();
        noteLastsNs = timeouts.deadLinkNs();
        desk.replication().errands().serveWith(this::rankForBackup);
    }

    private void rankForBackup(byte[] wanted, Consumer<byte[]> answer) {
        desk.controls()
                .rank(
                        Ranking.decode(wanted),
                        desk.sessionWrites()::admitsOneOf,
                        given -> answer.accept(Ranking.encode(given)));
    }

    public long statusIntervalNs() {
        return statusIntervalNs;
    }

    /** As last announced. */
    public Phase phase() {
        return phase;
    }

    public int epoch() {
        return epoch;
    }

    public LinkHandler accept(Link link) {
        var inboundLink = new InboundLink(desk, link, this::keepNewestLink, () -> needsVisit = true);
        all.add(inboundLink);
        if (all.size() > MAX_CALLERS) {
            link.close();
        }
        return inboundLink;
    }

    /** Whether {@link #work} has only credit to send until its deadline. */
    public boolean isIdle() {
        return !needsVisit;
    }

    /** Sends the credit and the statuses that are due. Returns the next deadline. */
    public long work(Phase current, boolean diskIsStuck, long backlog, long nowNs, long ownPauseNs) {
        boolean hasChanged = current != phase || desk.replication().epoch() != epoch;
        boolean announce = hasChanged || nowNs >= nextStatusNs;
        if (announce) {
            hurryNs = nextStatusNs + statusIntervalNs / 16;
            // A crew's shards announce in the same turn, so their statuses share packets.
            nextStatusNs = (nowNs / statusIntervalNs + 1) * statusIntervalNs;
            phase = current;
            epoch = desk.replication().epoch();
            announceNote(note.get(), nowNs);
            for (int i = 0; i < all.size(); i++) {
                if (hasChanged || !all.get(i).rests()) {
                    all.get(i).oweStatus();
                }
            }
        }
        desk.credits().release(backlog, announce);
        boolean owesStatuses = (announce || needsVisit || ownPauseNs > 0)
                && visit(
                        hasChanged || nowNs >= hurryNs ? all.size() : ROUTINE_STATUSES_A_TURN,
                        diskIsStuck,
                        nowNs,
                        ownPauseNs);
        desk.replication().levels().update(census.featureLevel(), oldestGateway);
        return owesStatuses ? nowNs : nextStatusNs;
    }

    /** Returns whether more statuses are due. */
    private boolean visit(int mostStatuses, boolean diskIsStuck, long nowNs, long ownPauseNs) {
        needsVisit = false;
        int gateways = 0;
        boolean anyBringsOrders = false;
        int statuses = 0;
        oldestGateway = Levels.NO_GATEWAY;
        for (int i = all.size() - 1; i >= 0; i--) {
            InboundLink inboundLink = all.get(i);
            if (inboundLink.isFinished()) {
                all.remove(i);
                continue;
            }
            needsVisit |= inboundLink.work(nowNs, ownPauseNs);
            if (inboundLink.isStatusDue() && statuses++ < mostStatuses) {
                inboundLink.sendStatus(phase, diskIsStuck, census.openOrders(), hasGateway, announcedNote, nowNs);
            }
            if (inboundLink.isLiveGateway()) {
                oldestGateway = gateways++ == 0 ? inboundLink.level() : Math.min(oldestGateway, inboundLink.level());
                anyBringsOrders = anyBringsOrders || inboundLink.bringsOrders();
            }
        }
        hasGateway = anyBringsOrders;
        desk.replication().setGateways(gateways);
        needsVisit |= statuses > mostStatuses;
        return statuses > mostStatuses;
    }

    /** For the middle of a long turn. A change waits for {@link #work}. */
    public void repeatOverdueStatuses(Phase current, boolean diskIsStuck, long nowNs) {
        if (nowNs >= Math.max(nextStatusNs, nextRepeatNs)
                && current == phase
                && desk.replication().epoch() == epoch) {
            nextRepeatNs = nowNs + statusIntervalNs;
            for (InboundLink inboundLink : all) {
                if (inboundLink.isLiveGateway() && !inboundLink.rests() && !inboundLink.isFinished()) {
                    inboundLink.sendStatus(phase, diskIsStuck, census.openOrders(), hasGateway, announcedNote, nowNs);
                    inboundLink.flush();
                }
            }
        }
    }

    /** A link carries attempts only once it has been sent a status, so one that has yet to name itself has none. */
    private void keepNewestLink(InboundLink named) {
        for (InboundLink other : all) {
            other.closeIfReplacedBy(named);
            named.closeIfReplacedBy(other);
        }
    }

    /** A note that lasts is logged too, because it may be all that tells an operator why a shard is halted. */
    private void announceNote(String latest, long nowNs) {
        if (!latest.equals(announcedNote)) {
            announcedNote = latest;
            logNoteNs = latest.isEmpty() ? Long.MAX_VALUE : nowNs + noteLastsNs;
        } else if (nowNs >= logNoteNs) {
            logNoteNs = Long.MAX_VALUE;
            desk.loop().log("note: " + latest);
        }
    }
}
