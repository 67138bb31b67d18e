package halyard.admin;

import halyard.orders.ClientId;
import halyard.orders.Directory;
import halyard.orders.MarketControl;
import halyard.orders.SessionKey;
import halyard.orders.TradeId;
import halyard.venue.Instrument;
import halyard.venue.Venue;
import java.io.PrintWriter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

@Command(
        name = "desk",
        description = "Cancels one order, or busts a trade.",
        synopsisSubcommandLabel = "VERB",
        subcommands = {DeskCommand.Cancel.class, DeskCommand.Bust.class})
public final class DeskCommand {
    abstract static class Verb extends RulesCommand {
        @Parameters(index = "0", paramLabel = "SYMBOL", description = "In any letter case.")
        String symbol = "";

        @Override
        String adviceInDoubt() {
            return "it is safe to run again";
        }
    }

    @Command(name = "cancel", description = "Cancels one order or quote, even in a halt.")
    static final class Cancel extends Verb {
        @Parameters(index = "1", paramLabel = "ACCOUNT")
        int account;

        @Parameters(index = "2", paramLabel = "ID", description = "The client ID of its new, or of any amendment.")
        String id = "";

        @Override
        void run(Venue venue, VenueOperator operator, PrintWriter out) {
            boolean wasOpen =
                    new MarketDesk(operator).cancel(operator.instrument(symbol).id(), account, ClientId.of(id));
            if (!wasOpen) {
                operator.effects().clear();
                throw new ClusterException("account " + account + " has no open order " + id + " in " + symbol);
            }
            out.println("The order is cancelled.");
        }
    }

    /** A trade ID counts fills from 0 and the export from 1, so a bare number could bust the neighbouring trade. */
    static final class TradeName {
        @Option(
                names = "--trade",
                paramLabel = "ID",
                description = "Its ID as firms and clearing have it, such as 7-1042-0.")
        @Nullable
        String id;

        @ArgGroup(exclusive = false)
        ExportedRow row = new ExportedRow();
    }

    static final class ExportedRow {
        @Option(
                names = "--sequence",
                required = true,
                paramLabel = "N",
                description = "Its sequence in 'journal trades'.")
        long sequence;

        @Option(
                names = "--fill",
                required = true,
                paramLabel = "N",
                description = "Its fill in 'journal trades', which counts from 1.")
        int fill;
    }

    @Command(name = "bust", description = "Undoes a trade, for good. Nothing returns to the book.")
    static final class Bust extends Verb {
        @ArgGroup(multiplicity = "1")
        TradeName named = new TradeName();

        @Override
        void run(Venue venue, VenueOperator operator, PrintWriter out) {
            Instrument instrument = operator.instrument(symbol);
            TradeId id = tradeIn(instrument);
            Directory firms = operator.rules(operator.shardOf(instrument.id()))
                    .definitions()
                    .directory();
            MarketDesk.Busted busted = new MarketDesk(operator).bust(id.instrument(), id.sequence(), id.fillIndex());
            MarketControl.Bust trade = busted.trade();
            out.println("The trade of %s %s at %s, which account %d bought from account %d, %s at sequence number %d."
                    .formatted(
                            instrument.lot().format(trade.quantity()),
                            instrument.symbol(),
                            instrument.tick().format(trade.price()),
                            trade.buyer().account(),
                            trade.seller().account(),
                            busted.isRepeat() ? "was already busted" : "is busted",
                            busted.sequence()));
            out.println("It is reported to %s, and to %s."
                    .formatted(
                            nameOf(trade.buyer().session(), firms),
                            nameOf(trade.seller().session(), firms)));
            if (trade.replacer() != MarketControl.Bust.NO_REPLACER) {
                out.println("The trade came of a replace by " + nameOf(trade.replacer(), firms)
                        + ", which hears of it too.");
            }
        }

        private TradeId tradeIn(Instrument instrument) {
            if (named.id == null) {
                if (named.row.sequence < 1 || named.row.fill < 1) {
                    throw new ParameterException(spec.commandLine(), "--sequence and --fill count from 1");
                }
                return new TradeId(instrument.id(), named.row.sequence, named.row.fill - 1);
            }
            TradeId id = TradeId.parse(named.id)
                    .orElseThrow(() -> new ParameterException(
                            spec.commandLine(), "'" + named.id + "' is not a trade ID, such as 7-1042-0"));
            if (id.instrument() != instrument.id()) {
                throw new ClusterException("the trade " + id + " is not one of " + instrument.symbol());
            }
            return id;
        }

        private static String nameOf(int session, Directory firms) {
            return "session " + SessionKey.number(session) + " of " + firms.nameOf(SessionKey.firm(session));
        }
    }
}
