package halyard.testbed;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.ObjectCollectedException;
import com.sun.jdi.ThreadReference;
import com.sun.jdi.VMDisconnectedException;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.Connector;
import com.sun.jdi.connect.IllegalConnectorArgumentsException;
import com.sun.jdi.connect.ListeningConnector;
import halyard.admin.ClusterException;
import halyard.orders.Site;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * A debugger suspends the thread that writes the ID index of South's replica, as if its disk hung. The matcher stops once
 * the index's memory is full, while the journal goes on taking and syncing entries.
 */
final class StalledMatcher implements Handicap {
    private static final String HOST = "127.0.0.1";

    private final String threadName;
    private final CompletableFuture<VirtualMachine> engine = new CompletableFuture<>();
    private final List<ThreadReference> suspended = new ArrayList<>();

    /** Before South's engine starts. The engine dials this process, so that it has no debugging port of its own. */
    StalledMatcher(LocalCluster cluster, int shard) {
        threadName = "matcher-" + shard + "-history-index";
        ListeningConnector connector = Bootstrap.virtualMachineManager().listeningConnectors().stream()
                .filter(each -> each.transport().name().equals("dt_socket"))
                .findFirst()
                .orElseThrow();
        Map<String, Connector.Argument> arguments = connector.defaultArguments();
        Objects.requireNonNull(arguments.get("localAddress")).setValue(HOST);
        try {
            String address = connector.startListening(arguments);
            cluster.addJvmFlag(
                    cluster.engineIn(Site.SOUTH),
                    "-agentlib:jdwp=transport=dt_socket,suspend=n,address=" + HOST
                            + address.substring(address.lastIndexOf(':')));
        } catch (IOException | IllegalConnectorArgumentsException e) {
            throw new ClusterException("can't listen for South's engine as its debugger: " + e);
        }
        Thread debugger = new Thread(() -> attend(connector, arguments), "debugger");
        debugger.setDaemon(true);
        debugger.start();
    }

    /** The thread is made when it first has work, so it may not be there yet. */
    @Override
    public void hold() {
        if (suspended.isEmpty()) {
            engine.join().allThreads().stream().filter(this::isIndexer).forEach(suspended::add);
            suspended.forEach(ThreadReference::suspend);
        }
    }

    @Override
    public void release() {
        suspended.forEach(ThreadReference::resume);
        suspended.clear();
    }

    private boolean isIndexer(ThreadReference thread) {
        try {
            return thread.name().equals(threadName);
        } catch (ObjectCollectedException ended) {
            return false;
        }
    }

    private void attend(ListeningConnector connector, Map<String, Connector.Argument> arguments) {
        try {
            VirtualMachine machine = connector.accept(arguments);
            engine.complete(machine);
            connector.stopListening(arguments);
            // Unread events would in the end hold the engine up.
            while (true) {
                machine.eventQueue().remove();
            }
        } catch (IOException | IllegalConnectorArgumentsException | InterruptedException | VMDisconnectedException e) {
            engine.completeExceptionally(e);
        }
    }
}
