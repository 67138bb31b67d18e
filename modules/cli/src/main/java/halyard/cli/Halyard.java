package halyard.cli;

import halyard.admin.AuctionCommand;
import halyard.admin.CredentialsCommand;
import halyard.admin.DeskCommand;
import halyard.admin.EndOfDayCommand;
import halyard.admin.FirmCommand;
import halyard.admin.HandoverCommand;
import halyard.admin.InitCommand;
import halyard.admin.InstrumentCommand;
import halyard.admin.KeyCommand;
import halyard.admin.RecoverCommand;
import halyard.admin.ResumeCommand;
import halyard.admin.RiskCommand;
import halyard.admin.SiteCommand;
import halyard.admin.UnfinishedException;
import halyard.admin.UpgradeCommand;
import halyard.admin.VenueCommand;
import halyard.admin.journal.JournalCommand;
import halyard.labcommands.BenchCommand;
import halyard.labcommands.ChaosCommand;
import halyard.labcommands.CheckCommand;
import halyard.labcommands.CostsCommand;
import halyard.labcommands.DemoCommand;
import halyard.labcommands.DownCommand;
import halyard.labcommands.FaultCommand;
import halyard.labcommands.FloorCommand;
import halyard.labcommands.FlowCommand;
import halyard.labcommands.LoadCommand;
import halyard.labcommands.LocalNodeCommand;
import halyard.labcommands.MatchCommand;
import halyard.labcommands.ScenarioCommand;
import halyard.labcommands.SimulateCommand;
import halyard.labcommands.UpCommand;
import halyard.orders.Site;
import halyard.runtime.Cores;
import halyard.runtime.Failures;
import java.util.Set;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.TypeConversionException;

/** The root command. Any exception from a command becomes one line on standard error and exit status 1, or 5 if it may have had an effect. */
@Command(
        name = "halyard",
        description = "A matching backend that acks an order once it is safe in two sites.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            DemoCommand.class,
            UpCommand.class,
            DownCommand.class,
            StatusCommand.class,
            FaultCommand.class,
            MatchCommand.class,
            ChaosCommand.class,
            ScenarioCommand.class,
            BenchCommand.class,
            CostsCommand.class,
            InitCommand.class,
            LocalNodeCommand.class,
            CredentialsCommand.class,
            KeyCommand.class,
            VenueCommand.class,
            SiteCommand.class,
            HandoverCommand.class,
            ResumeCommand.class,
            RecoverCommand.class,
            UpgradeCommand.class,
            InstrumentCommand.class,
            AuctionCommand.class,
            FirmCommand.class,
            RiskCommand.class,
            DeskCommand.class,
            EndOfDayCommand.class,
            FlowCommand.class,
            FloorCommand.class,
            SimulateCommand.class,
            LoadCommand.class,
            CheckCommand.class,
            JournalCommand.class,
            HelpCommand.class,
        })
public final class Halyard {
    /** The commands whose threads, or whose children's, are on the path of an ack. */
    private static final Set<String> TIMED = Set.of("node", "load", "floor", "demo", "chaos", "scenario", "bench");

    /** The operator's commands that change a venue, for which exit status 1 says that they have not. */
    private static final Set<String> CHANGING = Set.of(
            "init",
            "credentials",
            "key",
            "venue",
            "site",
            "handover",
            "resume",
            "instrument",
            "auction",
            "firm",
            "risk",
            "desk",
            "end-of-day");

    private static final Set<String> READING =
            Set.of("key list", "instrument show", "auction show", "firm show", "risk show");

    public static void main(String[] args) {
        int status = CommandLine.ExitCode.SOFTWARE;
        try {
            if (args.length > 0 && TIMED.contains(args[0])) {
                Cores.avoidDiskInterrupts();
            }
            status = commandLine().execute(args);
            // The stream keeps a full disk or a closed pipe to itself.
            if (status == CommandLine.ExitCode.OK && System.out.checkError()) {
                System.err.println("halyard: the command was carried out, but its output could not be written");
                status = changesAVenue(args) ? UnfinishedException.EXIT_STATUS : CommandLine.ExitCode.SOFTWARE;
            }
        } catch (Error failure) {
            System.err.println("halyard: " + failure);
            failure.printStackTrace();
        } finally {
            // Threads that the command has started would otherwise keep a dead node looking alive.
            System.exit(status);
        }
    }

    private static boolean changesAVenue(String[] args) {
        return CHANGING.contains(args[0]) && !(args.length > 1 && READING.contains(args[0] + " " + args[1]));
    }

    static CommandLine commandLine() {
        CommandLine root = new CommandLine(new Halyard());
        addHelpOptions(root);
        return root.registerConverter(Site.class, Halyard::site)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setParameterExceptionHandler((failure, args) -> onBadUsage(failure))
                .setExecutionExceptionHandler(Halyard::onFailure);
    }

    private static void addHelpOptions(CommandLine command) {
        if (command.getCommandSpec().findOption("--help") == null) {
            command.getCommandSpec()
                    .addOption(OptionSpec.builder("-h", "--help")
                            .usageHelp(true)
                            .description("Shows this help.")
                            .build());
        }
        command.getSubcommands().values().forEach(Halyard::addHelpOptions);
    }

    private static Site site(String name) {
        try {
            return Site.named(name);
        } catch (IllegalArgumentException e) {
            throw new TypeConversionException(e.getMessage() + ", not '" + name + "'");
        }
    }

    private static int onBadUsage(ParameterException failure) {
        CommandLine command = failure.getCommandLine();
        if (command.getParent() == null
                && command.getParseResult().originalArgs().isEmpty()) {
            command.usage(command.getErr());
        } else {
            String name = command.getCommandSpec().qualifiedName();
            command.getErr().println("halyard: " + failure.getMessage() + " (see '" + name + " --help')");
        }
        return CommandLine.ExitCode.USAGE;
    }

    private static int onFailure(Exception failure, CommandLine command, ParseResult parsed) {
        if (System.getenv("HALYARD_TRACE") != null) {
            failure.printStackTrace(command.getErr());
        }
        command.getErr().println("halyard: " + Failures.describe(failure));
        return failure instanceof UnfinishedException ? UnfinishedException.EXIT_STATUS : CommandLine.ExitCode.SOFTWARE;
    }
}
