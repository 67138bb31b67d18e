package halyard.venue;

import java.util.List;
import java.util.Optional;

/**
 * How a venue serves market data, beyond what its gateways do.
 *
 * @param isPublic whether the streams for people need no key
 */
public record MarketDataPlan(List<FeedNode> nodes, boolean isPublic) {
    public static final MarketDataPlan NONE = new MarketDataPlan(List.of(), false);

    public Optional<FeedNode> followedBy(FeedNode follower) {
        return nodes.stream()
                .filter(node -> node.name().equalsIgnoreCase(follower.follows()))
                .findAny();
    }
}
