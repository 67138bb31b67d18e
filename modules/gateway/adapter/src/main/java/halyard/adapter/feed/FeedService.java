package halyard.adapter.feed;

import halyard.gateway.feed.FeedHub;
import halyard.gateway.feed.FeedSettings;
import halyard.gateway.trades.TradeFile;
import halyard.runtime.Address;
import halyard.venue.FeedNode;
import halyard.venue.Venue;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How a node serves the public feed. Only a feed node has the last three.
 *
 * @param workers the threads for subscribers
 * @param relay where other feed nodes follow it
 * @param upstream the relay of the feed node that it follows
 */
public record FeedService(
        FeedHub hub,
        int workers,
        @Nullable TradeFile tradeFile,
        @Nullable Address relay,
        @Nullable Address upstream) {
    public static FeedService ofGateway(FeedSettings settings, int shardCount, int workers) {
        return new FeedService(new FeedHub(settings, shardCount), workers, null, null, null);
    }

    public boolean isOfFeedNode() {
        return tradeFile != null;
    }

    /** A feed node records trades from its start, so that it has the day's candles when somebody asks. */
    public static FeedService ofFeedNode(FeedSettings settings, Venue venue, FeedNode node, int workers, Path folder) {
        var hub = new FeedHub(settings, venue.shardCount());
        hub.trades.want();
        return new FeedService(
                hub,
                workers,
                new TradeFile(folder.resolve("candles"), venue.id()),
                node.relay(),
                venue.marketData().followedBy(node).map(FeedNode::relay).orElse(null));
    }
}
