package halyard.check;

import halyard.referencebook.RestingOrder;
import halyard.referencebook.Ruling;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rebuilds one instrument's matching. The book is lost at an action that nothing explains, until the next snapshot. */
final class Replay {
    private final Evidence evidence;
    private final Findings findings;
    private final int instrument;
    private @Nullable KnownBook book = new KnownBook(List.of());
    private final SweepAudit sweeps;
    private long sequence;

    Replay(Evidence evidence, int instrument) {
        this.evidence = evidence;
        this.instrument = instrument;
        findings = evidence.findings;
        sweeps = new SweepAudit(evidence, instrument);
    }

    void onSnapshot(long snapshotSequence, List<SnapshotOrder> orders, long seenAt) {
        var snapshot = new KnownBook(orders);
        if (book != null && sequence == snapshotSequence) {
            String difference = snapshot.differenceFrom(book);
            if (difference != null) {
                findings.report(
                        Promise.RIGHT,
                        seenAt,
                        "a snapshot of instrument " + instrument + " at sequence " + sequence + " has " + difference);
            }
        } else {
            book = snapshot;
            sequence = snapshotSequence;
        }
    }

    /** Takes a step whose messages agree with {@code survivor}, and that has one ack at most. */
    void onAction(Step step, Sighting survivor, boolean everyIdIsKnown) {
        book = sequence == step.sequence - 1 ? book : null;
        sequence = step.sequence;
        sweeps.onAction(step, survivor.stamp.position, book);
        List<FeedEvent> events =
                step.updates.isEmpty() ? null : step.updates.get(0).events();
        Ruling ruling = null;
        if (step.acked.isEmpty()) {
            if (events != null) {
                findings.count(Verdict.FEED_ONLY);
            }
        } else if (book == null || !canExplain(book, step, events)) {
            findings.count(Verdict.BOOK_UNKNOWN);
        } else {
            AckedAction acked = step.acked.get(0);
            var explanation = new Explanation(book.orders, step, events, everyIdIsKnown);
            findings.count(verdictOn(acked, explanation));
            if (acked.sentHere()) {
                ruling = explanation.rulings.size() == 1 ? explanation.rulings.get(0) : null;
                events = events != null ? events : commonEvents(explanation.rulings);
            }
        }
        RestingOrder.Owner replaced = ownerOfReplaced(step);
        List<RestingOrder> makers = follow(survivor, events, ruling);
        new FillAudit(evidence, step, survivor, events, makers, ruling, replaced).run();
    }

    private RestingOrder.@Nullable Owner ownerOfReplaced(Step step) {
        SeenAck ack = step.acked.isEmpty() ? null : step.acked.get(0).ack();
        RestingOrder order = book == null || ack == null || ack.fillCount == 0 ? null : book.orders.find(ack.orderId);
        return order == null || KnownBook.isAnonymous(order) ? null : order.owner();
    }

    /** A subscriber knew that the instrument was at this sequence number up to a position. */
    void onEnd(long lastSequence, long position) {
        if (lastSequence == sequence) {
            sweeps.passTo(position + 1, true, book);
        }
    }

    /** Only the feed tells how much of an anonymous order's filled quantity is new. */
    private static boolean canExplain(KnownBook book, Step step, @Nullable List<FeedEvent> feed) {
        SeenAck ack = step.acked.get(0).ack();
        if (feed != null || ack.fillCount == 0) {
            return true;
        }
        RestingOrder order = book.orders.find(ack.orderId);
        return order == null || !KnownBook.isAnonymous(order);
    }

    private Verdict verdictOn(AckedAction acked, Explanation explanation) {
        if (!explanation.rulings.isEmpty()) {
            return explanation.assumes ? Verdict.PARTLY_VERIFIED : Verdict.VERIFIED;
        }
        if (!acked.sentHere()) {
            return Verdict.NOT_SENT_HERE;
        }
        if (!acked.candidates().isEmpty()) {
            findings.report(Promise.RIGHT, acked.ack(), "or its feed update is wrong: " + explanation.expectation());
        }
        return Verdict.CONTRADICTED;
    }

    private static @Nullable List<FeedEvent> commonEvents(List<Ruling> rulings) {
        List<List<FeedEvent>> choices =
                rulings.stream().map(KnownBook::eventsOf).distinct().toList();
        return choices.size() == 1 ? choices.get(0) : null;
    }

    private @Nullable List<RestingOrder> follow(
            Sighting survivor, @Nullable List<FeedEvent> events, @Nullable Ruling ruling) {
        if (book != null && events != null) {
            try {
                return book.follow(sequence, events, ruling == null ? null : ruling.order());
            } catch (KnownBook.ImpossibleEventException e) {
                findings.report(Promise.RIGHT, survivor, "is impossible: " + e.getMessage());
            }
        }
        book = null;
        return null;
    }
}
