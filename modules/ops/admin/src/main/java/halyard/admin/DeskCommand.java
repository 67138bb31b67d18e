package halyard.admin;

import halyard.orders.ClientId;
import halyard.orders.Directory;
import halyard.orders.MarketControl;
import halyard.orders.SessionKey;
import halyard.venue.Instrument;
import halyard.venue.Venue;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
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

        @Parameters(index = "2", paramLabel = "ID", description = "The client ID of its new.")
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

    @Command(name = "bust", description = "Undoes a trade, for good. Nothing returns to the book.")
    static final class Bust extends Verb {
        @Parameters(index = "1", paramLabel = "SEQUENCE", description = "The trade's sequence number.")
        long sequence;

        @Parameters(
                index = "2",
                paramLabel = "FILL",
                description = "Which of that number's fills, from 1, as in 'journal trades'.")
        int fill;

        @Override
        void run(Venue venue, VenueOperator operator, PrintWriter out) {
            if (sequence < 1 || fill < 1) {
                throw new ParameterException(spec.commandLine(), "SEQUENCE and FILL count from 1");
            }
            Instrument instrument = operator.instrument(symbol);
            Directory firms = operator.rules(operator.shardOf(instrument.id()))
                    .definitions()
                    .directory();
            MarketDesk.Busted busted = new MarketDesk(operator).bust(instrument.id(), sequence, fill - 1);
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
                    .formatted(nameOf(trade.buyer(), firms), nameOf(trade.seller(), firms)));
            out.println("Tell those firms too: a program written for 0.2.0 only hears a refusal that names "
                    + trade.asRefId() + ", and keeps the trade in its position.");
        }

        private static String nameOf(MarketControl.Party party, Directory firms) {
            return "session " + SessionKey.number(party.session()) + " of "
                    + firms.nameOf(SessionKey.firm(party.session()));
        }
    }
}
