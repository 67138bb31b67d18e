package halyard.venue;

import halyard.orders.Site;
import halyard.runtime.Address;
import java.util.Map;

/** A process that clients connect to. */
public sealed interface ClientNode permits GatewayNode, FeedNode {
    String name();

    Site site();

    /** Of the binary protocol. */
    Address address();

    Map<Service, Address> services();
}
