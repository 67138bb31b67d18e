package halyard.venue;

import com.fasterxml.jackson.databind.JsonNode;
import halyard.orders.AccountRanges;
import halyard.orders.Action;
import halyard.orders.KeyRole;
import halyard.orders.Revocation;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.runtime.Address;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns a venue file's tables into a {@link Venue}, checking each value and that they fit together. */
final class VenueParser {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");
    private static final Pattern SYMBOL = Pattern.compile("[!-~]{1,32}");
    private static final Pattern HOST =
            Pattern.compile("[a-z0-9][a-z0-9._-]{0,252}|\\[?[0-9a-f.]*:[0-9a-f.]*:[0-9a-f:.]*]?");
    private static final Pattern ANY_HOST = Pattern.compile("[0.:]+");
    private static final Pattern ID = Pattern.compile("\\p{XDigit}{16}");
    private static final Pattern DIGEST = Pattern.compile("\\p{XDigit}{64}");
    private static final Pattern RANGE = Pattern.compile(" *([0-9]{1,10}) *(?:- *([0-9]{1,10}) *)?");
    private static final int MAX_RANGES = 1000;

    private final Table root;
    private final Source source;
    private final int shardCount;
    private final Set<String> nodeNames = new HashSet<>();
    private final Set<String> keyDigests = new HashSet<>();
    private final Map<Address, String> listeners = new HashMap<>();

    VenueParser(JsonNode document, Source source) {
        this.source = source;
        root = new Table("", document)
                .allowing(
                        "id",
                        "shards",
                        "operator_key_digests",
                        "revoked_keys",
                        "credentials",
                        "tuning",
                        "engine",
                        "gateway",
                        "feed",
                        "public_market_data",
                        "instrument",
                        "firm",
                        "routes");
        shardCount = root.integer("shards", 1, VenueFile.MAX_SHARDS);
    }

    Venue parse(VenueFolder folder) {
        long id = HexFormat.fromHexDigitsToLong(root.text("id", matching(ID, "16 hexadecimal digits")));
        var venue = new Venue(
                id,
                shardCount,
                engines(),
                gateways(),
                instruments(),
                firms(),
                routes(),
                tuning(),
                root.keys().contains("operator_key_digests") ? digests(root, "operator_key_digests") : List.of(),
                revokedKeys(),
                new MarketDataPlan(feeds(), root.flagOr(false, "public_market_data")),
                Credentials.NONE,
                source);
        return venue.withCredentials(credentials(), folder);
    }

    private Map<String, String> credentials() {
        Table table = root.table("credentials", "credentials");
        Map<String, String> digests = new HashMap<>();
        for (String name : table.keys()) {
            if (!nodeNames.contains(name)
                    && !(Credentials.isOperator(name) && NAME.matcher(name).matches())) {
                throw table.problem(name, "is neither a node nor 'operator' or 'operator-name'; remove its line");
            }
            String digest = table.text(name, matching(DIGEST, "a certificate's SHA-256 in 64 hexadecimal digits"))
                    .toLowerCase(Locale.ROOT);
            if (digests.containsValue(digest)) {
                throw table.problem(name, "has a digest that was already given");
            }
            digests.put(name, digest);
        }
        return digests;
    }

    private List<EngineNode> engines() {
        List<EngineNode> engines = new ArrayList<>();
        String[][] holders = new String[Site.COUNT][shardCount];
        for (Table table : root.tables("engine")) {
            table.allowing("name", "site", "address", "shards", "monitor", "archive", "journal", "tenancy");
            String name = nodeName(table);
            EngineNode engine = new EngineNode(
                    name,
                    table.text("site", Site::named),
                    table.text("address", VenueParser::address),
                    table.integers("shards", 0, shardCount - 1),
                    services(table, name),
                    optionalPath(table, "archive"),
                    optionalPath(table, "journal"),
                    table.integerOr(0, "tenancy", 0, VenueFile.MAX_TENANCY));
            if (engine.shards().isEmpty()) {
                throw table.problem("shards", "is empty");
            }
            String[] holdersInSite = holders[engine.site().ordinal()];
            for (int shard : engine.shards()) {
                if (holdersInSite[shard] != null) {
                    throw table.problem("shard " + shard + " already has a replica in " + engine.site() + ", on "
                            + holdersInSite[shard]);
                }
                holdersInSite[shard] = engine.name();
                claim(table, engine.addressOf(shard), engine.name());
            }
            engines.add(engine);
        }
        for (Site site : Site.values()) {
            int missing = Arrays.asList(holders[site.ordinal()]).indexOf(null);
            if (missing >= 0) {
                throw root.problem(
                        "no [[engine]] in " + site + " has shard " + missing + "; every site needs every shard");
            }
        }
        return List.copyOf(engines);
    }

    private static @Nullable Path optionalPath(Table table, String key) {
        return table.keys().contains(key) ? table.text(key, VenueParser::absolutePath) : null;
    }

    private List<GatewayNode> gateways() {
        List<GatewayNode> gateways = new ArrayList<>();
        for (Table table : root.tables("gateway")) {
            table.allowing("name", "site", "address", "http", "fix", "monitor");
            String name = nodeName(table);
            GatewayNode gateway = new GatewayNode(
                    name,
                    table.text("site", Site::named),
                    table.text("address", VenueParser::address),
                    services(table, name));
            claim(table, gateway.address(), gateway.name());
            gateways.add(gateway);
        }
        return List.copyOf(gateways);
    }

    private List<FeedNode> feeds() {
        List<FeedNode> feeds = new ArrayList<>();
        for (Table table : root.keys().contains("feed") ? root.tables("feed") : List.<Table>of()) {
            table.allowing("name", "site", "address", "http", "monitor", "relay", "follows");
            String name = nodeName(table);
            var feed = new FeedNode(
                    name,
                    table.text("site", Site::named),
                    table.text("address", VenueParser::address),
                    services(table, name),
                    table.keys().contains("relay") ? table.text("relay", VenueParser::address) : null,
                    table.keys().contains("follows") ? table.text("follows", String::strip) : null);
            claim(table, feed.address(), name);
            if (feed.relay() != null) {
                claim(table, feed.relay(), name);
            }
            // Naming only earlier ones rules out circles.
            if (feed.follows() != null
                    && new MarketDataPlan(feeds, false)
                            .followedBy(feed)
                            .filter(other -> other.site() == feed.site() && other.relay() != null)
                            .isEmpty()) {
                throw table.problem(
                        "follows", "must name an earlier [[feed]] in the same site that has a 'relay' address");
            }
            feeds.add(feed);
        }
        return List.copyOf(feeds);
    }

    private Map<Service, Address> services(Table table, String node) {
        Map<Service, Address> services = new EnumMap<>(Service.class);
        for (Service service : Service.values()) {
            if (table.keys().contains(service.toString())) {
                Address address = table.text(service.toString(), VenueParser::address);
                claim(table, address, node);
                services.put(service, address);
            }
        }
        return Collections.unmodifiableMap(services);
    }

    private String nodeName(Table table) {
        String name = name(table);
        if (Credentials.isOperator(name.toLowerCase(Locale.ROOT))) {
            throw table.problem("name", "is kept for operators");
        }
        if (!nodeNames.add(name.toLowerCase(Locale.ROOT))) {
            throw table.problem("another node is already named " + name);
        }
        return name;
    }

    private void claim(Table table, Address address, String node) {
        if (address.port() > 0xFFFF) {
            throw table.problem("address", "leaves no room for a port for each shard");
        }
        String other = listeners.putIfAbsent(address, node);
        if (other != null) {
            throw table.problem(other + " already listens on " + address + " (an engine takes a port for each shard)");
        }
    }

    private List<Instrument> instruments() {
        Map<Integer, Instrument> byId = new TreeMap<>();
        Set<String> symbols = new HashSet<>();
        for (Table table : root.tables("instrument")) {
            table.allowing("id", "symbol", "count", "tick", "lot");
            Step tick = step(table, "tick");
            Step lot = step(table, "lot");
            int first = table.integer("id", 1, Action.MAX_INSTRUMENT);
            source.noteInstrumentTable(first);
            int count = table.integerOr(1, "count", 1, Action.MAX_INSTRUMENT - first + 1);
            String symbol = table.text("symbol", matching(SYMBOL, "1 to 32 printable ASCII characters, no spaces"));
            for (int id = first; id < first + count; id++) {
                if (symbol == null) {
                    throw table.problem("symbol", "must end in a number when 'count' is above 1");
                }
                if (byId.put(id, new Instrument(id, symbol, tick, lot)) != null) {
                    throw table.problem("another instrument already has the id " + id);
                }
                if (!symbols.add(symbol.toUpperCase(Locale.ROOT))) {
                    throw table.problem("another instrument already has the symbol " + symbol);
                }
                symbol = Symbols.after(symbol);
            }
        }
        return List.copyOf(byId.values());
    }

    private static Step step(Table table, String key) {
        return table.keys().contains(key) ? table.text(key, Step::parse) : Step.ONE;
    }

    private List<Firm> firms() {
        List<Firm> firms = new ArrayList<>();
        var byId = new HashMap<Integer, Firm>();
        var byName = new HashMap<String, Firm>();
        var byFirstAccount = new TreeMap<Integer, Setting.Accounts>();
        for (Table table : root.tables("firm")) {
            Firm firm = firm(table);
            Firm twin = byId.getOrDefault(firm.id(), byName.get(firm.name()));
            if (twin != null) {
                throw table.problem("its id or name is already that of " + twin.name());
            }
            for (AccountRanges.Range range : firm.accounts().ranges()) {
                Map.Entry<Integer, Setting.Accounts> below = byFirstAccount.floorEntry(range.last());
                if (below != null && below.getValue().last() >= range.first()) {
                    throw table.problem(
                            "its accounts overlap those of " + below.getValue().name());
                }
                byFirstAccount.put(range.first(), firm.toAccounts(range));
            }
            byId.put(firm.id(), firm);
            byName.put(firm.name(), firm);
            firms.add(firm);
        }
        return List.copyOf(firms);
    }

    private Firm firm(Table table) {
        table.allowing(
                "id",
                "name",
                "accounts",
                "first_account",
                "last_account",
                "key_digests",
                "read_only_key_digests",
                "market_data_key_digests",
                "clearing_key_digests");
        AccountRanges accounts = accounts(table);
        if (name(table).equals(Credentials.OPERATOR)) {
            throw table.problem("name", "is kept for operators");
        }
        var keys = new EnumMap<KeyRole, List<String>>(KeyRole.class);
        for (KeyRole role : KeyRole.values()) {
            if (role.trades() || table.keys().contains(VenueText.keyOf(role))) {
                keys.put(role, digests(table, VenueText.keyOf(role)));
            }
        }
        return new Firm(table.integer("id", 1, SessionKey.MAX_FIRM), name(table), accounts, keys);
    }

    private static AccountRanges accounts(Table table) {
        if (!table.keys().contains("accounts")) {
            int first = table.integer("first_account", 1, Integer.MAX_VALUE);
            return AccountRanges.of(first, table.integer("last_account", first, Integer.MAX_VALUE));
        }
        if (table.keys().contains("first_account") || table.keys().contains("last_account")) {
            throw table.problem("accounts", "takes the place of 'first_account' and 'last_account'; remove those");
        }
        List<AccountRanges.Range> ranges = table.texts("accounts", VenueParser::range);
        if (ranges.isEmpty() || ranges.size() > MAX_RANGES) {
            throw table.problem("accounts", "must have 1 to " + MAX_RANGES + " ranges");
        }
        return AccountRanges.of(ranges);
    }

    private static AccountRanges.Range range(String text) {
        Matcher ends = RANGE.matcher(text);
        if (ends.matches()) {
            long first = Long.parseLong(ends.group(1));
            long last = ends.group(2) == null ? first : Long.parseLong(ends.group(2));
            if (first >= 1 && first <= last && last <= Integer.MAX_VALUE) {
                return new AccountRanges.Range((int) first, (int) last);
            }
        }
        throw new IllegalArgumentException(
                "'" + text + "' must be an account or a rising range such as 1-500, within 1-" + Integer.MAX_VALUE);
    }

    private List<Revocation> revokedKeys() {
        return root.keys().contains("revoked_keys")
                ? root.texts(
                        "revoked_keys",
                        matching(ID, "the first 16 digits of a key's digest").andThen(Revocation::of))
                : List.of();
    }

    private List<String> digests(Table table, String key) {
        Function<String, String> digest = matching(DIGEST, "a key's SHA-256 in 64 hexadecimal digits, not the key");
        List<String> digests = table.texts(key, digest.andThen(text -> text.toLowerCase(Locale.ROOT)));
        for (String each : digests) {
            // What a script gets when its variable is not set.
            if (each.equals(Firm.digestOf(""))) {
                throw table.problem(key, "has the digest of an empty key");
            }
            if (!keyDigests.add(each)) {
                throw table.problem(key, "has a digest that was already given");
            }
        }
        return digests;
    }

    private Map<Site, Map<Address, Address>> routes() {
        Map<Site, Map<Address, Address>> routes = new EnumMap<>(Site.class);
        Table sites = root.table("routes", "routes");
        for (String site : sites.keys()) {
            Site from = sites.parse(site, site, Site::named);
            Table table = sites.table(site, "routes." + site);
            Map<Address, Address> detours = new HashMap<>();
            for (String target : table.keys()) {
                detours.put(
                        table.parse(target, target, VenueParser::address), table.text(target, VenueParser::address));
            }
            for (Address target : detours.keySet()) {
                if (!listeners.containsKey(target)) {
                    throw table.problem("no node listens on " + target);
                }
                if (target.isLoopback() && !detours.getOrDefault(target, target).isLoopback()) {
                    throw table.problem(
                            target + " is on loopback and so has no TLS; its route must be on loopback too");
                }
            }
            routes.put(from, Map.copyOf(detours));
        }
        return Collections.unmodifiableMap(routes);
    }

    private Tuning tuning() {
        Table table = root.table("tuning", "tuning")
                .allowing(
                        "takeover_timeout_ms",
                        "spin_micros",
                        "id_memory_mb",
                        "journal_segment_mb",
                        "warm_up_seconds",
                        "beat_micros",
                        "recent_history_mb",
                        "far_site");
        Tuning defaults = Tuning.DEFAULT;
        return new Tuning(
                table.integerOr(defaults.takeoverTimeoutMs(), "takeover_timeout_ms", 10, 60_000),
                table.integerOr(defaults.spinMicros(), "spin_micros", 0, 1_000_000),
                table.integerOr(defaults.idMemoryMb(), "id_memory_mb", 16, 1 << 20),
                table.integerOr(defaults.journalSegmentMb(), "journal_segment_mb", 1, 1024),
                table.integerOr(defaults.warmUpSeconds(), "warm_up_seconds", 0, 600),
                table.integerOr(defaults.beatMicros(), "beat_micros", 0, 2000),
                table.integerOr(defaults.recentHistoryMb(), "recent_history_mb", 16, 1 << 30),
                table.keys().contains("far_site")
                        ? new Geography(table.text("far_site", Site::named))
                        : defaults.geography());
    }

    /** Host names have no letter case, and the keys of a routes table lose theirs. */
    private static Address address(String text) {
        Address address = Address.parse(text.toLowerCase(Locale.ROOT));
        if (!HOST.matcher(address.host()).matches()) {
            throw new IllegalArgumentException("'" + address.host() + "' is neither a host name nor an IP address");
        }
        if (ANY_HOST.matcher(address.bareHost()).matches()) {
            throw new IllegalArgumentException("others dial this address too, so it can't be " + address.host());
        }
        return address;
    }

    private static Path absolutePath(String text) {
        Path path = Path.of(text);
        if (!path.isAbsolute()) {
            throw new IllegalArgumentException("'" + text + "' must start with /");
        }
        return path.normalize();
    }

    private static String name(Table table) {
        return table.text("name", matching(NAME, "1 to 64 letters, digits, dots, dashes or underscores"));
    }

    private static Function<String, String> matching(Pattern pattern, String expected) {
        return text -> {
            if (!pattern.matcher(text).matches()) {
                throw new IllegalArgumentException("it must be " + expected);
            }
            return text;
        };
    }
}
