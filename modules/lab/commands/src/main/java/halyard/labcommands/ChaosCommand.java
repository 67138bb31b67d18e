package halyard.labcommands;

import halyard.flow.Profile;
import halyard.node.Machine;
import halyard.testbed.Chaos;
import halyard.testbed.ChaosFault;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "chaos", description = "Runs a seeded campaign of faults on real processes under load, then checks it.")
public final class ChaosCommand implements Callable<Integer> {
    @Option(names = "--seed", paramLabel = "S", description = "Fixes the flow and the faults. Default: a fresh one.")
    long seed = Profile.freshSeed();

    @Option(names = "--faults", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}, which is one of each kind.")
    int faults = ChaosFault.values().length;

    @Option(names = "--rate", paramLabel = "R", description = "Actions a second. Default here: ${DEFAULT-VALUE}")
    int rate = Chaos.Campaign.rateFitting(Machine.here());

    @Option(names = "--only", paramLabel = "KIND", split = ",", description = "Some of: ${COMPLETION-CANDIDATES}")
    List<ChaosFault> only = new ArrayList<>();

    @Mixin
    ScratchOptions scratch = new ScratchOptions();

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Override
    public Integer call() throws IOException {
        Chaos.Campaign campaign =
                new Chaos.Campaign(seed, faults, rate, only.isEmpty() ? List.of(ChaosFault.values()) : only);
        return scratch.run(
                "chaos",
                spec.commandLine().getOut(),
                (cluster, narrator) -> new Chaos(cluster, campaign, narrator).run());
    }
}
