package halyard.admin;

import halyard.orders.AccountRisk;
import halyard.orders.MarketControl;
import halyard.orders.MarketControl.Authority;
import halyard.venue.Firm;
import halyard.venue.Instrument;
import halyard.venue.Step;
import halyard.venue.Venue;
import java.io.PrintWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "risk",
        description = "Limits and blocks accounts, and shows their use. No firm can lift what this sets.",
        synopsisSubcommandLabel = "VERB",
        subcommands = {
            RiskCommand.Limit.class,
            RiskCommand.RemoveLimit.class,
            RiskCommand.Block.class,
            RiskCommand.Unblock.class,
            RiskCommand.Show.class
        })
public final class RiskCommand {
    private static final String NONE = "none";

    abstract static class ChangeLimit extends RulesCommand {
        @Parameters(index = "0", paramLabel = "FIRM", description = "The firm's name.")
        String name = "";

        @Option(
                names = "--account",
                paramLabel = "N",
                description = "Without it, each of the firm's that has no limit of its own.")
        @Nullable
        Integer account;

        @Option(
                names = "--symbol",
                paramLabel = "S",
                description = "Without it, each instrument that has no limit of its own.")
        @Nullable
        String symbol;

        abstract MarketControl.@Nullable RiskLimit limitIn(Step lot);

        @Override
        final void run(Venue venue, VenueOperator operator, PrintWriter out) {
            Firm firm = beforeAnyChange(() -> operator.firm(name));
            if (account != null && operator.ownerOf(account).id() != firm.id()) {
                throw new ClusterException("account " + account + " is not " + firm.name() + "'s");
            }
            Instrument instrument = symbol == null ? null : operator.instrument(symbol);
            MarketControl.RiskLimit limit = limitIn(instrument == null ? Step.ONE : instrument.lot());
            operator.listFirst(instrument == null ? List.of() : List.of(instrument));
            operator.restrict(new MarketControl.LimitRisk(
                    Authority.OPERATOR,
                    firm.id(),
                    account == null ? MarketControl.EVERY : account,
                    instrument == null ? MarketControl.EVERY : instrument.id(),
                    limit));
            out.println(limit == null ? "The limit is removed." : "The limit is set.");
        }
    }

    @Command(
            name = "limit",
            description = "Sets the most that an account may be long and short in an instrument, open orders included.")
    static final class Limit extends ChangeLimit {
        @Option(
                names = "--long",
                paramLabel = "Q",
                required = true,
                description = "A quantity, or 'none'. Without --symbol it counts lots.")
        String maxLong = "";

        @Option(names = "--short", paramLabel = "Q", required = true, description = "Likewise.")
        String maxShort = "";

        @Override
        MarketControl.RiskLimit limitIn(Step lot) {
            return new MarketControl.RiskLimit(count("--long", maxLong, lot), count("--short", maxShort, lot));
        }

        private static long count(String option, String text, Step lot) {
            return text.equalsIgnoreCase(NONE) ? MarketControl.UNLIMITED : parse(option, text, lot::count);
        }
    }

    @Command(name = "remove-limit", description = "Removes a limit, so that any default holds again.")
    static final class RemoveLimit extends ChangeLimit {
        @Override
        MarketControl.@Nullable RiskLimit limitIn(Step lot) {
            return null;
        }
    }

    abstract static class ChangeBlock extends RulesCommand {
        @Parameters(index = "0", paramLabel = "ACCOUNT")
        int account;

        private final boolean blocked;

        ChangeBlock(boolean blocked) {
            this.blocked = blocked;
        }

        @Override
        final void run(Venue venue, VenueOperator operator, PrintWriter out) {
            Firm firm = operator.ownerOf(account);
            operator.restrict(new MarketControl.BlockAccount(Authority.OPERATOR, firm.id(), account, blocked));
            out.println("Account " + account + " of " + firm.name()
                    + (blocked ? " is blocked." : " is no longer blocked by the operator."));
        }
    }

    @Command(name = "block", description = "Refuses an account's new orders and replaces, and cancels its open orders.")
    static final class Block extends ChangeBlock {
        Block() {
            super(true);
        }
    }

    @Command(name = "unblock", description = "Lifts the operator's block. The firm's own stays.")
    static final class Unblock extends ChangeBlock {
        Unblock() {
            super(false);
        }
    }

    @Command(
            name = "show",
            description = "Shows an account's use of an instrument, and the limits and blocks in force.")
    static final class Show extends RulesCommand {
        @Parameters(index = "0", paramLabel = "ACCOUNT")
        int account;

        @Parameters(index = "1", paramLabel = "SYMBOL", description = "In any letter case.")
        String symbol = "";

        @Override
        void run(Venue venue, VenueOperator operator, PrintWriter out) {
            int firm = operator.ownerOf(account).id();
            Instrument instrument = operator.instrument(symbol);
            AccountRisk risk = operator.shard(operator.shardOf(instrument.id()))
                    .ask(link -> link.risk(firm, account, instrument.id()));
            Step lot = instrument.lot();
            print(
                    out,
                    List.of(
                            List.of("what", "long", "short", "state"),
                            List.of(
                                    "use",
                                    lot.format(risk.longUse()),
                                    lot.format(risk.shortUse()),
                                    risk.isFrozen() ? "frozen" : ""),
                            row("firm", risk.byFirm(), lot),
                            row("operator", risk.byOperator(), lot)));
        }

        private static List<String> row(String authority, AccountRisk.Restriction set, Step lot) {
            return List.of(
                    authority,
                    format(set.limit().maxLong(), lot),
                    format(set.limit().maxShort(), lot),
                    set.isBlocked() ? "blocked" : "open");
        }

        private static String format(long limit, Step lot) {
            return limit == MarketControl.UNLIMITED ? NONE : lot.format(limit);
        }
    }
}
