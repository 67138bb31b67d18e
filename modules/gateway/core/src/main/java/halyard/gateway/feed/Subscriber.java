package halyard.gateway.feed;

import halyard.gateway.base.Caller;
import halyard.gateway.reports.Recipient;

/**
 * A session, as the feed sees it.
 *
 * @param onOutput hears that its client gets a frame in this turn
 * @param isNodesOwn the node's own reading fills its logs, or must not trail them
 */
public record Subscriber(Recipient recipient, FeedListener client, Runnable onOutput, boolean isNodesOwn) {
    Caller caller() {
        return recipient.caller;
    }
}
