package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.client.HalyardClient;
import halyard.client.Request;
import halyard.flow.FlowRow;
import halyard.flow.FlowScope;
import halyard.flow.FlowSource;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.venue.Firm;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.stream.DoubleStream;

/** Times cancels of orders that are surely open, under random IDs. A load's own cancels also name orders that have ended. */
final class CancelProbe {
    private static final int SESSION = 1000;

    private final ClusterFolder folder;
    private final int account;
    private final String symbol;

    /** It shares the flow's first account that uses random IDs. */
    CancelProbe(ClusterFolder folder, FlowSource flow) {
        this.folder = folder;
        var row = new FlowRow();
        while (flow.next(row) && !row.action.clientId.isUuid()) {}
        account = row.action.account;
        symbol = FlowScope.of(folder.venue()).symbols()[row.action.instrument];
    }

    double p99Ms(BooleanSupplier goesOn) {
        Firm firm = folder.venue().firms().stream()
                .filter(each -> each.owns(account))
                .findFirst()
                .orElseThrow();
        DoubleStream.Builder millis = DoubleStream.builder();
        try (HalyardClient client = FirstIds.connect(folder, firm, Site.NORTH, SESSION)) {
            for (int number = 1; number == 1 || goesOn.getAsBoolean(); number++) {
                String order = "probe-" + number;
                client.submit(Request.limit(account, symbol, order, Side.BUY, 1, 1))
                        .join();
                long sentNs = System.nanoTime();
                client.submit(Request.cancel(account, symbol, UUID.randomUUID().toString(), order))
                        .join();
                millis.add((System.nanoTime() - sentNs) / 1e6);
            }
        } catch (CompletionException e) {
            throw new ClusterException("a probing action got no ack: " + e.getMessage());
        }
        double[] sorted = millis.build().sorted().toArray();
        return sorted[sorted.length * 99 / 100];
    }
}
