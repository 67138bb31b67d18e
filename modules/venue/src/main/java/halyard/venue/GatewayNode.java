package halyard.venue;

import halyard.orders.Site;
import halyard.runtime.Address;

/** A process that clients connect to. */
public record GatewayNode(String name, Site site, Address address) {}
