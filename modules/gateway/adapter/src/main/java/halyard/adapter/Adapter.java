package halyard.adapter;

import halyard.runtime.Address;
import halyard.venue.Service;
import java.io.IOException;

/** Offers one {@link Service} of a node. A module names its adapter in {@code META-INF/services}. */
public interface Adapter {
    Service service();

    /** Does beforehand what would hold up its first client, such as loading classes. It leaves nothing running. */
    default void rehearse() throws IOException {}

    /** Returns once it listens. It then serves on threads of its own, until the process ends. */
    void start(Host host, Address address);
}
