package halyard.gateway.orders;

import halyard.gateway.base.AwakeClock;
import halyard.gateway.uplink.ReplicaRequests;
import halyard.orders.ActionKind;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The venue's one queue: a shard's attempts that wait in this gateway for credit, or for a primary. Cancels have a lane of
 * their own, and wait for as long as it takes. New orders wait through a burst, but once their lane has stood for longer
 * than one, they wait only a moment and the rest are turned away. That falls on whoever has the longest line, and
 * never on a session whose {@link Demand} is modest. If the lane stands only because some sessions' orders are behind their own
 * cancels, it falls on those alone. A {@linkplain Pacing paced} session's cancels and reduces wait in a third lane.
 *
 * <p>While North or South is lost they may wait much longer. Acks wait for West then anyway, and the other site has too little
 * to spare for the retries, and for cancels of orders that never entered. Those would keep the shedding going.
 */
final class Backlog {
    static final long LOOK_NS = 1_000_000;

    private static final long BURST_NS = 50_000_000;
    /** While the lane stands, an order on a busy instrument is turned away if it would wait longer than this. */
    private static final long STANDING_WAIT_NS = 2_000_000;
    /** An instrument with this part of the waiting orders is busy. Orders on the others may wait twice as long. */
    private static final int BUSY_PARTS = 8;

    private static final long STANDING_LIMIT_NS = 10_000_000;
    /** With a site lost, a session whose line is this old is turned away, and an order that is this old is shed. */
    private static final long SITE_LOST_WAIT_NS = 200_000_000;

    private static final long SITE_LOST_LIMIT_NS = 300_000_000;
    private static final int PACE_LOOKS = 8;
    private static final long CALM_NS = 100_000_000;
    /** Instruments that share a counter only shed a little sooner. */
    private static final int INSTRUMENT_COUNTERS = 4096;

    private final AwakeClock clock;
    private final int shard;
    private final Demand demand;
    private final Pacing pacing;
    private final Triage triage;
    private final BooleanSupplier isSiteLost;
    private final Lane<Attempt> urgent = new Lane<>(Attempt.class);
    private final Lane<Attempt> paced = new Lane<>(Attempt.class);
    private final Lane<Attempt> orders = new Lane<>(Attempt.class);
    private final int[] ordersByInstrument = new int[INSTRUMENT_COUNTERS];
    private final Predicate<Attempt> isFirstOfItsSession = this::isFirstOfItsSession;
    private final Predicate<Attempt> isLoud =
            attempt -> !linesOf(attempt.owner()).demand().isModest();
    private long added;
    /** Cancels that found no primary. Until they have gone, nobody's new order may. */
    private int heldCancels;

    /** Whether orders were waiting at the end of the last turn. */
    private boolean stood;

    private long emptyNs;
    /** When credit for orders was last left over. Any that still waited were behind their own sessions' cancels. */
    private long ampleNs;

    private long standsUntilNs;
    private long lookedNs;
    private long servedNs;
    private int servedSinceLook;
    /** The pace at which orders have lately left while others waited. */
    private double ordersPerNs;

    Backlog(AwakeClock clock, int shard, Pacing pacing, Triage triage, BooleanSupplier isSiteLost) {
        this.triage = triage;
        this.pacing = pacing;
        this.isSiteLost = isSiteLost;
        this.clock = clock;
        this.shard = shard;
        demand = new Demand(clock);
    }

    boolean isEmpty() {
        return urgent.size() == 0 && paced.size() == 0 && orders.size() == 0;
    }

    /** Whether nothing waits, and nothing is paced or has lately been shed. */
    boolean isIdle() {
        return isEmpty() && pacing.isIdle() && clock.nowNs() >= standsUntilNs;
    }

    /** Whether an attempt would pass nothing that it mustn't, and nothing of its own kind. */
    boolean isClearFor(Attempt attempt) {
        if (attempt.action.kind.isUrgent() && isPaced(attempt.owner())) {
            return false;
        }
        if (isEmpty() && heldCancels == 0) {
            return true;
        }
        Lines lines = linesOf(attempt.owner());
        return switch (attempt.action.kind) {
            case CANCEL -> urgent.size() == 0;
            case REDUCE -> urgent.size() == 0 && lines.orders().isEmpty();
            case NEW, REPLACE -> orders.size() == 0 && heldCancels == 0 && firstUrgentOf(lines) == null;
        };
    }

    /** Whether a new order should be rejected at once, which spares its client the wait and then the cancel. */
    boolean turnsAway(Sender sender, int instrument) {
        if (clock.nowNs() >= standsUntilNs) {
            return false;
        }
        Lines lines = linesOf(sender);
        boolean late =
                wouldWaitTooLong(lines.orders(), instrument) && !lines.demand().isModest();
        if (late) {
            standsUntilNs = clock.nowNs() + CALM_NS;
            lines.demand().onAsked();
        }
        return late;
    }

    /** {@code held} is for a cancel that no primary would take. */
    void add(Attempt attempt, boolean held) {

        Lines lines = linesOf(attempt.owner());

        lines.demand().onAsked();
        attempt.queuedAs = ++added;
        attempt.isHeldCancel = held;
        count(attempt, 1);
        ActionKind kind = attempt.action.kind;
        boolean inOrder = !kind.isUrgent()
                || (kind == ActionKind.REDUCE && !lines.orders().isEmpty());
        if (inOrder) {
            lines.orders().add(attempt);
        } else if (held || !isPaced(attempt.owner())) {
            lines.urgent().add(attempt);
        } else {
            addPaced(attempt, lines);
        }
    }

    void markAsHeld(Attempt cancel) {
        heldCancels += cancel.isHeldCancel ? 0 : 1;
        cancel.isHeldCancel = true;
        unpace(cancel);
    }

    /** Paces the session of a cancel or a reduce, with all of those that it has waiting. See {@link Pacing#onExcess}. */
    void onExcess(Attempt excess) {
        if (!excess.action.kind.isUrgent()) {
            return;
        }
        if (!isPaced(excess.owner())) {
            Lines lines = linesOf(excess.owner());
            urgent.forEachIn(lines.urgent(), attempt -> {
                if (!attempt.isHeldCancel) {
                    lines.urgent().remove(attempt);
                    addPaced(attempt, lines);
                }
            });
        }
        pacing.onExcess(excess);
    }

    boolean hasPaced(Attempt attempt) {
        return linesOf(attempt.owner()).paced().equals(attempt.line);
    }

    /** Lets a cancel leave the paced lane, if it is there. */
    void unpace(Attempt cancel) {
        if (hasPaced(cancel)) {
            Lines lines = linesOf(cancel.owner());
            lines.paced().remove(cancel);
            lines.urgent().add(cancel);
        }
    }

    /** Does nothing if it isn't waiting. */
    void remove(Attempt attempt) {
        if (attempt.line != null) {
            attempt.line.remove(attempt);
            count(attempt, -1);
        }
    }

    /** Offers the exit what a link has credit for. It must {@link #remove} each. */
    void serve(ReplicaRequests link, Lane.Exit<Attempt> exit) {
        if (!isEmpty()) {
            urgent.serve(link.credit(true, urgent.size()), attempt -> true, exit);
            paced.serve(link.credit(true, paced.size()), attempt -> pacing.hasRoom() && link.hasPacedCredit(), exit);
            servedSinceLook +=
                    heldCancels > 0 ? 0 : orders.serve(link.credit(false, orders.size()), isFirstOfItsSession, exit);
            ampleNs = heldCancels == 0 && link.credit(false, 1) > 0 ? clock.nowNs() : ampleNs;
        }
        demand.onServed(link.takeSent());
        link.setWaitingFirms(orders.waitingFirms(), urgent.waitingFirms());
    }

    /** Call it every turn, with the loop's own time. It offers the exit what has waited too long, reduces among it. */
    void forEachOverdue(long loopNs, Lane.Exit<Attempt> exit) {
        long nowNs = clock.nowNs();
        if (orders.size() == 0 || !stood) {
            stood = orders.size() > 0;
            emptyNs = nowNs;
            servedNs = nowNs;
            lookedNs = nowNs;
            servedSinceLook = 0;
        } else if (nowNs - lookedNs >= LOOK_NS) {
            ordersPerNs += ((double) servedSinceLook / (nowNs - lookedNs) - ordersPerNs) / PACE_LOOKS;
            servedNs = servedSinceLook > 0 ? nowNs : servedNs;
            // A primary that has stopped for a moment is not overloaded, so the lane's time stops with it.
            emptyNs += nowNs - servedNs > STANDING_LIMIT_NS ? nowNs - lookedNs : 0;
            lookedNs = nowNs;
            servedSinceLook = 0;
            boolean isStuck = nowNs - servedNs > clock.timeoutNs();
            boolean stands = nowNs - emptyNs > BURST_NS || isStuck;
            if (stands && nowNs - ampleNs > BURST_NS) {
                standsUntilNs = nowNs + CALM_NS;
            }
            if (stands || nowNs < standsUntilNs) {
                long limitNs = (!isStuck && isSiteLost.getAsBoolean()) ? SITE_LOST_LIMIT_NS : STANDING_LIMIT_NS;
                Predicate<Attempt> isShed = isStuck ? attempt -> true : isLoud;
                orders.forEachBefore(
                        loopNs - limitNs,
                        nowNs < standsUntilNs ? isShed : isShed.and(isFirstOfItsSession.negate()),
                        exit);
            }
        }
    }

    void forEach(Lane.Exit<Attempt> exit) {
        urgent.forEachBefore(Long.MAX_VALUE, attempt -> true, exit);
        paced.forEachBefore(Long.MAX_VALUE, attempt -> true, exit);
        orders.forEachBefore(Long.MAX_VALUE, attempt -> true, exit);
    }

    /** The session's oldest attempt here, if any. */
    @Nullable
    Attempt firstOf(Sender sender) {
        Lines lines = linesOf(sender);
        Attempt order = orders.firstOf(lines.orders());
        return order != null && isFirstOfItsSession(order) ? order : firstUrgentOf(lines);
    }

    private boolean wouldWaitTooLong(Lane.Line line, int instrument) {
        if (isSiteLost.getAsBoolean()) {
            Attempt first = orders.firstOf(line);
            return first != null && clock.turnNs() - first.receivedNs > SITE_LOST_WAIT_NS;
        }
        boolean busy = ordersByInstrument[instrument % INSTRUMENT_COUNTERS] * BUSY_PARTS >= orders.size();
        return line.ahead() > ordersPerNs * (busy ? 1 : 2) * STANDING_WAIT_NS;
    }

    private boolean isFirstOfItsSession(Attempt order) {
        Attempt cancel = firstUrgentOf(linesOf(order.owner()));
        return cancel == null || cancel.queuedAs > order.queuedAs;
    }

    private @Nullable Attempt firstUrgentOf(Lines lines) {
        Attempt unpaced = urgent.firstOf(lines.urgent());
        Attempt first = paced.firstOf(lines.paced());
        return first == null || (unpaced != null && unpaced.queuedAs < first.queuedAs) ? unpaced : first;
    }

    /** It lasts while any wait, so that no reduce passes another. */
    private boolean isPaced(Sender sender) {
        return pacing.isPaced(sender)
                || (paced.size() > 0 && !linesOf(sender).paced().isEmpty());
    }

    private void addPaced(Attempt attempt, Lines lines) {
        lines.paced().add(attempt);
        if (attempt.action.kind == ActionKind.CANCEL) {
            triage.add(attempt);
        } else {
            attempt.finding = Finding.NOT_OPEN;
        }
    }

    private void count(Attempt attempt, int change) {
        heldCancels += attempt.isHeldCancel ? change : 0;
        if (!attempt.action.kind.isUrgent()) {
            ordersByInstrument[attempt.action.instrument % INSTRUMENT_COUNTERS] += change;
        }
    }

    private Lines linesOf(Sender sender) {
        Lines lines = sender.on(shard).lines;
        if (lines == null) {
            int firm = sender.firmId();
            lines = new Lines(urgent.newLine(firm), paced.newLine(firm), orders.newLine(firm), demand.newSource(firm));
            sender.on(shard).lines = lines;
        }
        return lines;
    }
}
