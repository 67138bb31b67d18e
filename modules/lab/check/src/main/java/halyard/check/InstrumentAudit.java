package halyard.check;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Goes through one instrument's sequence numbers, and settles for each which action the surviving history has there. */
final class InstrumentAudit {
    private record Mark(long sequence, Watermark watermark) {}

    private final Evidence evidence;
    private final Findings findings;
    private final int instrument;
    private final Replay replay;
    private final ArrayDeque<Mark> marks = new ArrayDeque<>();
    /** Of the marks below the present number, the one with the highest position. */
    private @Nullable Mark passed;

    private @Nullable Sighting previous;
    private long lastAnswerPosition;

    /** The numbers that have an ack, or need none. */
    private long ackedCount;

    InstrumentAudit(Evidence evidence, int instrument) {
        this.evidence = evidence;
        this.instrument = instrument;
        findings = evidence.findings;
        replay = new Replay(evidence, instrument);
        evidence.watermarks.stream()
                .map(watermark -> new Mark(watermark.sequenceOf(instrument), watermark))
                .filter(mark -> mark.sequence != Watermark.UNKNOWN)
                .sorted(Comparator.comparingLong(Mark::sequence))
                .forEach(marks::add);
    }

    void onStep(Step step) {
        passMarksThrough(step.sequence - 1, List.of());
        step.updates.sort(SeenUpdate::compare);
        List<Sighting> sightings = step.sightings();
        if (!sightings.isEmpty()) {
            boolean everyIdIsKnown = ackedCount == step.sequence - 1;
            Sighting survivor = settle(step, sightings);
            checkPlace(step, survivor);
            boolean needsNoAck = replay.onAction(step, survivor, everyIdIsKnown);
            ackedCount += needsNoAck ? 1 : step.acked.size();
            previous = survivor;
        }
        passMarksThrough(step.sequence, step.snapshotOrders);
    }

    void finish() {
        long highest = marks.isEmpty() ? 0 : marks.getLast().sequence;
        passMarksThrough(Long.MAX_VALUE, List.of());
        if (passed != null) {
            replay.onEnd(passed.sequence, passed.watermark.position());
        }
        long unacked = Math.max(highest, previous == null ? 0 : previous.stamp.sequence) - ackedCount;
        long inDoubt = evidence.inDoubt.getOrDefault(instrument, 0L);
        if (evidence.settings.wholeHistory() && unacked > inDoubt) {
            findings.report(
                    Promise.ANSWERED,
                    previous == null ? 0 : previous.seenAt,
                    "instrument " + instrument + " has " + unacked
                            + " sequence numbers without an ack, but only " + inDoubt
                            + " actions in doubt: it sequenced a rejected attempt, or one twice, or skipped a number");
        }
    }

    /** Returns a message from the latest epoch, and leaves in the step only those that agree with it. */
    private Sighting settle(Step step, List<Sighting> sightings) {
        Sighting latest = sightings.get(0);
        for (Sighting sighting : sightings) {
            latest = sighting.stamp.epoch > latest.stamp.epoch ? sighting : latest;
        }
        for (Sighting sighting : sightings) {
            if (!sighting.stamp.sameAs(latest.stamp)) {
                discard(step, sighting, latest);
            }
        }
        for (int i = 1; i < step.updates.size(); i++) {
            if (!step.updates.get(i).sameEventsAs(step.updates.get(0))) {
                findings.report(Promise.ORDERED, step.updates.get(i), "differs from " + step.updates.get(0));
            }
        }
        if (step.acked.size() > 1) {
            findings.report(
                    Promise.ORDERED,
                    step.acked.get(1).ack(),
                    "has the sequence number of " + step.acked.get(0).ack());
            step.acked.forEach(action -> findings.count(Verdict.CONTRADICTED));
            step.acked.clear();
        }
        return latest;
    }

    private void discard(Step step, Sighting loser, Sighting survivor) {
        if (loser.stamp.epoch < survivor.stamp.epoch) {
            reportLost(loser, "a later epoch has " + survivor);
        }
        findings.report(Promise.ORDERED, loser, "has the same sequence number as " + survivor);
        if (loser instanceof SeenAck ack) {
            step.acked.removeIf(action -> action.ack().equals(ack));
            findings.count(Verdict.CONTRADICTED);
        } else if (loser instanceof SeenUpdate update) {
            step.updates.remove(update);
        } else if (loser instanceof SeenFill fill) {
            step.fills.remove(fill);
        }
    }

    /** Positions must rise with clients' actions, and agree with how far each subscriber knew the instrument to be. */
    private void checkPlace(Step step, Sighting survivor) {
        long position = survivor.stamp.position;
        SeenAck ack = step.ack();
        boolean isAnswer = ack != null && ack.beginsAnswer();
        boolean needsOwnPosition = evidence.isPlainFlow() || (isAnswer && position == lastAnswerPosition);
        if (previous != null
                && (needsOwnPosition ? position <= previous.stamp.position : position < previous.stamp.position)) {
            findings.report(Promise.ORDERED, survivor, "has no later position than " + previous);
        }
        lastAnswerPosition = isAnswer ? position : lastAnswerPosition;
        if (passed != null && position <= passed.watermark.position()) {
            String knowledge = "a subscriber had everything up to position " + passed.watermark.position()
                    + ", and only sequence " + passed.sequence;
            if (step.updates.isEmpty()) {
                step.sightings().forEach(sighting -> reportLost(sighting, knowledge));
            } else {
                findings.report(Promise.ORDERED, survivor, "was missed: " + knowledge);
            }
        }
        Mark next = marks.peek();
        if (next != null && next.watermark.snapshot() > 0 && position > next.watermark.position()) {
            findings.report(
                    Promise.ORDERED,
                    survivor,
                    "uses a number again: a snapshot at position " + next.watermark.position()
                            + " had reached sequence " + next.sequence);
        }
    }

    private void reportLost(Sighting sighting, String reason) {
        String fault = "is not in the surviving history: " + reason;
        if (sighting instanceof SeenAck) {
            findings.report(Promise.DURABLE, sighting, fault);
        }
        if (sighting.showsTrade()) {
            findings.report(Promise.FENCED, sighting, fault);
        }
    }

    private void passMarksThrough(long sequence, List<SnapshotOrder> orders) {
        while (!marks.isEmpty() && marks.getFirst().sequence <= sequence) {
            Mark mark = marks.removeFirst();
            if (passed == null || mark.watermark.position() > passed.watermark.position()) {
                passed = mark;
            }
            int snapshot = mark.watermark.snapshot();
            if (snapshot > 0) {
                replay.onSnapshot(
                        mark.sequence,
                        mark.watermark.position(),
                        orders.stream()
                                .filter(order -> order.snapshot() == snapshot)
                                .toList(),
                        mark.watermark.seenAt());
            }
        }
    }
}
