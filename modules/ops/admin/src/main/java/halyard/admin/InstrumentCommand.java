package halyard.admin;

import halyard.orders.Rules;
import halyard.orders.Setting;
import halyard.orders.TradingState;
import halyard.venue.Instrument;
import halyard.venue.Step;
import halyard.venue.Venue;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

@Command(
        name = "instrument",
        description = "Lists, halts, limits and shows the instruments of a running venue.",
        synopsisSubcommandLabel = "VERB",
        subcommands = {
            InstrumentCommand.ListNew.class,
            InstrumentCommand.Halt.class,
            InstrumentCommand.CancelOnly.class,
            InstrumentCommand.Open.class,
            InstrumentCommand.SetLimits.class,
            InstrumentCommand.Show.class
        })
public final class InstrumentCommand {
    private static final String NONE = "none";

    @Command(
            name = "list",
            description = "Lists a new instrument, which is open at once. To see those there are, use 'show'.")
    static final class ListNew extends RulesCommand {
        @Parameters(paramLabel = "SYMBOL")
        String symbol = "";

        @Option(
                names = "--tick",
                paramLabel = "T",
                required = true,
                description = "The step of its prices, such as 0.01.")
        String tick = "";

        @Option(
                names = "--lot",
                paramLabel = "L",
                required = true,
                description = "The step of its quantities, such as 1.")
        String lot = "";

        @Override
        void run(Venue venue, VenueOperator operator, PrintWriter out) {
            Instrument listed =
                    operator.list(symbol, parse("--tick", tick, Step::parse), parse("--lot", lot, Step::parse));
            out.println(symbol + " is listed as instrument " + listed.id() + ", on shard "
                    + operator.shardOf(listed.id()) + ".");
        }
    }

    /** Gives some instruments, or all, one setting each. */
    abstract static class Change extends RulesCommand {
        @Parameters(paramLabel = "SYMBOL", description = "In any letter case.")
        List<String> symbols = new ArrayList<>();

        @Option(names = "--all", description = "Every instrument.")
        boolean all;

        /** It may be asked again, with later rules. */
        abstract Setting settingFor(Instrument instrument, Rules rules);

        /** Throws if the setting doesn't suit one of the instruments (null for all), before any shard obeys. */
        void requireSuited(@Nullable List<Instrument> instruments, VenueOperator operator) {}

        @Override
        final void run(Venue venue, VenueOperator operator, PrintWriter out) {
            if (all != symbols.isEmpty()) {
                throw new ParameterException(spec.commandLine(), "give either symbols or --all");
            }
            var unknown = new ArrayList<ClusterException>();
            List<Instrument> named = beforeAnyChange(() -> {
                List<Instrument> found = operator.instruments(symbols, unknown::add);
                if (!all && found.isEmpty()) {
                    throw unknown.get(0);
                }
                requireSuited(all ? null : found, operator);
                return found;
            });
            if (all) {
                Set<Integer> changed = operator.changeAll(this::settingFor).stream()
                        .map(Setting::subject)
                        .collect(Collectors.toSet());
                out.println("Instruments changed: " + changed.size() + ".");
                long unlisted = venue.instruments().stream()
                        .filter(each -> !changed.contains(each.id()))
                        .count();
                if (unlisted > 0) {
                    out.println("Left out, since only the venue file has them: " + unlisted
                            + ". They will be listed open.");
                }
            } else {
                for (Setting setting : operator.changeEach(named, this::settingFor)) {
                    if (setting instanceof Setting.Listing listing) {
                        out.println(listing.symbol() + " was only in the venue file, and is now listed.");
                    }
                }
                show(named, operator, out);
                if (!unknown.isEmpty()) {
                    throw new ClusterException(unknown.get(0).getMessage()
                            + " (the instruments shown obey; the command is safe to run again)");
                }
            }
        }
    }

    @Command(name = "halt", description = "Refuses every action, cancels too. Mass cancels still work.")
    static final class Halt extends Change {
        @Override
        Setting settingFor(Instrument instrument, Rules rules) {
            return new Setting.Trading(instrument.id(), TradingState.HALTED);
        }
    }

    @Command(name = "cancel-only", description = "Refuses new orders and replaces.")
    static final class CancelOnly extends Change {
        @Override
        Setting settingFor(Instrument instrument, Rules rules) {
            return new Setting.Trading(instrument.id(), TradingState.CANCEL_ONLY);
        }
    }

    @Command(name = "open", description = "Resumes trading after 'halt' or 'cancel-only'.")
    static final class Open extends Change {
        @Override
        Setting settingFor(Instrument instrument, Rules rules) {
            return new Setting.Trading(instrument.id(), TradingState.OPEN);
        }
    }

    @Command(
            name = "limits",
            description =
                    "Sets the largest order and the band of prices, as decimals or 'none'. What is left out stays.")
    static final class SetLimits extends Change {
        @Option(names = "--max-quantity", paramLabel = "Q", description = "The largest quantity of an order.")
        @Nullable
        String maxQuantity;

        @Option(names = "--min-price", paramLabel = "P", description = "The lowest price of an order or a trade.")
        @Nullable
        String minPrice;

        @Option(names = "--max-price", paramLabel = "P", description = "The highest price of an order or a trade.")
        @Nullable
        String maxPrice;

        @Override
        void requireSuited(@Nullable List<Instrument> instruments, VenueOperator operator) {
            if (maxQuantity == null && minPrice == null && maxPrice == null) {
                throw new ParameterException(spec.commandLine(), "give --max-quantity, --min-price or --max-price");
            }
            operator.rehearse(instruments, this::settingFor);
        }

        @Override
        Setting settingFor(Instrument instrument, Rules rules) {
            int id = instrument.id();
            Setting.Limits now = rules.limitsOf(id);
            Setting.Limits widest = Setting.Limits.widest(id);
            return new Setting.Limits(
                    id,
                    count("--max-quantity", maxQuantity, instrument.lot(), now.maxQuantity(), widest.maxQuantity()),
                    count("--min-price", minPrice, instrument.tick(), now.minPrice(), widest.minPrice()),
                    count("--max-price", maxPrice, instrument.tick(), now.maxPrice(), widest.maxPrice()));
        }

        private static long count(String option, @Nullable String text, Step step, long now, long widest) {
            return text == null ? now : text.equalsIgnoreCase(NONE) ? widest : parse(option, text, step::count);
        }
    }

    @Command(name = "show", description = "Shows the terms, state and limits of some instruments, or of all.")
    static final class Show extends RulesCommand {
        @Parameters(paramLabel = "SYMBOL", description = "In any letter case.")
        List<String> symbols = new ArrayList<>();

        @Override
        void run(Venue venue, VenueOperator operator, PrintWriter out) {
            show(
                    symbols.isEmpty()
                            ? operator.instruments()
                            : symbols.stream().map(operator::instrument).toList(),
                    operator,
                    out);
        }
    }

    private static void show(List<Instrument> instruments, VenueOperator operator, PrintWriter out) {
        var rows = new ArrayList<List<String>>();
        rows.add(List.of("symbol", "id", "shard", "tick", "lot", "state", "max-quantity", "min-price", "max-price"));
        for (Instrument each : instruments) {
            int shard = operator.shardOf(each.id());
            Rules rules = operator.rules(shard);
            Setting.Limits limits = rules.limitsOf(each.id());
            Setting.Limits widest = Setting.Limits.widest(each.id());
            rows.add(List.of(
                    each.symbol(),
                    String.valueOf(each.id()),
                    String.valueOf(shard),
                    each.tick().toString(),
                    each.lot().toString(),
                    operator.isUnlisted(each)
                            ? "unlisted"
                            : rules.stateOf(each.id())
                                    .name()
                                    .toLowerCase(Locale.ROOT)
                                    .replace('_', '-'),
                    format(each.lot(), limits.maxQuantity(), widest.maxQuantity()),
                    format(each.tick(), limits.minPrice(), widest.minPrice()),
                    format(each.tick(), limits.maxPrice(), widest.maxPrice())));
        }
        RulesCommand.print(out, rows);
    }

    private static String format(Step step, long count, long widest) {
        return count == widest ? NONE : step.format(count);
    }
}
