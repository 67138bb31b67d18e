package halyard.admin;

import halyard.orders.MarketStatus;
import halyard.orders.Rules;
import halyard.orders.Setting;
import halyard.orders.TradingState;
import halyard.venue.Instrument;
import halyard.venue.Step;
import halyard.venue.Venue;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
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
            InstrumentCommand.Delist.class,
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

    @Command(
            name = "delist",
            description = "Ends a halted instrument for good, and cancels its orders. Its symbol stays taken.")
    static final class Delist extends RulesCommand {
        @Parameters(paramLabel = "SYMBOL", description = "In any letter case.")
        String symbol = "";

        @Override
        void run(Venue venue, VenueOperator operator, PrintWriter out) {
            Instrument instrument = operator.instrument(symbol);
            if (operator.rules(operator.shardOf(instrument.id())).stateOf(instrument.id()) != TradingState.HALTED) {
                throw new ClusterException("a delisting can't be undone, so halt " + instrument.symbol() + " first");
            }
            new MarketDesk(operator).delist(instrument.id());
            out.println(instrument.symbol() + " is delisted.");
        }
    }

    /** Gives some instruments, or all, their settings. */
    abstract static class Change extends RulesCommand {
        @Parameters(paramLabel = "SYMBOL", description = "In any letter case.")
        List<String> symbols = new ArrayList<>();

        @Option(names = "--all", description = "Every instrument.")
        boolean all;

        /** It may be asked again, with later rules. */
        abstract List<Setting> settingsFor(Instrument instrument, Rules rules);

        /** The same for all of one shard's instruments. */
        List<Setting> settingsForAll(List<Instrument> instruments, Rules rules, VenueOperator operator) {
            return instruments.stream()
                    .flatMap(each -> settingsFor(each, rules).stream())
                    .toList();
        }

        /** What a shard with these instruments must journal before the settings of those that are named. */
        List<Setting> beforeNaming(List<Instrument> instruments, Rules rules) {
            return List.of();
        }

        /** Throws if a shard has declined the change. */
        void requireObeyed(List<Instrument> named, VenueOperator operator) {}

        /** Names the instruments that a change of all has left as they were. */
        void showExceptions(VenueOperator operator, PrintWriter out) {}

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
                Set<Integer> changed =
                        operator.changeAll((listed, rules) -> settingsForAll(listed, rules, operator)).stream()
                                .map(Setting::subject)
                                .filter(subject -> subject != Setting.AskedState.VENUE)
                                .collect(Collectors.toSet());
                out.println("Instruments changed: " + changed.size() + ".");
                afterChange(() -> showExceptions(operator, out));
                long unlisted = venue.instruments().stream()
                        .filter(each -> !changed.contains(each.id()))
                        .count();
                if (unlisted > 0) {
                    out.println("Left out, since only the venue file has them: " + unlisted
                            + ". They will be listed open.");
                }
            } else {
                for (Setting setting : operator.changeEach(named, this::beforeNaming, this::settingsFor)) {
                    if (setting instanceof Setting.Listing listing) {
                        out.println(listing.symbol() + " was only in the venue file, and is now listed.");
                    }
                }
                requireObeyed(named, operator);
                afterChange(() -> show(named, operator, out));
                if (!unknown.isEmpty()) {
                    throw new ClusterException(unknown.get(0).getMessage()
                            + " (the instruments shown obey; the command is safe to run again)");
                }
            }
        }
    }

    /** By name, the state holds at once and becomes the instrument's own. For all, see {@link VenueState}. */
    abstract static class SetState extends Change {
        private final TradingState state;
        private final Map<Instrument, TradingState> stricter =
                new ConcurrentSkipListMap<>(Comparator.comparing(Instrument::symbol));
        private @Nullable TradingState leftOnVenue;

        SetState(TradingState state) {
            this.state = state;
        }

        @Override
        List<Setting> settingsFor(Instrument instrument, Rules rules) {
            return List.of(new Setting.AskedState(instrument.id(), state), new Setting.Trading(instrument.id(), state));
        }

        @Override
        List<Setting> settingsForAll(List<Instrument> instruments, Rules rules, VenueOperator operator) {
            List<Setting> settings = VenueState.plan(state, instruments, rules, () -> leftOnVenue(operator));
            var planned = new Rules();
            settings.forEach(planned::apply);
            for (Instrument each : instruments) {
                TradingState result = planned.stateOf(each.id());
                stricter.compute(each, (same, earlier) -> result == state ? null : result);
            }
            return settings;
        }

        @Override
        void requireObeyed(List<Instrument> named, VenueOperator operator) {
            if (state != TradingState.HALTED) {
                Map<Integer, MarketStatus> markets = operator.markets(named);
                List<String> ended = named.stream()
                        .filter(each ->
                                Objects.requireNonNull(markets.get(each.id())).isDelisted())
                        .map(Instrument::symbol)
                        .toList();
                if (ended.size() == named.size()) {
                    operator.effects().clear();
                }
                if (!ended.isEmpty()) {
                    throw new ClusterException("delisted, and so halted for good: " + String.join(", ", ended));
                }
            }
        }

        @Override
        List<Setting> beforeNaming(List<Instrument> instruments, Rules rules) {
            return VenueState.beforeNaming(instruments, rules);
        }

        @Override
        void showExceptions(VenueOperator operator, PrintWriter out) {
            Map<Integer, MarketStatus> markets = operator.markets(List.copyOf(stricter.keySet()));
            stricter.forEach((each, own) -> {
                if (!Objects.requireNonNull(markets.get(each.id())).isDelisted()) {
                    out.println(each.symbol() + " stays " + own.word() + " until it is opened by name.");
                }
            });
        }

        /** Read once, before any shard that asks for it has changed. */
        private synchronized TradingState leftOnVenue(VenueOperator operator) {
            if (leftOnVenue == null) {
                List<Rules> rules = operator.allRules();
                leftOnVenue = Collections.min(operator.shards().stream()
                        .map(shard ->
                                VenueState.leftOnAll(operator.listedOn(shard, rules.get(shard)), rules.get(shard)))
                        .toList());
            }
            return leftOnVenue;
        }
    }

    @Command(name = "halt", description = "Refuses every action, cancels too. Mass cancels still work.")
    static final class Halt extends SetState {
        Halt() {
            super(TradingState.HALTED);
        }
    }

    @Command(name = "cancel-only", description = "Refuses new orders and replaces.")
    static final class CancelOnly extends SetState {
        CancelOnly() {
            super(TradingState.CANCEL_ONLY);
        }
    }

    @Command(name = "open", description = "Resumes trading. With --all, what was closed by name stays closed.")
    static final class Open extends SetState {
        Open() {
            super(TradingState.OPEN);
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
            operator.rehearse(instruments, this::settingsFor);
        }

        @Override
        List<Setting> settingsFor(Instrument instrument, Rules rules) {
            int id = instrument.id();
            Setting.Limits now = rules.limitsOf(id);
            Setting.Limits widest = Setting.Limits.widest(id);
            return List.of(new Setting.Limits(
                    id,
                    count("--max-quantity", maxQuantity, instrument.lot(), now.maxQuantity(), widest.maxQuantity()),
                    count("--min-price", minPrice, instrument.tick(), now.minPrice(), widest.minPrice()),
                    count("--max-price", maxPrice, instrument.tick(), now.maxPrice(), widest.maxPrice())));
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
        Map<Integer, MarketStatus> markets = operator.markets(instruments);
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
                            : Objects.requireNonNull(markets.get(each.id())).isDelisted()
                                    ? "delisted"
                                    : rules.stateOf(each.id()).word(),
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
