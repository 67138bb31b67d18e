package halyard.book.markets;

import halyard.book.memory.Hashing;
import halyard.orders.CommandStep;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/** How far each of the operators' latest commands has come. */
public final class ObeyedCommands {
    /** A command is sent again only for some seconds. */
    private static final int REMEMBERED = 4096;

    private final Map<Long, CommandStep> lastSteps = new LinkedHashMap<>();
    private long hash;

    public ObeyedCommands() {}

    /** Returns false if its command had come that far already. */
    public boolean advanceTo(CommandStep step) {
        CommandStep last = lastSteps.get(step.command());
        if (last != null && step.index() <= last.index()) {
            return false;
        }
        lastSteps.put(step.command(), step);
        hash += Hashing.hash(step) - (last == null ? 0 : Hashing.hash(last));
        if (lastSteps.size() > REMEMBERED) {
            CommandStep oldest = lastSteps.values().iterator().next();
            lastSteps.remove(oldest.command());
            hash -= Hashing.hash(oldest);
        }
        return true;
    }

    /** The oldest command's first. */
    public Stream<CommandStep> all() {
        return lastSteps.values().stream();
    }

    public long hash() {
        return hash;
    }
}
