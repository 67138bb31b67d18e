package halyard.inspect;

import halyard.events.EventBlock;
import halyard.events.EventKind;
import halyard.events.EventReader;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/** Checks that positions and each instrument's sequence numbers have no gap or repeat, and that epochs never fall. */
final class EventOrder {
    /** How far it has come. The sequences are by instrument. */
    record Counts(long position, int epoch, long actions, long fills, Map<Integer, Long> sequences) {}

    private final Consumer<String> findings;
    private final EventReader events = new EventReader();
    private long[] sequences;
    private boolean skipped;
    private boolean afterGap;
    private long position;
    private int epoch;
    private long actions;
    private long fills;

    EventOrder(Consumer<String> findings, Counts start) {
        this.findings = findings;
        position = start.position;
        epoch = start.epoch;
        actions = start.actions;
        fills = start.fills;
        sequences = new long[start.sequences.keySet().stream().reduce(0, Math::max) + 1];
        start.sequences.forEach((instrument, sequence) -> sequences[instrument] = sequence);
    }

    Counts counts() {
        return new Counts(
                position,
                epoch,
                actions,
                fills,
                IntStream.range(0, sequences.length)
                        .filter(instrument -> sequences[instrument] > 0)
                        .boxed()
                        .collect(Collectors.toMap(instrument -> instrument, instrument -> sequences[instrument])));
    }

    /** The last position whose group is whole. */
    long position() {
        return position;
    }

    int epoch() {
        return epoch;
    }

    long actions() {
        return actions;
    }

    long fills() {
        return fills;
    }

    /** Some blocks can't be read, so the numbers are taken up afresh. */
    void skip() {
        skipped = true;
        afterGap = true;
        Arrays.fill(sequences, 0);
    }

    void check(DirectBuffer buffer, int block) {
        events.wrapBlock(buffer, block);
        if (!afterGap && (events.position != position + 1 || events.epoch < epoch)) {
            findings.accept("in the history, position " + events.position + " of epoch " + events.epoch
                    + " follows position " + position + " of epoch " + epoch);
        }
        afterGap = false;
        position = EventBlock.lastCompletePosition(buffer, block);
        epoch = events.position <= position ? events.epoch : epoch;
        while (events.next()) {
            if (events.kind == EventKind.FILL) {
                fills++;
            } else if (events.kind == EventKind.ACTION || events.kind == EventKind.BUST) {
                actions++;
                checkSequence(events.action.instrument, events.result.sequence);
            }
        }
    }

    private void checkSequence(int instrument, long sequence) {
        if (instrument >= sequences.length) {
            sequences = Arrays.copyOf(sequences, 2 * instrument + 1);
        }
        long last = sequences[instrument];
        if (sequence != last + 1 && !(skipped && last == 0)) {
            findings.accept("at position " + events.position + ", instrument " + instrument + " goes from sequence "
                    + last + " to " + sequence);
        }
        sequences[instrument] = sequence;
    }
}
