package halyard.engine.sequencer;

import halyard.orders.ClientId;
import halyard.shardprotocol.NameList;
import halyard.shardprotocol.Resolution;

/** The names that came with a text client's amendment, and how far the primary has got with them. Mutable and reused. */
final class OrderNames {
    /** Empty if the gateway knew the first ID. */
    final NameList list = new NameList();
    /** As of the latest look. With a first ID, that is the action's {@code refId}. */
    Resolution resolution = Resolution.PENDING;

    // The matcher's word, which covers the IDs that were sequenced before a number.
    Resolution matchers = Resolution.PENDING;
    final ClientId matchersFirstId = new ClientId();
    long matcherReaches;

    void set(NameList names) {
        list.set(names);
        resolution = names.size() == 0 ? Resolution.SEQUENCED : Resolution.PENDING;
        matchers = Resolution.PENDING;
    }
}
