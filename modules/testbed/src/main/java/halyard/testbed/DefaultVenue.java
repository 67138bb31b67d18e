package halyard.testbed;

import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.venue.EngineNode;
import halyard.venue.Firm;
import halyard.venue.GatewayNode;
import halyard.venue.Instrument;
import halyard.venue.Step;
import halyard.venue.Venue;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/** A new venue for one machine, with its firms' secret keys. */
record DefaultVenue(Venue venue, Map<String, String> keysByFirm, String operatorKey) {
    private static final int INSTRUMENTS = 2_400;
    private static final Step CENT = Step.parse("0.01");
    private static final int FIRMS = 8;
    private static final int ACCOUNTS_PER_FIRM = 1_800_000 / FIRMS;

    static DefaultVenue create(Ports ports, Machine machine) {
        SecureRandom random = new SecureRandom();
        Map<String, String> keys = new LinkedHashMap<>();
        List<Firm> firms = new ArrayList<>();
        for (int id = 1; id <= FIRMS; id++) {
            String key = newKey(random);
            int lastAccount = id * ACCOUNTS_PER_FIRM;
            Firm firm = new Firm(
                    id, "firm-" + id, lastAccount - ACCOUNTS_PER_FIRM + 1, lastAccount, List.of(Firm.digestOf(key)));
            firms.add(firm);
            keys.put(firm.name(), key);
        }
        List<Instrument> instruments = IntStream.rangeClosed(1, INSTRUMENTS)
                .mapToObj(id -> new Instrument(id, String.format(Locale.ROOT, "I%04d", id), CENT, Step.ONE))
                .toList();
        String operatorKey = newKey(random);
        Venue venue = new Venue(
                random.nextLong(),
                ports.shards(),
                engines(ports),
                gateways(ports),
                instruments,
                firms,
                routes(ports),
                machine.tuning(ports.shards()),
                List.of(Firm.digestOf(operatorKey)));
        return new DefaultVenue(venue, keys, operatorKey);
    }

    private static String newKey(SecureRandom random) {
        byte[] secret = new byte[24];
        random.nextBytes(secret);
        return HexFormat.of().formatHex(secret);
    }

    private static List<EngineNode> engines(Ports ports) {
        List<Integer> shards = IntStream.range(0, ports.shards()).boxed().toList();
        return Arrays.stream(Site.values())
                .map(site -> new EngineNode(
                        site + "-engine", site, ports.replica(site, site, 0), shards, ports.engineServices(site)))
                .toList();
    }

    private static List<GatewayNode> gateways(Ports ports) {
        List<GatewayNode> gateways = new ArrayList<>();
        for (Site site : Site.values()) {
            for (int index = 0; index < Ports.GATEWAYS_PER_SITE; index++) {
                gateways.add(new GatewayNode(
                        site + "-gateway-" + (index + 1),
                        site,
                        ports.gateway(site, index),
                        ports.gatewayServices(site, index)));
            }
        }
        return gateways;
    }

    private static Map<Site, Map<Address, Address>> routes(Ports ports) {
        Map<Site, Map<Address, Address>> routes = new EnumMap<>(Site.class);
        for (Site from : Site.values()) {
            Map<Address, Address> detours = new HashMap<>();
            for (Site to : Site.values()) {
                for (int shard = 0; to != from && shard < ports.shards(); shard++) {
                    detours.put(ports.replica(to, to, shard), ports.replica(from, to, shard));
                }
            }
            routes.put(from, detours);
        }
        return routes;
    }
}
