package halyard.admin;

import halyard.orders.Rules;
import halyard.orders.Setting;
import halyard.orders.Sharding;
import halyard.venue.Firm;
import halyard.venue.Instrument;
import halyard.venue.Seed;
import halyard.venue.Step;
import halyard.venue.Venue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads and changes the rules of a running venue, on all its shards at once. Failures are {@link ClusterException}s. */
public final class VenueOperator {
    /** How often a listing may lose its ID to another that is made at the same moment. */
    private static final int LISTING_TRIES = 8;

    private final Venue venue;
    private final Map<Integer, Rules> rulesByShard = new ConcurrentHashMap<>();

    public VenueOperator(Venue venue) {
        this.venue = venue;
    }

    /** A shard's rules as they were when this was first asked since the last change. Throws if the file contradicts them. */
    public Rules rules(int shard) {
        Rules known = rulesByShard.get(shard);
        if (known == null) {
            known = new ShardRules(venue, shard).read();
            new Seed(venue).requireAgreesWith(known.definitions());
            rulesByShard.put(shard, known);
        }
        return known;
    }

    public List<Rules> allRules() {
        onShards(shards(), this::rules);
        return shards().stream().map(this::rules).toList();
    }

    public int shardOf(int instrument) {
        return Sharding.shardOf(instrument, venue.shardCount());
    }

    /** By ID. */
    public List<Instrument> instruments() {
        allRules();
        return shards().stream()
                .flatMap(this::instrumentsOf)
                .sorted(Comparator.comparingInt(Instrument::id))
                .toList();
    }

    /** The venue file's, and then those that only the journal still has. */
    public List<Firm> firms() {
        var byId = new LinkedHashMap<Integer, Firm>();
        venue.firms().forEach(firm -> byId.put(firm.id(), firm));
        for (Rules rules : allRules()) {
            for (Setting.Accounts each : rules.definitions().accounts()) {
                byId.putIfAbsent(each.firm(), new Firm(each.firm(), each.name(), each.first(), each.last(), List.of()));
            }
        }
        return List.copyOf(byId.values());
    }

    /** In any letter case. */
    public Instrument instrument(String symbol) {
        return find(symbol).orElseThrow(() -> new ClusterException("no instrument is listed as " + symbol));
    }

    public Firm firm(String name) {
        Predicate<Firm> named = firm -> firm.name().equalsIgnoreCase(name);
        return venue.firms().stream()
                .filter(named)
                .findFirst()
                .or(() -> firms().stream().filter(named).findFirst())
                .orElseThrow(() -> new ClusterException("the venue has no firm named " + name));
    }

    /** Lists an instrument, or returns it if it is already listed on just these terms. */
    public Instrument list(String symbol, Step tick, Step lot) {
        int shard = homeOf(symbol);
        for (int tries = 0; tries < LISTING_TRIES && find(symbol).isEmpty(); tries++) {
            change(List.of(new Setting.Listing(freeId(shard), symbol, tick.toString(), lot.toString())));
        }
        Instrument listed = instrument(symbol);
        if (!listed.equals(new Instrument(listed.id(), symbol, tick, lot))) {
            throw new ClusterException(
                    listed.symbol() + " is listed already, with tick " + listed.tick() + " and lot " + listed.lot());
        }
        return listed;
    }

    /** Returns once every shard concerned has made the settings final. One shard's failure doesn't stop the others. */
    public void change(List<Setting> settings) {
        var byShard = new TreeMap<Integer, List<Setting>>();
        for (Setting setting : settings) {
            for (int shard : setting.isOfFirm() ? shards() : List.of(shardOf(setting.subject()))) {
                byShard.computeIfAbsent(shard, first -> new ArrayList<>()).add(setting);
            }
        }
        onShards(byShard.keySet(), shard -> {
            rules(shard); // The settings' IDs may be the file's, so it must agree with this shard.
            rulesByShard.remove(shard);
            var rules = new ShardRules(venue, shard);
            rules.change(Objects.requireNonNull(byShard.get(shard)));
            if (settings.stream().anyMatch(Setting::isForGateways)) {
                rules.awaitBackups();
            }
        });
    }

    /** Ends the day on some shards, all at once. {@code onEnded} hears of each on a thread of its own. */
    void endDay(Collection<Integer> shards, BiConsumer<Integer, Setting.DayEnd> onEnded) {
        var ended = ConcurrentHashMap.<Integer>newKeySet();
        List<String> failures = failuresOn(shards, shard -> {
            rules(shard); // A venue file that contradicts the journal may be another venue's.
            onEnded.accept(shard, new ShardRules(venue, shard).endDay());
            ended.add(shard);
        });
        if (!failures.isEmpty()) {
            String left = shards.stream()
                    .filter(shard -> !ended.contains(shard))
                    .map(shard -> " --shard " + shard)
                    .collect(Collectors.joining());
            throw new ClusterException(failures.get(0) + "; to finish, run: halyard end-of-day" + left);
        }
    }

    private Optional<Instrument> find(String symbol) {
        Predicate<Instrument> named = instrument -> instrument.symbol().equalsIgnoreCase(symbol);
        // The likely shard goes first, so that another that is down is no obstacle.
        int likely = venue.instruments().stream()
                .filter(named)
                .map(instrument -> shardOf(instrument.id()))
                .findFirst()
                .orElse(homeOf(symbol));
        return instrumentsOf(likely)
                .filter(named)
                .findFirst()
                .or(() -> instruments().stream().filter(named).findFirst());
    }

    /** A symbol picks its shard, so that one journal decides between two listings of it. */
    private int homeOf(String symbol) {
        return Math.floorMod(symbol.toUpperCase(Locale.ROOT).hashCode(), venue.shardCount());
    }

    private int freeId(int shard) {
        int last = Stream.concat(venue.instruments().stream(), instrumentsOf(shard))
                .mapToInt(Instrument::id)
                .max()
                .orElse(0);
        return last + 1 + Math.floorMod(shard - last, venue.shardCount());
    }

    private Stream<Instrument> instrumentsOf(int shard) {
        return new Seed(venue).instrumentsWith(rules(shard).definitions(), shard).stream();
    }

    List<Integer> shards() {
        return IntStream.range(0, venue.shardCount()).boxed().toList();
    }

    private static void onShards(Collection<Integer> shards, Consumer<Integer> job) {
        List<String> failures = failuresOn(shards, job);
        if (!failures.isEmpty()) {
            String extent = shards.size() == 1
                    ? ""
                    : " (" + failures.size() + " of " + shards.size()
                            + " shards failed; the command is safe to run again)";
            throw new ClusterException(failures.get(0) + extent);
        }
    }

    private static List<String> failuresOn(Collection<Integer> shards, Consumer<Integer> job) {
        List<CompletableFuture<Void>> jobs = shards.stream()
                .map(shard -> CompletableFuture.runAsync(
                        () -> job.accept(shard), task -> new Thread(task, "operator").start()))
                .toList();
        var failures = new ArrayList<String>();
        for (CompletableFuture<Void> each : jobs) {
            try {
                each.join();
            } catch (CompletionException e) {
                failures.add(Objects.requireNonNullElse(e.getCause(), e).getMessage());
            }
        }
        return failures;
    }
}
