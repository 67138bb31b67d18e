package halyard.admin;

import halyard.venue.Venue;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that reads or changes the rules of a running venue. */
abstract class RulesCommand implements Runnable {
    @ArgGroup
    VenueOption source = new VenueOption();

    @Spec
    CommandSpec spec = CommandSpec.create();

    abstract void run(Venue venue, VenueOperator operator, PrintWriter out);

    @Override
    public final void run() {
        Venue venue = source.read();
        var operator = new VenueOperator(venue);
        operator.effects().run(() -> run(venue, operator, spec.commandLine().getOut()), adviceInDoubt());
    }

    String adviceInDoubt() {
        return "'" + spec.parent().qualifiedName() + " show' tells";
    }

    /** Shows what a change has come to. The change stands even if that fails, so the command doesn't. */
    void afterChange(Runnable show) {
        try {
            show.run();
        } catch (ClusterException e) {
            spec.commandLine().getOut().println("The change is final, but can't be shown: " + e.getMessage());
        }
    }

    /** Looks up what a change is about. If that fails, no shard has been changed, not even those in reach. */
    static <T> T beforeAnyChange(Supplier<T> lookup) {
        try {
            return lookup.get();
        } catch (ClusterException e) {
            throw new ClusterException(e.getMessage() + "; nothing was changed");
        }
    }

    /** Reads an option's text, and names the option if that fails. */
    static <T> T parse(String option, String text, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(option + " " + text + ": " + e.getMessage(), e);
        }
    }

    /** Prints rows in columns. */
    static void print(PrintWriter out, List<List<String>> rows) {
        int[] widths = new int[rows.get(0).size()];
        rows.forEach(row ->
                Arrays.setAll(widths, i -> Math.max(widths[i], row.get(i).length())));
        String layout = Arrays.stream(widths)
                .mapToObj(width -> "%-" + Math.max(1, width) + "s")
                .collect(Collectors.joining("  "));
        rows.forEach(row -> out.println(layout.formatted(row.toArray()).stripTrailing()));
    }
}
