package halyard.adapter;

import halyard.runtime.Address;
import halyard.venue.Service;
import java.util.Map;
import java.util.ServiceLoader;

/** Offers one {@link Service} of a node. A module names its adapter in {@code META-INF/services}. */
public interface Adapter {
    /** Starts those whose services have an address. */
    static void startAll(Host host, Map<Service, Address> services) {
        for (Adapter adapter : ServiceLoader.load(Adapter.class)) {
            Address address = services.get(adapter.service());
            if (address != null) {
                adapter.start(host, address);
            }
        }
    }

    Service service();

    /** Returns once it listens. It then serves on threads of its own, until the process ends. */
    void start(Host host, Address address);
}
