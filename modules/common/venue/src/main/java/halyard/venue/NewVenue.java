package halyard.venue;

import halyard.orders.Site;
import halyard.orders.VenueIds;
import halyard.runtime.Address;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/** A venue for some nodes, with the instruments and firms that the load profiles use, and the keys made for it. */
public final class NewVenue {
    private static final int INSTRUMENTS = 2_400;
    private static final Step CENT = Step.parse("0.01");
    private static final int FIRMS = 8;
    private static final int ACCOUNTS_PER_FIRM = 1_800_000 / FIRMS;

    private final Venue venue;
    private final StringBuilder firmKeys = new StringBuilder();
    private final String operatorKey = AccessKeys.newKey();

    public NewVenue(
            int shards,
            List<EngineNode> engines,
            List<GatewayNode> gateways,
            Map<Site, Map<Address, Address>> routes,
            Tuning tuning) {
        this(shards, engines, gateways, MarketDataPlan.NONE, routes, tuning);
    }

    public NewVenue(
            int shards,
            List<EngineNode> engines,
            List<GatewayNode> gateways,
            MarketDataPlan marketData,
            Map<Site, Map<Address, Address>> routes,
            Tuning tuning) {
        List<Firm> firms = new ArrayList<>();
        for (int id = 1; id <= FIRMS; id++) {
            String name = "firm-" + id;
            String key = AccessKeys.newKey();
            int lastAccount = id * ACCOUNTS_PER_FIRM;
            firms.add(
                    new Firm(id, name, lastAccount - ACCOUNTS_PER_FIRM + 1, lastAccount, List.of(Firm.digestOf(key))));
            firmKeys.append(name).append('=').append(key).append('\n');
        }
        List<Instrument> instruments = IntStream.rangeClosed(1, INSTRUMENTS)
                .mapToObj(id -> new Instrument(id, String.format(Locale.ROOT, "I%04d", id), CENT, Step.ONE))
                .toList();
        venue = new Venue(
                VenueIds.next(),
                shards,
                engines,
                gateways,
                instruments,
                firms,
                routes,
                tuning,
                List.of(Firm.digestOf(operatorKey)),
                List.of(),
                marketData,
                Credentials.NONE,
                Source.NONE);
    }

    /** Still without credentials. */
    public Venue venue() {
        return venue;
    }

    /** Writes the keys and everyone's credentials, and last the venue file. It overwrites no secret. */
    public void writeTo(VenueFolder folder) {
        VenueFile.parse(VenueText.of(venue), folder.venueFile());
        if (Files.exists(folder.venueFile())) {
            throw new IllegalArgumentException(folder.root() + " already holds a venue; use another --dir");
        }
        List<String> members = Authority.lacking(venue);
        List<Path> secrets = new ArrayList<>(List.of(folder.firmKeys(), folder.operatorKey(), folder.authorityKey()));
        members.forEach(member -> secrets.add(folder.credentialsOf(member)));
        secrets.stream().filter(Files::exists).findFirst().ifPresent(file -> {
            throw new IllegalArgumentException(
                    file + " is there without its venue file; restore that, or use another --dir");
        });
        for (int shard = 0; shard < venue.shardCount(); shard++) {
            VenueFolder.writeSecret(folder.usedEra(shard, 0), "");
        }
        VenueFolder.writeSecret(folder.firmKeys(), firmKeys.toString());
        VenueFolder.writeSecret(folder.operatorKey(), operatorKey + "\n");
        Map<String, String> digests = Authority.create(folder, venue.id()).issue(venue, members);
        VenueFile.write(venue.withCredentials(digests, folder), folder.venueFile());
    }
}
