package halyard.web.socket;

import halyard.adapter.Host;
import halyard.adapter.TextCore;
import halyard.gateway.session.GatewayCore;
import halyard.web.market.MarketData;
import halyard.web.net.WebThreads;
import halyard.web.viewers.Viewers;

/** What a thread's connections share, over HTTP and WebSocket alike. */
public record WebPort(Host host, WebThreads threads, TextCore text, Viewers viewers, MarketData market) {
    public GatewayCore core() {
        return text.core;
    }

    public int shardCount() {
        return text.core.shards.length;
    }
}
