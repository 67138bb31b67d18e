package halyard.labcommands;

import halyard.check.Allowance;
import halyard.check.CheckResult;
import halyard.check.CheckSettings;
import halyard.check.Checker;
import halyard.check.MarketUse;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "check", description = "Checks a record of what clients and subscribers saw against each promise.")
public final class CheckCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "R",
            arity = "1..*",
            description = "A record from 'halyard load --record', or one from each client machine of a run.")
    List<Path> records = List.of();

    @Option(
            names = "--answer-limit-ms",
            paramLabel = "MS",
            description = "How long an attempt may wait for its first answer. Default: ${DEFAULT-VALUE}")
    long answerLimitMs = CheckSettings.ANSWER_LIMIT.toMillis();

    @Option(
            names = "--whole-history",
            description = "The venue was new and had no other client, so the record must explain all that it did.")
    boolean wholeHistory;

    @Option(
            names = "--unrecorded-market",
            description = "Other clients had stops and icebergs. By itself, it also allows all that --allow can.")
    boolean hasUnrecordedMarket;

    @Option(
            names = "--allow",
            split = ",",
            paramLabel = "WHAT",
            description = "What the venue had that no record shows: risk_limits, desk_cancels, delistings,"
                    + " shared_stops or swept_quotes.")
    Set<Allowance> allowances = EnumSet.noneOf(Allowance.class);

    @Spec
    @Nullable
    CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        CheckResult result = Checker.check(
                records,
                CheckSettings.standard()
                        .withAnswerLimit(Duration.ofMillis(answerLimitMs))
                        .withWholeHistory(wholeHistory)
                        .allowing(
                                hasUnrecordedMarket && allowances.isEmpty()
                                        ? EnumSet.allOf(Allowance.class)
                                        : allowances)
                        .withMarketUse(hasUnrecordedMarket ? MarketUse.ANY : MarketUse.AS_RECORDED));
        Objects.requireNonNull(spec).commandLine().getOut().println(result);
        return result.passed() && result.hasActivity() ? 0 : 1;
    }
}
