package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.venue.Service;
import halyard.venue.VenueFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Which port each node of a local cluster gets, counted from a base. */
record Ports(int base, int shards, int feeds) {
    static final int DEFAULT_BASE = 17_000;
    static final int GATEWAYS_PER_SITE = 2;

    private static final String HOST = "127.0.0.1";
    private static final int FIRST_CONTROL = Site.COUNT * GATEWAYS_PER_SITE;
    private static final int FIRST_SERVICE = 10;
    private static final int FIRST_ENGINE_MONITOR = 30;
    private static final int FIRST_REPLICA = 40;
    private static final int PORTS_A_FEED = 4;
    private static final int MAX_FEEDS = 8;
    private static final int BLOCK = 100;
    private static final int FIRST_PICKED = 24_000;
    /** From here up the kernel gives ports to outgoing connections, which could take a dead node's. */
    private static final int FIRST_EPHEMERAL = 32_768;

    /** No node uses it. A process that has picked a base listens here, so that no other picks it while the cluster is down. */
    private static final int CLAIM = 9;

    private static final int MOST_CLAIMS = 4;
    private static final ArrayDeque<ServerSocket> CLAIMS = new ArrayDeque<>();

    Ports {
        if (shards < 1 || shards > VenueFile.MAX_SHARDS) {
            throw new ClusterException("--shards must be from 1 to " + VenueFile.MAX_SHARDS);
        }
        if (feeds < 0 || feeds > MAX_FEEDS) {
            throw new ClusterException("--feeds must be from 0 to " + MAX_FEEDS);
        }
        int highestBase = 0x10000 - count(shards, feeds);
        if (base < 1024 || base > highestBase) {
            throw new ClusterException("--base-port must be from 1024 to " + highestBase);
        }
    }

    /** Bases are whole blocks apart, so that a pick can't land in the gap left by another cluster's dead site. */
    static int freeBase(int shards, int feeds) {
        SplittableRandom random = new SplittableRandom();
        for (int attempt = 0; attempt < 100; attempt++) {
            int base = FIRST_PICKED
                    + BLOCK * random.nextInt((FIRST_EPHEMERAL - FIRST_PICKED - count(shards, feeds)) / BLOCK);
            if (new Ports(base, shards, feeds).areFree() && claim(base)) {
                return base;
            }
        }
        throw new ClusterException("found no " + count(shards, feeds) + " free ports in a row");
    }

    private static synchronized boolean claim(int base) {
        try {
            CLAIMS.add(new ServerSocket(base + CLAIM, 1, InetAddress.getLoopbackAddress()));
            if (CLAIMS.size() > MOST_CLAIMS) {
                CLAIMS.remove().close();
            }
            return true;
        } catch (IOException taken) {
            return false;
        }
    }

    static boolean isFree(Address address) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(address.host(), address.port()));
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    static boolean accepts(Address address) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(address.host(), address.port()), 1000);
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    Address gateway(Site site, int index) {
        return at(site.ordinal() * GATEWAYS_PER_SITE + index);
    }

    Map<Service, Address> gatewayServices(Site site, int index) {
        Map<Service, Address> services = new EnumMap<>(Service.class);
        for (Service service : Service.values()) {
            int first = FIRST_SERVICE + service.ordinal() * Site.COUNT * GATEWAYS_PER_SITE;
            services.put(service, at(first + site.ordinal() * GATEWAYS_PER_SITE + index));
        }
        return services;
    }

    Map<Service, Address> engineServices(Site site) {
        return Map.of(Service.MONITOR, at(FIRST_ENGINE_MONITOR + site.ordinal()));
    }

    /** Its HTTP, monitor and relay follow. */
    Address feed(Site site, int index) {
        return at(count(shards, index) + site.ordinal() * PORTS_A_FEED);
    }

    Address control(Site first, Site second) {
        return at(FIRST_CONTROL + first.ordinal() + second.ordinal() - 1);
    }

    /** What one site dials for a replica in another; within a site, that is the replica itself. */
    Address replica(Site from, Site to, int shard) {
        return at(FIRST_REPLICA + (from.ordinal() * Site.COUNT + to.ordinal()) * shards + shard);
    }

    private static int count(int shards, int feeds) {
        return FIRST_REPLICA + Site.COUNT * (Site.COUNT * shards + PORTS_A_FEED * feeds);
    }

    private boolean areFree() {
        return IntStream.range(0, count(shards, feeds)).allMatch(offset -> isFree(at(offset)));
    }

    private Address at(int offset) {
        return new Address(HOST, base + offset);
    }
}
