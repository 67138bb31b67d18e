package halyard.floor;

import halyard.orders.Site;
import halyard.relay.Relay;
import halyard.relay.RelaySettings;
import halyard.runtime.Disk;
import halyard.runtime.FileDisk;
import halyard.runtime.Loop;
import halyard.runtime.NettyLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One process of the bare path: the relay, or a site's gateway or engine. It listens, says so, connects when it reads
 * a byte, says so, and exits when its input ends. So it can't outlive the run that started it.
 */
final class FloorNode {
    static final String DONE = "done";

    enum Kind {
        RELAY,
        GATEWAY,
        ENGINE
    }

    private record Running(NettyLoop loop, Stage stage) {
        boolean isConnected() {
            return CompletableFuture.supplyAsync(stage::isConnected, loop::execute)
                    .join();
        }
    }

    private final FloorSettings settings;
    private final Layout layout;
    private final List<Running> stages = new ArrayList<>();

    private FloorNode(FloorSettings settings, Layout layout) {
        this.settings = settings;
        this.layout = layout;
    }

    static List<String> arguments(Kind kind, Site site, Layout layout, FloorSettings settings) {
        String ports =
                String.join(",", layout.ports().stream().map(String::valueOf).toList());
        return Stream.concat(Stream.of(kind.name(), site.name(), ports), settings.toArguments().stream())
                .toList();
    }

    public static void main(String[] arguments) {
        try {
            var settings = FloorSettings.fromArguments(List.of(arguments).subList(3, arguments.length));
            List<Integer> ports =
                    Stream.of(arguments[2].split(",")).map(Integer::valueOf).toList();
            FloorNode node = new FloorNode(settings, new Layout(settings.journals(), ports));
            node.open(Kind.valueOf(arguments[0]), Site.valueOf(arguments[1]));
            System.out.println(DONE);
            if (System.in.read() >= 0) {
                node.connect();
                System.out.println(DONE);
                System.in.readAllBytes();
            }
            System.exit(0);
        } catch (IOException | InterruptedException | RuntimeException failure) {
            die(failure);
        }
    }

    private void open(Kind kind, Site site) {
        switch (kind) {
            case RELAY ->
                new Relay(RelaySettings.between(Site.NORTH, Site.SOUTH, layout.control()), FloorNode::die)
                        .start(layout.routes());
            case GATEWAY -> start("gateway", loop -> new BareGateway(loop, layout, site));
            case ENGINE -> {
                Disk disk = new FileDisk(settings.folder());
                for (int i = 0; i < settings.journals(); i++) {
                    int number = i;
                    String name = "floor-" + ProcessHandle.current().pid() + "-" + number;
                    start(
                            "replica-" + number,
                            loop -> new BareReplica(
                                    loop, layout, number, site, new BareJournal(loop, disk, name, settings)));
                }
            }
        }
    }

    private void start(String name, Function<Loop, Stage> factory) {
        NettyLoop loop = new NettyLoop(name, settings.spinNs(), FloorNode::die);
        loop.wakePromptly();
        loop.start(started -> {
            Stage stage = factory.apply(started);
            stage.open();
            stages.add(new Running(loop, stage));
            return stage;
        });
    }

    private void connect() throws InterruptedException {
        stages.forEach(running -> running.loop().execute(running.stage()::connect));
        while (!stages.stream().allMatch(Running::isConnected)) {
            Thread.sleep(10);
        }
    }

    private static void die(Throwable failure) {
        System.out.println(failure);
        System.exit(1);
    }
}
