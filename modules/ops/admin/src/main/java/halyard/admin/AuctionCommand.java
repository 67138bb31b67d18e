package halyard.admin;

import halyard.orders.CallKind;
import halyard.orders.Corridor;
import halyard.orders.MarketControl;
import halyard.orders.MarketControl.OfInstrument;
import halyard.orders.MarketStatus;
import halyard.orders.Rules;
import halyard.orders.TradingPhase;
import halyard.orders.TradingState;
import halyard.venue.Instrument;
import halyard.venue.Step;
import halyard.venue.Venue;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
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

    /** Gives some instruments, or all, their controls. All are made before the first is sent. */
    abstract static class Change extends RulesCommand {
        @Parameters(paramLabel = "SYMBOL", description = "In any letter case.")
        List<String> symbols = new ArrayList<>();

        @Option(names = "--all", description = "Every instrument.")
        boolean all;

        abstract List<OfInstrument> controlsFor(Instrument instrument);

        void prepare(VenueOperator operator) {}

        /** Throws if the shards have declined some. */
        void requireDone(List<Instrument> instruments, VenueOperator operator) {}

        @Override
        final void run(Venue venue, VenueOperator operator, PrintWriter out) {
            if (all != symbols.isEmpty()) {
                throw new ParameterException(spec.commandLine(), "give either symbols or --all");
            }
            List<Instrument> instruments = beforeAnyChange(() -> chosen(symbols, operator));
            List<OfInstrument> controls = instruments.stream()
                    .flatMap(each -> controlsFor(each).stream())
                    .toList();
            prepare(operator);
            operator.journal(controls);
            requireDone(instruments, operator);
            if (all) {
                out.println("Instruments changed: " + instruments.size() + ".");
            } else {
                afterChange(() -> MarketTable.print(instruments, operator, out));
            }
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

        /** The close will record the venue's state, which would hide what an earlier release halted by name. */
        @Override
        void prepare(VenueOperator operator) {
            if (all && kind == CallKind.CLOSING) {
                operator.changeAll(VenueState::beforeNaming);
            }
        }
    }

    @Command(name = "uncross", description = "Ends any call now at its price, whatever the corridors say.")
    static final class Uncross extends Change {
        @Override
        List<OfInstrument> controlsFor(Instrument instrument) {
            return List.of(new MarketControl.Uncross(instrument.id()));
        }

        @Override
        void requireDone(List<Instrument> instruments, VenueOperator operator) {
            Map<Integer, MarketStatus> markets = operator.markets(instruments);
            var left = new ArrayList<String>();
            for (Instrument each : instruments) {
                MarketStatus market = Objects.requireNonNull(markets.get(each.id()));
                Rules rules = operator.rules(operator.shardOf(each.id()));
                long price = market.indicative().price();
                if (market.phase() != TradingPhase.CONTINUOUS && rules.stateOf(each.id()) != TradingState.OPEN) {
                    left.add(each.symbol() + " stays in its call, since it is "
                            + rules.stateOf(each.id()).word());
                } else if (price != 0 && !rules.allowsTradeAt(each.id(), price)) {
                    left.add(each.symbol() + " stays in its call, since its price "
                            + each.tick().format(price) + " is outside its band");
                }
            }
            if (!left.isEmpty()) {
                throw new ClusterException(
                        left.get(0) + (left.size() == 1 ? "" : "; so do " + (left.size() - 1) + " more"));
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
