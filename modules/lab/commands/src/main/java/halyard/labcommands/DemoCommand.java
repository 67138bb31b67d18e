package halyard.labcommands;

import halyard.node.Machine;
import halyard.testbed.Demo;
import halyard.testbed.DemoSize;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "demo",
        description = "Starts three sites, kills North in mid-spike, brings it back and checks every promise.")
public final class DemoCommand implements Callable<Integer> {
    @Option(names = "--full", description = "400,000 actions/s for 90 s, in place of a size that fits the machine.")
    boolean full;

    @Option(names = "--rate", paramLabel = "R", description = "The spike, in actions a second.")
    @Nullable
    Integer rate;

    @Option(names = "--seconds", paramLabel = "S", description = "The spike's length.")
    @Nullable
    Integer seconds;

    @Mixin
    ScratchOptions scratch = new ScratchOptions();

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Override
    public Integer call() throws IOException {
        DemoSize base = full ? DemoSize.FULL : DemoSize.fitting(Machine.here());
        DemoSize size = new DemoSize(
                Objects.requireNonNullElse(rate, base.rate()), Objects.requireNonNullElse(seconds, base.seconds()));
        return scratch.run(
                "demo",
                scratch.plan.plan().withGatewaysFitting(Machine.here()),
                spec.commandLine().getOut(),
                (cluster, narrator) -> new Demo(cluster, size, narrator).run());
    }
}
