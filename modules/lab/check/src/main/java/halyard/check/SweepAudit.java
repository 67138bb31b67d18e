package halyard.check;

import halyard.orders.ActionKind;
import halyard.orders.CancelCause;
import halyard.orders.MassCancel;
import halyard.referencebook.RestingOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** Checks on one instrument that each mass cancel took all that it covered, and that the venue cancelled nothing else. */
final class SweepAudit {
    /** {@code lastCovered} is the last sequence number that the record shows before its start. */
    private record Running(MassCancels.Done done, long lastCovered, boolean exact) {}

    private final Evidence evidence;
    private final int instrument;
    private final ArrayDeque<MassCancels.Done> coming;
    private final List<Running> running = new ArrayList<>();
    /** The record's orders that may have been sent as Day orders. */
    private final LongHashSet dayOrders = new LongHashSet();

    private long sequence;

    SweepAudit(Evidence evidence, int instrument) {
        this.evidence = evidence;
        this.instrument = instrument;
        coming = new ArrayDeque<>(evidence.massCancels.doneOn(instrument));
    }

    /** Comes before each action. The book is as it was just before it, or null if that is not known. */
    void onAction(Step step, long position, @Nullable KnownBook book) {
        if (!coming.isEmpty() || !running.isEmpty()) {
            passTo(position, step.sequence == sequence + 1, book);
        }
        sequence = step.sequence;
        if (!step.acked.isEmpty()) {
            followDayOrders(step, step.acked.get(0));
            requireCause(step.acked.get(0).ack());
        }
    }

    /** The instrument had no further action before this position, if {@code gapless}. */
    void passTo(long position, boolean gapless, @Nullable KnownBook book) {
        while (!coming.isEmpty() && coming.getFirst().part().start() <= position) {
            running.add(new Running(coming.removeFirst(), sequence, gapless));
        }
        for (Running sweep : running) {
            if (sweep.done.part().end() < position && book != null) {
                requireGone(sweep, book);
            }
        }
        running.removeIf(sweep -> sweep.done.part().end() < position);
    }

    /** Whether a sweep that is under way may be about to take this side of a quote. */
    boolean mayBeTaking(RestingOrder side) {
        RestingOrder.Owner owner = side.owner();
        return evidence.settings.allows(Allowance.SWEPT_QUOTES)
                || isMassCancelled(side.id(), owner.account(), owner.session())
                || evidence.massCancels.isGuarded(owner.account(), owner.session());
    }

    private boolean isMassCancelled(long orderId, int account, int session) {
        return running.stream()
                        .anyMatch(sweep -> sweep.done.asked().isOwner(account, session)
                                && (orderId <= sweep.lastCovered || !sweep.exact))
                || evidence.massCancels.isInDoubtFor(instrument, account, session);
    }

    private void followDayOrders(Step step, AckedAction acked) {
        SeenAck ack = acked.ack();
        if (ack.cancelCause == CancelCause.END_OF_DAY) {
            if (!dayOrders.remove(ack.orderId) && step.refSequence == ack.orderId) {
                evidence.findings.report(Promise.RIGHT, ack, "cancels an order that was not sent as a Day order");
            }
        } else if (ack.kind == ActionKind.NEW && ack.openQuantity > 0 && mayBeForTheDay(acked)) {
            dayOrders.add(ack.orderId);
        }
    }

    private static boolean mayBeForTheDay(AckedAction acked) {
        for (Terms terms : acked.candidates()) {
            if (terms.timeInForce().isForTheDay()) {
                return true;
            }
        }
        return acked.candidates().isEmpty();
    }

    private void requireGone(Running sweep, KnownBook book) {
        MassCancels.Asked asked = sweep.done.asked();
        for (RestingOrder order : book.ordersOf(asked)) {
            RestingOrder.Owner owner = order.owner();
            boolean isOfItsKind =
                    order.instructions().quote() || asked.request().scope() != MassCancel.Scope.QUOTES;
            if (isOfItsKind && order.id() <= sweep.lastCovered && asked.isOwner(owner.account(), owner.session())) {
                evidence.findings.report(
                        Promise.RIGHT,
                        sweep.done.seenAt(),
                        asked.request() + " was called done, but left account " + owner.account() + "'s " + owner.name()
                                + " open on instrument " + instrument);
            }
        }
    }

    private void requireCause(SeenAck ack) {
        boolean mayBeAnothers = !evidence.settings.wholeHistory();
        boolean asked = switch (ack.cancelCause) {
            case MASS_CANCEL -> mayBeAnothers || isMassCancelled(ack.orderId, ack.account, ack.session);
            case OPERATOR -> evidence.settings.allows(Allowance.DESK_CANCELS);
            case DELISTING -> evidence.settings.allows(Allowance.DELISTINGS);
            case DISCONNECT -> mayBeAnothers || evidence.massCancels.isGuarded(ack.account, ack.session);
            case NONE, BLOCK, END_OF_DAY -> true;
            case SELF_TRADE, REQUOTE -> false;
            default -> mayBeAnothers || !evidence.isPlainFlow();
        };
        if (!asked) {
            evidence.findings.report(Promise.RIGHT, ack, "cancels an order that nothing asked to be cancelled");
        }
    }
}
