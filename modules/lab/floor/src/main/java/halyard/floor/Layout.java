package halyard.floor;

import halyard.orders.Site;
import halyard.relay.Route;
import halyard.runtime.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/** Where the processes of a run listen: the relay's control, two gateways, and each replica and its relayed entrance. */
record Layout(int journals, List<Integer> ports) {
    static final List<Site> SITES = List.of(Site.NORTH, Site.SOUTH);

    private static final int FIRST_REPLICA = 3;
    private static final int PORTS_PER_JOURNAL = 4;

    static Layout onFreePorts(int journals) throws IOException {
        List<ServerSocket> holders = new ArrayList<>();
        try {
            while (holders.size() < FIRST_REPLICA + PORTS_PER_JOURNAL * journals) {
                holders.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
            }
            return new Layout(
                    journals, holders.stream().map(ServerSocket::getLocalPort).toList());
        } finally {
            for (ServerSocket holder : holders) {
                holder.close();
            }
        }
    }

    static Site primaryOf(int journal) {
        return SITES.get(journal % SITES.size());
    }

    Address control() {
        return at(0);
    }

    Address gateway(Site site) {
        return at(1 + site.ordinal());
    }

    /** What a process in site {@code from} dials to reach a replica in site {@code to}. */
    Address replica(int journal, Site from, Site to) {
        return at(FIRST_REPLICA + PORTS_PER_JOURNAL * journal + SITES.size() * to.ordinal() + from.ordinal());
    }

    List<Route> routes() {
        List<Route> routes = new ArrayList<>();
        for (int journal = 0; journal < journals; journal++) {
            for (Site to : SITES) {
                Site from = to.nearest();
                routes.add(new Route(from, replica(journal, from, to), replica(journal, to, to)));
            }
        }
        return routes;
    }

    private Address at(int index) {
        return new Address("127.0.0.1", ports.get(index));
    }
}
