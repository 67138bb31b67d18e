package halyard.adapter;

import halyard.runtime.Address;
import halyard.venue.Service;

/** Offers one {@link Service} of a node. A module names its adapter in {@code META-INF/services}. */
public interface Adapter {
    Service service();

    /** Returns once it listens. It then serves on threads of its own, until the process ends. */
    void start(Host host, Address address);
}
