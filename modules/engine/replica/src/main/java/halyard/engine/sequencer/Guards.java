package halyard.engine.sequencer;

import halyard.orders.Control;
import halyard.orders.GuardDecision;
import halyard.orders.Setting;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * On the primary: the sessions that have cancel-on-disconnect as of the journal's end. Only those that no live {@link Lease}
 * has are timed. Time counts only while this replica runs and takes actions, since no gateway can reach it otherwise.
 */
final class Guards {
    /** A gateway renews its lease this often at least, so it may have lived that long after it was last heard. */
    static final long RENEWAL_NS = 60_000_000;
    /** Under the shortest grace period. */
    private static final long LAPSE_NS = 300_000_000;
    /** For the news of a session that is back at the last moment. */
    private static final long ALLOWANCE_NS = 150_000_000;

    private static final long LOOK_NS = 25_000_000;
    /** A longer gap between looks is a freeze, which is no absence. A shorter one is a slow turn, which clients wait out. */
    private static final long SLOWEST_TURN_NS = 250_000_000;

    private static final class Watch {
        final int session;
        /** Only the matcher knows which untied orders it covers. */
        Setting.Guard guard;

        long leftNs;
        long dueNs;

        Watch(int session) {
            this.session = session;
            guard = new Setting.Guard(session, 0);
        }
    }

    private final Members members;
    private final Int2ObjectHashMap<Watch> watches = new Int2ObjectHashMap<>();
    /** It may also have sessions that have come back. */
    private final TreeSet<Watch> timed = new TreeSet<>(
            Comparator.<Watch>comparingLong(watch -> watch.dueNs).thenComparingInt(watch -> watch.session));

    private final List<Lease> liveLeases = new ArrayList<>();

    private long awakeNs;
    private long openedNs;
    private long lookedNs;
    /** When this replica last came out of a pause, on the loop's clock. */
    private long resumedNs = Long.MIN_VALUE;
    /** After an opening nothing is timed until the gateways have named their sessions, which leaves few. */
    private boolean awaitsGateways;
    /** Something has been dated by {@link #nextLook}. */
    private boolean hasDatedAhead;

    Guards(Members members) {
        this.members = members;
    }

    /** One with no period if the session has none. */
    Setting.Guard of(int session) {
        Watch watch = watches.get(session);
        return watch == null ? new Setting.Guard(session, 0) : watch.guard;
    }

    boolean has(int session) {
        return !watches.isEmpty() && watches.containsKey(session);
    }

    /** See {@link Setting.Guard#tiedGraceMs}. */
    int tiedGraceOf(int session) {
        Watch watch = watches.get(session);
        return watch == null ? 0 : watch.guard.tiedGraceMs();
    }

    /** A sharer gives way to the period of another who is present, or the two would replace each other's for ever. */
    boolean isOtherPeriodInUse(int session, int graceMs) {
        int inForce = tiedGraceOf(session);
        for (Lease.Member other = members.firstOf(session); other != null; other = other.next) {
            if (other.isPresent() && other.graceMs == inForce) {
                return inForce != graceMs;
            }
        }
        return false;
    }

    void reset(List<Setting.Guard> matched) {
        watches.clear();
        onClosed();
        matched.forEach(this::set);
    }

    /** Hears each control that follows the matched ones. */
    void note(Control control, long position) {
        if (control instanceof Control.Disconnect gone) {
            gone.sessions().stream().filter(this::has).forEach(session -> set(new Setting.Guard(session, 0)));
        } else if (control instanceof Setting.Guard entry) {
            set(of(entry.session()).after(entry));
        } else if (control instanceof GuardDecision request) {
            set(of(request.session()).after(request, position));
        }
    }

    /** One that stops being present is timed from its session's last departure, which comes ahead of this. */
    void setResponsive(Lease.Member member, boolean isResponsive) {
        member.isResponsive = isResponsive;
        Watch watch = isResponsive ? null : watches.get(member.session);
        if (watch != null) {
            time(watch);
        }
    }

    /** It counts even if the lease has lapsed, or never had the session. */
    void wasPresentUntil(int session, long loopNs) {
        onLeft(session, awakeAt(Math.max(loopNs, resumedNs)));
    }

    void renew(Lease lease, long nowNs) {
        lease.renewedNs = awakeAt(nowNs);
        if (!lease.isLive) {
            lease.isLive = true;
            liveLeases.add(lease);
        }
    }

    void end(Lease lease) {
        lease.isLive = false;
        liveLeases.remove(lease);
        for (Lease.Member member : lease.members.values()) {
            if (member.isResponsive) {
                onLeft(member.session, lease.renewedNs + RENEWAL_NS);
            }
        }
    }

    /** Every grace period starts again once the primary takes actions. */
    void onClosed() {
        openedNs = nextLook();
        awaitsGateways = true;
        timed.clear();
    }

    long nextLookNs() {
        return watches.isEmpty() ? Long.MAX_VALUE : lookedNs + LOOK_NS;
    }

    /** The sessions whose grace periods have run out. */
    List<Integer> look(long nowNs) {
        long gapNs = nowNs - lookedNs;
        // The news that came during a slow turn is still unread.
        long readNs = awakeNs + Math.min(gapNs, 2 * LOOK_NS);
        long countedNs = hasDatedAhead ? readNs : awakeAt(nowNs);
        resumedNs = countedNs - awakeNs < gapNs ? nowNs : resumedNs;
        awakeNs = countedNs;
        lookedNs = nowNs;
        hasDatedAhead = false;
        for (int i = liveLeases.size() - 1; i >= 0; i--) {
            if (readNs - liveLeases.get(i).renewedNs > LAPSE_NS) {
                end(liveLeases.get(i));
            }
        }
        if (awaitsGateways && readNs - openedNs > LAPSE_NS) {
            awaitsGateways = false;
            watches.values().forEach(this::time);
        }
        var absent = new ArrayList<Integer>();
        for (var each = timed.iterator(); each.hasNext(); ) {
            Watch watch = each.next();
            if (watch.dueNs > readNs) {
                break;
            } else if (isPresent(watch.session)) {
                each.remove();
            } else {
                absent.add(watch.session);
            }
        }
        return absent;
    }

    private long awakeAt(long nowNs) {
        long gapNs = nowNs - lookedNs;
        return awakeNs + (gapNs > SLOWEST_TURN_NS ? 2 * LOOK_NS : gapNs);
    }

    /** The latest that it can count to. */
    private long nextLook() {
        hasDatedAhead = true;
        return awakeNs + 2 * LOOK_NS;
    }

    private void set(Setting.Guard guard) {
        int session = guard.session();
        Watch watch = watches.computeIfAbsent(session, (int absent) -> new Watch(absent));
        Setting.Guard before = watch.guard;
        watch.guard = guard;
        if (guard.isDefault()) {
            watches.remove(session);
            timed.remove(watch);
        } else if (guard.graceMs() != before.graceMs() || guard.tiedGraceMs() != before.tiedGraceMs()) {
            onLeft(session, nextLook());
        }
        if (guard.tiedGraceMs() != before.tiedGraceMs()) {
            tellUnguarded(session, guard.tiedGraceMs());
        }
    }

    private void tellUnguarded(int session, int graceMs) {
        for (Lease.Member member = members.firstOf(session); member != null; member = member.next) {
            if (member.graceMs != 0 && member.graceMs != graceMs) {
                member.lease.replies.unguarded(member.connection, 0);
            }
        }
    }

    private void onLeft(int session, long leftNs) {
        Watch watch = watches.get(session);
        if (watch != null) {
            watch.leftNs = Math.max(watch.leftNs, leftNs);
            time(watch);
        }
    }

    private void time(Watch watch) {
        timed.remove(watch);
        if (!awaitsGateways && !isPresent(watch.session)) {
            watch.dueNs = Math.max(watch.leftNs, openedNs) + watch.guard.graceMs() * 1_000_000L + ALLOWANCE_NS;
            timed.add(watch);
        }
    }

    private boolean isPresent(int session) {
        for (Lease.Member member = members.firstOf(session); member != null; member = member.next) {
            if (member.isPresent()) {
                return true;
            }
        }
        return false;
    }
}
