package halyard.venue;

import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.Identity;
import halyard.runtime.Role;
import halyard.runtime.Roster;
import halyard.runtime.Roster.Callee;
import halyard.runtime.Security;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The venue file's list of who belongs, and the way to the files that prove it. Two are equal if they list the same. A
 * venue that lists nobody gives {@link Security#NONE}, which works only on loopback. Safe from any thread.
 */
public final class Credentials {
    public static final String OPERATOR = "operator";

    static final Credentials NONE = new Credentials(Map.of(), new VenueFolder(Path.of("")), null);

    private final Map<String, String> digests;
    private final VenueFolder folder;
    private final @Nullable Venue layout;
    private final Map<String, Security> loaded = new HashMap<>();
    private @Nullable Security client;
    private volatile Credentials latest = this;

    /** The digests are by name in lower case. The layout is the rest of the venue. */
    Credentials(Map<String, String> digests, VenueFolder folder, @Nullable Venue layout) {
        this.digests = new TreeMap<>(digests);
        this.folder = folder;
        this.layout = layout;
    }

    public boolean isEmpty() {
        return digests.isEmpty();
    }

    /** Throws {@link IllegalArgumentException}, with the remedy, unless the node's file fits the venue file. */
    public Security ofNode(String name) {
        return isEmpty() ? Security.NONE : load(name);
    }

    /** Uses the first operator's file that this machine has. */
    public Security ofOperator() {
        if (isEmpty()) {
            return Security.NONE;
        }
        return load(digests.keySet().stream()
                .filter(name -> isOperator(name) && Files.exists(folder.credentialsOf(name)))
                .findFirst()
                .orElse(OPERATOR));
    }

    /** For a question that any member may ask. Uses an operator's file if this machine has one, and else a node's. */
    public Security ofAnyMember() {
        return digests.keySet().stream()
                .map(this::asSpelt)
                .filter(name -> Files.isReadable(folder.credentialsOf(name)))
                .max(Comparator.comparing(Credentials::isOperator))
                .map(this::load)
                .orElseGet(this::ofOperator);
    }

    /** A node's file is named as the venue file spells the node. */
    private String asSpelt(String name) {
        return Stream.concat(
                        layout().engines().stream().map(EngineNode::name),
                        layout().clientNodes().stream().map(ClientNode::name))
                .filter(name::equalsIgnoreCase)
                .findAny()
                .orElse(name);
    }

    public synchronized Security ofClient() {
        if (client == null) {
            boolean isLocal = isEmpty()
                    || layout().clientNodes().stream()
                            .allMatch(node -> node.address().isLoopback());
            Path file = folder.authorityCertificate();
            client = isEmpty() || (isLocal && !Files.exists(file)) ? Security.NONE : Security.ofClient(file);
        }
        return client;
    }

    /** Whether both list the same credentials for a member. */
    public boolean agreesWith(Credentials other, String name) {
        return digestOf(name).equals(other.digestOf(name));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Credentials that && digests.equals(that.digests);
    }

    @Override
    public int hashCode() {
        return digests.hashCode();
    }

    static boolean isOperator(String name) {
        return name.equals(OPERATOR) || name.startsWith(OPERATOR + "-");
    }

    /**
     * The line that heads a member's file. A node refuses a file with another, so a machine that takes a dead one's
     * place can't reuse its credentials, and the dead one is shut out if it comes back.
     */
    static String heading(String name, List<Address> addresses) {
        var places = new TreeSet<String>();
        addresses.stream().limit(1).forEach(main -> places.add(main.toString()));
        addresses.stream()
                .map(Address::host)
                .filter(host -> !host.equals(addresses.get(0).host()))
                .forEach(places::add);
        return "Halyard credentials of " + name + (places.isEmpty() ? "" : " at " + String.join(" and ", places));
    }

    /** A node's own address first, then those of its services. Empty for any other name. */
    static List<Address> addressesOf(Venue venue, String name) {
        List<Address> addresses = new ArrayList<>();
        venue.engines().stream().filter(node -> node.name().equals(name)).forEach(node -> {
            addresses.add(node.address());
            addresses.addAll(node.services().values());
        });
        venue.clientNodes().stream().filter(node -> node.name().equals(name)).forEach(node -> {
            addresses.add(node.address());
            addresses.addAll(node.services().values());
        });
        venue.marketData().nodes().stream()
                .filter(node -> node.name().equals(name))
                .flatMap(node -> Stream.ofNullable(node.relay()))
                .forEach(addresses::add);
        return addresses;
    }

    Map<String, String> digests() {
        return digests;
    }

    /** What was loaded from these credentials now goes by a later venue file. */
    synchronized void follow(Credentials later) {
        latest = later;
        loaded.forEach((name, security) -> security.update(rosterFor(name)));
    }

    /** The layout that the rosters go by. Without credentials there are none, and a process keeps to its first. */
    Venue followedLayoutOr(Venue first) {
        return isEmpty() ? first : latest.layout();
    }

    private synchronized Security load(String name) {
        return loaded.computeIfAbsent(name, absent -> Security.ofMember(identityOf(name), rosterFor(name)));
    }

    private Identity identityOf(String name) {
        Path file = folder.credentialsOf(name);
        String remedy =
                "; copy it from where it was made, or make a new one there with 'halyard credentials " + name + "'";
        if (!Files.exists(file)) {
            throw new IllegalArgumentException(file + " is missing" + remedy);
        }
        String pem = VenueFolder.readSecret(file);
        Identity identity;
        try {
            identity = Identity.parse(pem);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(file + " can't be used: " + e.getMessage() + remedy, e);
        }
        if (!identity.digest().equals(digestOf(name))) {
            throw new IllegalArgumentException(file + " is not the one that the venue file lists" + remedy);
        }
        String heading = heading(name, addressesOf(layout(), name));
        if (pem.lines().noneMatch(line -> line.endsWith(heading))) {
            throw new IllegalArgumentException(name + " has moved since " + file
                    + " was made; make a new one with 'halyard credentials " + name + "'");
        }
        return identity;
    }

    /** A process dials the addresses that it started with. Those lead to wherever the same replica is now. */
    private Roster rosterFor(String name) {
        Venue now = latest.layout();
        Map<String, Set<Role>> roles = new HashMap<>();
        latest.digests.keySet().stream()
                .filter(Credentials::isOperator)
                .forEach(operator -> roles.put(latest.digestOf(operator), Set.of(Role.OPERATOR)));
        now.gateways().forEach(node -> roles.put(latest.digestOf(node.name()), Set.of(Role.GATEWAY)));
        now.marketData().nodes().forEach(node -> roles.put(latest.digestOf(node.name()), Set.of(Role.FEED)));
        now.engines().forEach(node -> roles.put(latest.digestOf(node.name()), Set.of(Role.ENGINE)));
        roles.remove("");

        Site home = siteOf(name);
        Map<Address, Callee> callees = new HashMap<>();
        for (Venue known : List.of(now, layout())) {
            for (EngineNode engine : now.engines()) {
                String digest = latest.digestOf(engine.name());
                for (int shard : engine.shards()) {
                    Address was = known.replicaAddress(shard, engine.site());
                    Address is = engine.addressOf(shard);
                    callees.put(was, new Callee(is, digest, is.isLoopback()));
                    if (home != null) {
                        callees.put(known.route(home, was), new Callee(now.route(home, is), digest, is.isLoopback()));
                    }
                }
            }
        }
        for (FeedNode feed : now.marketData().nodes()) {
            Address relay = feed.relay();
            if (relay != null) {
                callees.put(relay, new Callee(relay, latest.digestOf(feed.name()), relay.isLoopback()));
            }
        }
        Map<String, String> names = new HashMap<>();
        latest.digests.forEach((member, digest) -> names.put(digest, member));
        return new Roster(Map.copyOf(roles), Map.copyOf(callees), Map.copyOf(names));
    }

    private @Nullable Site siteOf(String name) {
        return Stream.concat(
                        layout().engines().stream()
                                .filter(node -> node.name().equals(name))
                                .map(EngineNode::site),
                        layout().clientNodes().stream()
                                .filter(node -> node.name().equals(name))
                                .map(ClientNode::site))
                .findAny()
                .orElse(null);
    }

    private String digestOf(String name) {
        return digests.getOrDefault(name.toLowerCase(Locale.ROOT), "");
    }

    private Venue layout() {
        return Objects.requireNonNull(layout);
    }
}
