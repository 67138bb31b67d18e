package halyard.book.markets;

import halyard.book.memory.Hashing;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.CommandStep;
import halyard.orders.Control;
import halyard.orders.EncodedLists;
import halyard.orders.MarketControl;
import java.util.ArrayList;
import java.util.List;

/** What one instrument has obeyed of commands that have yet to succeed as a whole, and so may be run again. */
public final class UnfinishedCommands {
    private static final int REMEMBERED = 16;

    private final List<CommandStep> steps = new ArrayList<>();

    boolean isEmpty() {
        return steps.isEmpty();
    }

    public boolean contains(long fingerprint) {
        return steps.stream().anyMatch(step -> step.fingerprint() == fingerprint);
    }

    public void add(CommandStep step) {
        if (steps.size() == REMEMBERED) {
            steps.remove(0);
        }
        steps.add(step);
    }

    public void finish(long fingerprint) {
        steps.removeIf(step -> step.fingerprint() == fingerprint);
    }

    public void forgetCalls() {
        steps.removeIf(step -> step.control() instanceof MarketControl.StartCall);
    }

    public void clear() {
        steps.clear();
    }

    /** 0 when there are none. */
    long hash() {
        return steps.isEmpty() ? 0 : steps.stream().mapToLong(Hashing::hash).sum();
    }

    void write(ByteWriter out) {
        EncodedLists.writeCounted(steps, Control::write, out);
    }

    void read(ByteReader in) {
        steps.addAll(EncodedLists.readCounted(in, from -> Control.read(from, CommandStep.class)));
    }
}
