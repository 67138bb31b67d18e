package halyard.admin;

import halyard.orders.Rules;
import halyard.orders.Setting;
import halyard.venue.Firm;
import halyard.venue.Venue;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "firm",
        description = "Blocks, limits and shows the firms of a running venue.",
        synopsisSubcommandLabel = "VERB",
        subcommands = {
            FirmCommand.Block.class,
            FirmCommand.Unblock.class,
            FirmCommand.Rate.class,
            FirmCommand.Show.class
        })
public final class FirmCommand {
    private static final String NONE = "none";

    /** Gives one firm a setting. */
    abstract static class Change extends RulesCommand {
        @Parameters(index = "0", paramLabel = "FIRM", description = "The firm's name.")
        String name = "";

        abstract Setting settingFor(int firm);

        @Override
        final void run(Venue venue, VenueOperator operator, PrintWriter out) {
            Firm firm = beforeAnyChange(() -> operator.firm(name));
            operator.change(List.of(settingFor(firm.id())));
            afterChange(() -> show(List.of(firm), operator, out));
        }
    }

    @Command(name = "block", description = "Refuses a firm's new orders and replaces, and cancels its resting orders.")
    static final class Block extends Change {
        @Override
        Setting settingFor(int firm) {
            return new Setting.Block(firm, true);
        }
    }

    @Command(name = "unblock", description = "Lets a blocked firm trade again.")
    static final class Unblock extends Change {
        @Override
        Setting settingFor(int firm) {
            return new Setting.Block(firm, false);
        }
    }

    @Command(name = "rate", description = "Limits the new orders and replaces of each of a firm's sessions.")
    static final class Rate extends Change {
        @Parameters(index = "1", paramLabel = "N", description = "How many a second, or 'none'.")
        String perSecond = "";

        @Override
        Setting settingFor(int firm) {
            if (perSecond.equalsIgnoreCase(NONE)) {
                return new Setting.Rate(firm, 0);
            }
            if (!perSecond.matches("[1-9][0-9]{0,8}")) {
                throw new IllegalArgumentException(
                        "a rate is a whole number from 1, or 'none'; to stop a firm, use 'block'");
            }
            return new Setting.Rate(firm, Integer.parseInt(perSecond));
        }
    }

    @Command(name = "show", description = "Shows each firm's accounts, state and rate limit.")
    static final class Show extends RulesCommand {
        @Override
        void run(Venue venue, VenueOperator operator, PrintWriter out) {
            show(operator.firms(), operator, out);
        }
    }

    private static void show(List<Firm> firms, VenueOperator operator, PrintWriter out) {
        List<Rules> shards = operator.allRules();
        var rows = new ArrayList<List<String>>();
        rows.add(List.of("firm", "accounts", "state", "rate"));
        for (Firm firm : firms) {
            rows.add(List.of(
                    firm.name(),
                    firm.accounts().toString(),
                    agreed(shards, rules -> rules.isBlocked(firm.id()) ? "blocked" : "open"),
                    agreed(shards, rules -> rules.rateOf(firm.id()) == 0 ? NONE : rules.rateOf(firm.id()) + "/s")));
        }
        RulesCommand.print(out, rows);
    }

    /** Shards differ after a command that reached only some of them. */
    private static String agreed(List<Rules> shards, Function<Rules, String> reading) {
        List<String> values = shards.stream().map(reading).toList();
        return values.stream().distinct().count() == 1 ? values.get(0) : "by shard: " + String.join(",", values);
    }
}
