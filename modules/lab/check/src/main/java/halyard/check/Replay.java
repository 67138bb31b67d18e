package halyard.check;

import halyard.clientprotocol.sbe.FeedEventCode;
import halyard.referencebook.RestingOrder;
import halyard.referencebook.Ruling;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rebuilds one instrument's matching. The book is lost at an action that nothing explains, until the next snapshot. */
final class Replay {
    private final Evidence evidence;
    private final Findings findings;
    private final int instrument;
    private @Nullable KnownBook book = new KnownBook(0, List.of());
    private final SweepAudit sweeps;
    private final MarketAudit market;
    private long sequence;

    Replay(Evidence evidence, int instrument) {
        this.evidence = evidence;
        this.instrument = instrument;
        findings = evidence.findings;
        sweeps = new SweepAudit(evidence, instrument);
        market = new MarketAudit(evidence, instrument);
    }

    void onSnapshot(long snapshotSequence, long position, List<SnapshotOrder> orders, long seenAt) {
        market.onSnapshot(position);
        var snapshot = new KnownBook(snapshotSequence, orders);
        if (book != null && sequence == snapshotSequence) {
            String difference = snapshot.differenceFrom(book);
            if (difference != null) {
                findings.report(
                        Promise.RIGHT,
                        seenAt,
                        "a snapshot of instrument " + instrument + " at sequence " + sequence + " has " + difference);
            }
        } else {
            setBook(snapshot);
            sequence = snapshotSequence;
        }
    }

    /** Takes a step whose messages agree with {@code survivor}, and that has one ack at most. Returns whether it is of a kind that has none. */
    boolean onAction(Step step, Sighting survivor, boolean everyIdIsKnown) {
        if (sequence != step.sequence - 1) {
            setBook(null);
        }
        sequence = step.sequence;
        sweeps.onAction(step, survivor.stamp.position, book);
        market.beginStep(step, survivor);
        List<FeedEvent> events =
                step.updates.isEmpty() ? null : step.updates.get(0).events();
        if (step.acked.isEmpty() && market.undoesTrade(book, survivor)) {
            return true;
        }
        boolean isUncross = market.isUncross(step, survivor);
        Ruling ruling = null;
        if (step.acked.isEmpty()) {
            ruling = isUncross && book != null && events != null ? market.ruleOnUncross(book, survivor, events) : null;
            if (events != null) {
                findings.count(ruling != null && book != null && book.isWhole ? Verdict.VERIFIED : Verdict.FEED_ONLY);
            }
        } else if (book == null || !canExplain(book, step, events)) {
            findings.count(Verdict.BOOK_UNKNOWN);
        } else {
            AckedAction acked = step.acked.get(0);
            var explanation = new Explanation(book, market, sweeps, step, events, everyIdIsKnown);
            boolean mayBeHidden = explanation.rulings.isEmpty()
                    && evidence.mayHideOrdersOn(instrument)
                    && (evidence.hasMarket || showsNewPeak(events))
                    && HiddenOrders.mayExplain(book, step, events);
            findings.count(verdictOn(acked, explanation, mayBeHidden));
            if (acked.sentHere()) {
                ruling = explanation.rulings.size() == 1 ? explanation.rulings.get(0) : null;
                events = events != null ? events : commonEvents(explanation.rulings, book);
            }
        }
        RestingOrder.Owner replaced = ownerOfTaker(step, ruling);
        long lastUnknownTradeBusted = book == null ? 0 : book.lastUnknownTradeBusted;
        List<RestingOrder> makers = follow(step, survivor, events, ruling);
        new FillAudit(evidence, step, survivor, events, makers, ruling, replaced).run(lastUnknownTradeBusted);
        return isUncross;
    }

    /** Only if its order was open before the step. */
    private RestingOrder.@Nullable Owner ownerOfTaker(Step step, @Nullable Ruling ruling) {
        SeenAck ack = step.ack();
        RestingOrder order = ack == null && ruling != null
                ? ruling.order()
                : book == null || ack == null || ack.fillCount == 0 ? null : book.find(ack.orderId);
        return order == null || KnownBook.isAnonymous(order) ? null : order.owner();
    }

    private static boolean showsNewPeak(@Nullable List<FeedEvent> events) {
        for (int i = 1; events != null && i < events.size(); i++) {
            if (events.get(i - 1).kind() == FeedEventCode.TRADE
                    && events.get(i - 1).orderId() == events.get(i).orderId()) {
                return true;
            }
        }
        return false;
    }

    /** A subscriber knew that the instrument was at this sequence number up to a position. */
    void onEnd(long lastSequence, long position) {
        if (lastSequence == sequence) {
            sweeps.passTo(position + 1, true, book);
            market.onEnd(position);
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

    private Verdict verdictOn(AckedAction acked, Explanation explanation, boolean mayBeHidden) {
        if (!explanation.rulings.isEmpty()) {
            return explanation.assumes ? Verdict.PARTLY_VERIFIED : Verdict.VERIFIED;
        }
        if (!acked.sentHere()) {
            return Verdict.NOT_SENT_HERE;
        }
        if (mayBeHidden) {
            return Verdict.BOOK_UNKNOWN;
        }
        if (!acked.candidates().isEmpty()) {
            findings.report(Promise.RIGHT, acked.ack(), "or its feed update is wrong: " + explanation.expectation());
        }
        return Verdict.CONTRADICTED;
    }

    private static @Nullable List<FeedEvent> commonEvents(List<Ruling> rulings, KnownBook book) {
        List<List<FeedEvent>> choices = rulings.stream()
                .map(ruling -> ShownEvents.of(ruling, book.orders))
                .distinct()
                .toList();
        return choices.size() == 1 ? choices.get(0) : null;
    }

    private @Nullable List<RestingOrder> follow(
            Step step, Sighting survivor, @Nullable List<FeedEvent> events, @Nullable Ruling ruling) {
        if (book != null && ruling != null) {
            List<RestingOrder> makers = book.carryOut(ruling);
            market.onRuling(book, step, survivor, ruling);
            return makers;
        }
        if (book != null && events != null) {
            market.onUnexplained(book, step, survivor, events);
            try {
                return book.follow(
                        sequence,
                        events,
                        market.isInCall() || market.mayInterrupt(),
                        !evidence.mayHideOrdersOn(instrument));
            } catch (KnownBook.ImpossibleEventException e) {
                findings.report(Promise.RIGHT, survivor, "is impossible: " + e.getMessage());
            }
        }
        setBook(null);
        return null;
    }

    private void setBook(@Nullable KnownBook other) {
        book = other;
        market.onBookLost();
    }
}
