package halyard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Ack;
import halyard.client.ClientCore;
import halyard.client.ClientListener;
import halyard.client.ClientSettings;
import halyard.client.Failure;
import halyard.client.FillReport;
import halyard.client.GatewayAddress;
import halyard.flow.FlowFile;
import halyard.flow.FlowRow;
import halyard.flow.FlowScope;
import halyard.flow.FlowSource;
import halyard.orders.Action;
import halyard.orders.Site;
import halyard.runtime.Duty;
import halyard.runtime.Loop;
import halyard.runtime.NettyLoop;
import halyard.testbed.ClusterFolder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Sends a flow through one session, each action once the last is acked, and reads the trades off its reports. */
final class SerialSession implements ClientListener, Duty {
    /** Each flow gets books that no other has touched. */
    private static final int INSTRUMENTS_PER_FLOW = 10;

    private final FlowSource flow;
    private final FlowRow row = new FlowRow();
    private final int instrumentShift;
    private final String[] symbols;
    private final CompletableFuture<List<String>> result;
    private final ClientCore client;
    private final List<String> trades = new ArrayList<>();
    private final Map<String, String> halfTrades = new HashMap<>();
    private boolean allSent;
    private long lastPosition;

    private SerialSession(
            Loop loop, ClusterFolder cluster, FlowSource flow, int number, CompletableFuture<List<String>> result) {
        this.flow = flow;
        this.result = result;
        instrumentShift = number * INSTRUMENTS_PER_FLOW;
        symbols = FlowScope.of(cluster.venue()).symbols();
        List<GatewayAddress> gateways = cluster.venue().gateways().stream()
                .map(gateway -> new GatewayAddress(gateway.site(), gateway.address()))
                .toList();
        String key = cluster.keyOf(cluster.venue().firms().get(0));
        client = new ClientCore(loop, ClientSettings.of(gateways, Site.NORTH, key, number), this);
    }

    /** Returns the trades as rows of {@code halyard match}. The cluster must have one shard. */
    static List<String> trade(ClusterFolder cluster, Path file, int number) throws Exception {
        CompletableFuture<List<String>> result = new CompletableFuture<>();
        try (FlowSource flow = FlowFile.open(
                        file,
                        FlowScope.of(cluster.venue()),
                        (line, cause) -> result.completeExceptionally(new AssertionError(cause)));
                NettyLoop loop = new NettyLoop("session", 0, result::completeExceptionally)) {
            loop.start(own -> new SerialSession(own, cluster, flow, number, result));
            return result.get();
        }
    }

    @Override
    public long work(long nowNs) {
        if (!allSent && client.isReady() && client.outstanding() == 0) {
            allSent = !flow.next(row);
            if (!allSent) {
                row.action.instrument += instrumentShift;
                assertThat(client.submit(row.action, row.line)).isTrue();
            }
        }
        if (allSent && client.reportPosition(0) >= lastPosition) {
            result.complete(List.copyOf(trades));
        }
        return client.work(nowNs);
    }

    @Override
    public void onAcked(long line, Ack ack) {
        lastPosition = Math.max(lastPosition, ack.position);
    }

    @Override
    public void onFailed(long line, Action action, Failure failure) {
        throw new IllegalStateException("line " + line + " failed: " + failure);
    }

    @Override
    public void onFill(FillReport fill) {
        String terms = symbols[fill.instrument - instrumentShift] + "," + fill.sequence + "," + fill.price + ","
                + fill.quantity;
        String party = fill.account + "," + fill.clientId;
        String trade = terms + "," + fill.fillIndex;
        String other = halfTrades.remove(trade);
        if (other == null) {
            halfTrades.put(trade, party);
        } else {
            trades.add(terms + "," + (fill.maker ? party + "," + other : other + "," + party));
        }
    }
}
