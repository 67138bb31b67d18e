package halyard.venue;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import halyard.orders.KeyRole;
import halyard.orders.Site;
import halyard.runtime.Address;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Lays a {@link Venue} out as TOML for people to edit, which a general serializer's inline tables are not. */
final class VenueText {
    private final StringBuilder text = new StringBuilder();

    private VenueText() {}

    static String of(Venue venue) {
        VenueText out = new VenueText();
        out.text.append("# A Halyard venue. Never change 'id' or 'shards': the nodes' data belongs to them.\n");
        out.put("id", HexFormat.of().toHexDigits(venue.id())).put("shards", venue.shardCount());
        out.put("operator_key_digests", venue.operatorKeyDigests());
        if (!venue.revokedKeys().isEmpty()) {
            out.put("revoked_keys", venue.revokedKeys());
        }
        if (venue.marketData().isPublic()) {
            out.text.append("public_market_data = true\n");
        }
        if (!venue.credentials().isEmpty()) {
            out.table("[credentials]");
            venue.credentials()
                    .digests()
                    .forEach((name, digest) ->
                            out.text.append(credentialsLine(name, digest)).append('\n'));
        }
        out.table("[tuning]")
                .put("takeover_timeout_ms", venue.tuning().takeoverTimeoutMs())
                .put("spin_micros", venue.tuning().spinMicros())
                .put("id_memory_mb", venue.tuning().idMemoryMb())
                .put("journal_segment_mb", venue.tuning().journalSegmentMb())
                .put("warm_up_seconds", venue.tuning().warmUpSeconds())
                .put("beat_micros", venue.tuning().beatMicros())
                .put("recent_history_mb", venue.tuning().recentHistoryMb());
        if (!venue.geography().equals(Geography.DEFAULT)) {
            out.put("far_site", venue.geography().far());
        }
        for (EngineNode engine : venue.engines()) {
            out.node("[[engine]]", engine.name(), engine.site(), engine.address(), engine.services())
                    .put("shards", engine.shards());
            if (engine.tenancy() > 0) {
                out.put("tenancy", engine.tenancy());
            }
            if (engine.archive() != null) {
                out.put("archive", engine.archive());
            }
            if (engine.journal() != null) {
                out.put("journal", engine.journal());
            }
        }
        for (GatewayNode gateway : venue.gateways()) {
            out.node("[[gateway]]", gateway.name(), gateway.site(), gateway.address(), gateway.services());
        }
        for (FeedNode feed : venue.marketData().nodes()) {
            out.node("[[feed]]", feed.name(), feed.site(), feed.address(), feed.services());
            if (feed.relay() != null) {
                out.put("relay", feed.relay());
            }
            if (feed.follows() != null) {
                out.put("follows", feed.follows());
            }
        }
        out.instruments(venue.instruments());
        venue.firms().forEach(out::firm);
        new TreeMap<>(venue.routes()).forEach(out::routes);
        return out.text.toString();
    }

    static String credentialsLine(String name, String digest) {
        return (name.contains(".") ? literal(name) : name) + " = " + literal(digest);
    }

    /** The key of a firm's table that lists the digests of a role. */
    static String keyOf(KeyRole role) {
        return (role.trades() ? "" : role.toString().replace('-', '_') + "_") + "key_digests";
    }

    private void firm(Firm firm) {
        table("[[firm]]").put("id", firm.id()).put("name", firm.name());
        if (firm.accounts().ranges().size() == 1) {
            put("first_account", firm.firstAccount()).put("last_account", firm.lastAccount());
        } else {
            put("accounts", firm.accounts().ranges());
        }
        for (KeyRole role : KeyRole.values()) {
            if (role.trades() || !firm.keyDigests(role).isEmpty()) {
                put(keyOf(role), firm.keyDigests(role));
            }
        }
    }

    private VenueText node(String header, String name, Site site, Address address, Map<Service, Address> services) {
        table(header).put("name", name).put("site", site).put("address", address);
        new TreeMap<>(services).forEach((service, at) -> put(service.toString(), at));
        return this;
    }

    private void instruments(List<Instrument> instruments) {
        int start = 0;
        for (int end = 1; end <= instruments.size(); end++) {
            if (end < instruments.size() && follows(instruments.get(end), instruments.get(end - 1))) {
                continue;
            }
            Instrument first = instruments.get(start);
            table("[[instrument]]")
                    .put("id", first.id())
                    .put("symbol", first.symbol())
                    .put("tick", first.tick())
                    .put("lot", first.lot());
            if (end - start > 1) {
                put("count", end - start);
            }
            start = end;
        }
    }

    private static boolean follows(Instrument next, Instrument previous) {
        return next.id() == previous.id() + 1
                && next.symbol().equals(Symbols.after(previous.symbol()))
                && next.tick().equals(previous.tick())
                && next.lot().equals(previous.lot());
    }

    private void routes(Site from, Map<Address, Address> detours) {
        table("[routes." + from + "]");
        detours.entrySet().stream()
                .sorted(Map.Entry.comparingByKey(
                        Comparator.comparing(Address::host).thenComparing(Address::port)))
                .forEach(detour -> put(literal(detour.getKey()), detour.getValue()));
    }

    private VenueText table(String header) {
        text.append('\n').append(header).append('\n');
        return this;
    }

    private VenueText put(String key, Object value) {
        text.append(key).append(" = ").append(literal(value)).append('\n');
        return this;
    }

    static String literal(Object value) {
        if (value instanceof Integer) {
            return value.toString();
        }
        if (value instanceof List<?> list) {
            return list.stream().map(VenueText::literal).collect(Collectors.joining(", ", "[", "]"));
        }
        return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(value.toString())) + '"';
    }
}
