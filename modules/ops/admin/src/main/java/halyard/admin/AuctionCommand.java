package halyard.admin;

import halyard.events.EventKind;
import halyard.orders.CallKind;
import halyard.orders.CommandStep;
import halyard.orders.Corridor;
import halyard.orders.MarketControl;
import halyard.orders.MarketControl.OfInstrument;
import halyard.orders.MarketStatus;
import halyard.orders.Notice;
import halyard.orders.Rules;
import halyard.orders.TradingPhase;
import halyard.orders.TradingState;
import halyard.venue.Instrument;
import halyard.venue.Step;
import halyard.venue.Venue;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

@Command(
        name = "auction",
        description = "Runs call auctions, and sets the corridors that interrupt trading.",
        synopsisSubcommandLabel = "VERB",
        subcommands = {
            AuctionCommand.Call.class,
            AuctionCommand.Uncross.class,
            AuctionCommand.Corridors.class,
            AuctionCommand.Show.class
        })
public final class AuctionCommand {
    private static final int MAX_SECONDS = 86_400;
    private static final int MAX_REMARKS = 10;

    /** Gives some instruments, or all, their controls. Each shard is changed by itself, so that those in reach obey at once. */
    abstract static class Change extends RulesCommand {
        @Parameters(paramLabel = "SYMBOL", description = "In any letter case.")
        List<String> symbols = new ArrayList<>();

        @Option(names = "--all", description = "Every instrument.")
        boolean all;

        // By symbol, why an instrument was left as it was: rightly, or against the command.
        final Map<String, String> spared = new ConcurrentSkipListMap<>();
        final Map<String, String> failed = new ConcurrentSkipListMap<>();

        abstract List<OfInstrument> controlsFor(Instrument instrument);

        /** Throws if the options don't suit one of the instruments (null for all), before any shard obeys. */
        void requireSuited(@Nullable List<Instrument> instruments, VenueOperator operator) {}

        /** Changes one shard's instruments. */
        void change(List<Instrument> instruments, ShardRules shard, VenueOperator operator) {
            shard.journal(
                    instruments.stream()
                            .flatMap(each -> controlsFor(each).stream())
                            .toList(),
                    fingerprint());
        }

        /** A command needs one if it may rightly be given twice, so that only its failure marks the next as a rerun. */
        long fingerprint() {
            return CommandStep.NO_FINGERPRINT;
        }

        final long fingerprintOf(String verb) {
            String words = symbols.stream()
                    .map(symbol -> symbol.toUpperCase(Locale.ROOT))
                    .distinct()
                    .sorted()
                    .collect(Collectors.joining(" ", verb + ": ", ""));
            // Never 0, since it has the bits of the UUID's version.
            return UUID.nameUUIDFromBytes(words.getBytes(StandardCharsets.UTF_8))
                    .getMostSignificantBits();
        }

        @Override
        final void run(Venue venue, VenueOperator operator, PrintWriter out) {
            if (all != symbols.isEmpty()) {
                throw new ParameterException(spec.commandLine(), "give either symbols or --all");
            }
            var unknown = new ArrayList<ClusterException>();
            List<Instrument> named = beforeAnyChange(() -> {
                List<Instrument> found = operator.instruments(symbols, unknown::add);
                requireSuited(all ? null : found, operator);
                return found.stream().distinct().toList();
            });
            Map<Integer, List<Instrument>> byShard =
                    named.stream().collect(Collectors.groupingBy(each -> operator.shardOf(each.id())));
            Collection<Integer> shards = all ? operator.shards() : byShard.keySet();
            int given = changeShards(shards, byShard, operator);
            if (!unknown.isEmpty()) {
                throw new ClusterException(unknown.get(0).getMessage() + " (any other instruments obey; "
                        + VenueOperator.SAFE_TO_RERUN + ")");
            }
            if (!failed.isEmpty()) {
                throw new ClusterException(remarks(failed) + (spared.isEmpty() ? "" : "; " + remarks(spared)));
            }
            if (all) {
                out.println("Instruments changed: " + (given - spared.size()) + ".");
            } else {
                afterChange(() -> MarketTable.print(named, operator, out));
            }
            if (!spared.isEmpty()) {
                out.println(remarks(spared) + ".");
            }
            ShardJobs.run(shards, shard -> operator.shard(shard).finish(fingerprint()))
                    .forEach((shard, failure) -> out.println("The change is final, but shard " + shard
                            + " may take the next such command for this one run again: " + failure));
        }

        /** Returns how many instruments were given their controls. */
        private int changeShards(
                Collection<Integer> shards, Map<Integer, List<Instrument>> byShard, VenueOperator operator) {
            var given = new AtomicInteger();
            operator.changeShards(shards, shard -> {
                List<Instrument> chosen = byShard.getOrDefault(shard, operator.listedOn(shard, operator.rules(shard)));
                operator.listFirst(chosen);
                Map<Integer, MarketStatus> markets = operator.markets(chosen);
                var listed = new ArrayList<Instrument>();
                for (Instrument each : chosen) {
                    if (!Objects.requireNonNull(markets.get(each.id())).isDelisted()) {
                        listed.add(each);
                    } else if (!all) {
                        failed.put(each.symbol(), "is delisted");
                    }
                }
                change(listed, operator.shard(shard), operator);
                given.addAndGet(listed.size());
            });
            return given.get();
        }

        final void noteRepeats(String verb, List<Instrument> instruments, ShardRules shard, Runnable change) {
            var history = new ShardHistory(shard);
            long before = history.end();
            change.run();
            var repeated = new HashSet<Integer>();
            history.forEach(before + 1, history.end(), event -> {
                if (event.kind == EventKind.CONTROL
                        && event.control instanceof Notice.Declined declined
                        && declined.reason() == Notice.Reason.REPEATED_CALL) {
                    repeated.add(declined.instrument());
                }
            });
            instruments.stream()
                    .filter(each -> repeated.contains(each.id()))
                    .forEach(each -> spared.put(each.symbol(), "has had this " + verb + " already"));
        }

        private static String remarks(Map<String, String> bySymbol) {
            String rest = bySymbol.size() > MAX_REMARKS ? "; and " + (bySymbol.size() - MAX_REMARKS) + " more" : "";
            return bySymbol.entrySet().stream()
                    .limit(MAX_REMARKS)
                    .map(remark -> remark.getKey() + " " + remark.getValue())
                    .collect(Collectors.joining("; ", "", rest));
        }

        long micros(String option, int seconds) {
            if (seconds < 0 || seconds > MAX_SECONDS) {
                throw new ParameterException(spec.commandLine(), option + " must be 0 to 86,400");
            }
            return TimeUnit.SECONDS.toMicros(seconds);
        }
    }

    @Command(
            name = "call",
            description =
                    "Starts a call: orders rest without trading, and then uncross at one price. Its time runs only while the instrument is open.")
    static final class Call extends Change {
        @Option(
                names = "--kind",
                paramLabel = "K",
                required = true,
                description = "opening, reopening or closing. A closing call leaves the instrument cancel-only.")
        CallKind kind = CallKind.OPENING;

        @Option(
                names = "--seconds",
                paramLabel = "S",
                required = true,
                description = "The least that it lasts. Up to a quarter more, and at most 30 s, is added at random.")
        int seconds;

        @Override
        List<OfInstrument> controlsFor(Instrument instrument) {
            TradingState after = kind == CallKind.CLOSING ? TradingState.CANCEL_ONLY : TradingState.OPEN;
            return List.of(
                    new MarketControl.StartCall(instrument.id(), kind, micros("--seconds", seconds), after, all));
        }

        @Override
        void requireSuited(@Nullable List<Instrument> instruments, VenueOperator operator) {
            micros("--seconds", seconds);
        }

        @Override
        long fingerprint() {
            return kind == CallKind.REOPENING ? fingerprintOf("call " + seconds) : super.fingerprint();
        }

        @Override
        void change(List<Instrument> instruments, ShardRules shard, VenueOperator operator) {
            if (all && kind == CallKind.CLOSING) {
                // The close will record the venue's state, which would hide what an earlier release halted by name.
                shard.change(rules -> VenueState.beforeNaming(operator.listedOn(shard.shard(), rules), rules));
            }
            noteRepeats("call", instruments, shard, () -> super.change(instruments, shard, operator));
        }
    }

    @Command(
            name = "uncross",
            description =
                    "Ends a call now at its price, whatever the corridors say. An interruption of trading ends only by name.")
    static final class Uncross extends Change {
        @Override
        List<OfInstrument> controlsFor(Instrument instrument) {
            return List.of(new MarketControl.Uncross(instrument.id(), all));
        }

        @Override
        long fingerprint() {
            return all ? super.fingerprint() : fingerprintOf("uncross");
        }

        @Override
        void change(List<Instrument> instruments, ShardRules shard, VenueOperator operator) {
            if (operator.rules(shard.shard()).definitions().cuts().barring() != null) {
                throw new ClusterException(
                        "nothing trades on shard " + shard.shard() + " before 'halyard recover --open'");
            }
            noteRepeats("uncross", instruments, shard, () -> super.change(instruments, shard, operator));
            Map<Integer, MarketStatus> markets = operator.markets(instruments);
            Rules rules = shard.read();
            for (Instrument each : instruments) {
                MarketStatus market = Objects.requireNonNull(markets.get(each.id()));
                TradingState state = rules.stateOf(each.id());
                long price = market.indicative().price();
                if (market.phase() == TradingPhase.CONTINUOUS || spared.containsKey(each.symbol())) {
                    continue;
                }
                if (state != TradingState.OPEN) {
                    failed.put(each.symbol(), "stays in its call, since it is " + state.word());
                } else if (price != 0 && !rules.allowsTradeAt(each.id(), price)) {
                    failed.put(
                            each.symbol(),
                            "stays in its call, since its price " + each.tick().format(price) + " is outside its band");
                } else {
                    spared.put(each.symbol(), "is in an interruption");
                }
            }
        }
    }

    @Command(
            name = "corridors",
            description =
                    "Sets how far a price may move before a call interrupts trading, in percent or 'none'. What is left out stays.")
    static final class Corridors extends Change {
        private static final Step BASIS_POINT = Step.parse("0.01");

        @Option(names = "--dynamic", paramLabel = "X", description = "Around the last price.")
        @Nullable
        String dynamicWidth;

        @Option(
                names = "--static",
                paramLabel = "X",
                description = "Around the day's last auction price, or else the previous day's last price.")
        @Nullable
        String staticWidth;

        @Option(
                names = "--wide",
                paramLabel = "X",
                description = "Around the last price. An interruption that would end outside it waits for 'uncross'.")
        @Nullable
        String wideWidth;

        @Option(
                names = "--seconds",
                paramLabel = "S",
                description = "The least that an interruption lasts. At first it is 120.")
        @Nullable
        Integer seconds;

        @Option(
                names = "--reference",
                paramLabel = "P",
                description = "Becomes the price that all three lie around, until trades move it.")
        @Nullable
        String reference;

        @Override
        List<OfInstrument> controlsFor(Instrument instrument) {
            int id = instrument.id();
            var controls = new ArrayList<OfInstrument>();
            if (reference != null) {
                long price = parse("--reference", reference, instrument.tick()::count);
                controls.add(new MarketControl.SetLastPrice(id, price));
                controls.add(new MarketControl.SetStaticReference(id, price));
            }
            if (seconds != null) {
                controls.add(new MarketControl.SetInterruption(id, micros("--seconds", seconds)));
            }
            addWidth(controls, id, Corridor.DYNAMIC, dynamicWidth);
            addWidth(controls, id, Corridor.STATIC, staticWidth);
            addWidth(controls, id, Corridor.WIDE, wideWidth);
            if (controls.isEmpty()) {
                throw new ParameterException(
                        spec.commandLine(), "give --dynamic, --static, --wide, --seconds or --reference");
            }
            return controls;
        }

        @Override
        void requireSuited(@Nullable List<Instrument> instruments, VenueOperator operator) {
            if (instruments == null) {
                operator.rehearse(null, (each, rules) -> controlsFor(each));
            } else {
                instruments.forEach(this::controlsFor);
            }
        }

        private static void addWidth(
                List<OfInstrument> controls, int instrument, Corridor corridor, @Nullable String percent) {
            if (percent != null) {
                long basisPoints = percent.equalsIgnoreCase("none")
                        ? 0
                        : parse("--" + MarketTable.word(corridor), percent.replaceFirst("%$", ""), BASIS_POINT::count);
                controls.add(new MarketControl.SetCorridor(instrument, corridor, basisPoints));
            }
        }
    }

    @Command(name = "show", description = "Shows the phase, prices and corridors of some instruments, or of all.")
    static final class Show extends RulesCommand {
        @Parameters(paramLabel = "SYMBOL", description = "In any letter case.")
        List<String> symbols = new ArrayList<>();

        @Override
        void run(Venue venue, VenueOperator operator, PrintWriter out) {
            MarketTable.print(chosen(symbols, operator), operator, out);
        }
    }

    private static List<Instrument> chosen(List<String> symbols, VenueOperator operator) {
        return symbols.isEmpty()
                ? operator.instruments()
                : symbols.stream().map(operator::instrument).distinct().toList();
    }
}
