package halyard.admin;

import halyard.orders.Directory;
import halyard.orders.MarketControl;
import halyard.orders.MarketStatus;
import halyard.orders.Notice;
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
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and changes the rules of a running venue, on all its shards at once. Failures are {@link ClusterException}s. */
public final class VenueOperator {
    static final String SAFE_TO_RERUN = "the command is safe to run again";

    private final Venue venue;
    private final Map<Integer, Rules> rulesByShard = new ConcurrentHashMap<>();
    private final Effects effects = new Effects();

    public VenueOperator(Venue venue) {
        this.venue = venue;
    }

    Effects effects() {
        return effects;
    }

    /** A shard's rules as they were when this was first asked since the last change. Throws if the file contradicts them. */
    public Rules rules(int shard) {
        Rules known = rulesByShard.get(shard);
        if (known == null) {
            known = agreeing(shard(shard).read());
            rulesByShard.put(shard, known);
        }
        return known;
    }

    public List<Rules> allRules() {
        SortedMap<Integer, String> failures = ShardJobs.run(shards(), this::rules);
        if (!failures.isEmpty()) {
            throw new ClusterException(failures.values().iterator().next());
        }
        return shards().stream().map(this::rules).toList();
    }

    /** Of those shards that answer. Throws if none does. */
    private Map<Integer, Rules> rulesInReach(Collection<Integer> shards) {
        SortedMap<Integer, String> failures = ShardJobs.run(shards, this::rules);
        if (failures.size() == shards.size()) {
            throw new ClusterException(failures.values().iterator().next());
        }
        return shards.stream()
                .filter(shard -> !failures.containsKey(shard))
                .collect(Collectors.toMap(shard -> shard, this::rules));
    }

    /** Tries a setting for some instruments, or with null for all, on the rules of each shard in reach. */
    void rehearse(@Nullable List<Instrument> some, BiConsumer<Instrument, Rules> trial) {
        List<Integer> shards = some == null
                ? shards()
                : some.stream().map(each -> shardOf(each.id())).distinct().toList();
        rulesInReach(shards)
                .forEach((shard, rules) -> (some == null ? instrumentsOf(shard, rules) : some.stream())
                        .filter(each -> shardOf(each.id()) == shard)
                        .forEach(each -> trial.accept(each, rules)));
    }

    public DirectoryOperator directory() {
        return new DirectoryOperator(venue, effects);
    }

    /** Whether every engine's machine says that nothing listens there. One that doesn't answer may be running. */
    boolean isStopped() {
        return ReplicaLink.probeAll(venue, venue.credentials().ofOperator()).stream()
                .flatMap(shard -> shard.replicas().stream())
                .allMatch(replica -> replica.note().equals(ReplicaLink.NOT_LISTENING));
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

    /** As the directory has them, and those that only the venue file has. */
    public List<Firm> firms() {
        return firmsWith(allRules());
    }

    /** The same while some shards don't answer, since every shard is told of every firm. */
    List<Firm> firmsInReach() {
        return firmsWith(rulesInReach(shards()).values());
    }

    /** An account that a firm has lost is still its own, and only the operator can end the orders there. */
    Firm ownerOf(int account) {
        Collection<Rules> journals = rulesInReach(shards()).values();
        int recorded = Directory.longestOf(
                        journals.stream().map(rules -> rules.definitions().directory()))
                .firmOf(account);
        return firmsWith(journals).stream()
                .filter(firm -> recorded == 0 ? firm.owns(account) : firm.id() == recorded)
                .findAny()
                .orElseThrow(() -> new ClusterException("no firm has account " + account));
    }

    private List<Firm> firmsWith(Collection<Rules> journals) {
        var byId = new LinkedHashMap<Integer, Firm>();
        venue.firms().forEach(firm -> byId.put(firm.id(), firm));
        Firm.allIn(Directory.longestOf(
                        journals.stream().map(rules -> rules.definitions().directory())))
                .forEach(firm -> byId.put(firm.id(), firm));
        return List.copyOf(byId.values());
    }

    /** In any letter case. One that the file has needs no shard in reach: reading its rules holds the file against them. */
    public Instrument instrument(String symbol) {
        return find(symbol).orElseThrow(() -> notListed(symbol));
    }

    /** The same for several. One that only a shard out of reach may have is left out, and {@code onUnknown} hears why. */
    List<Instrument> instruments(List<String> symbols, Consumer<ClusterException> onUnknown) {
        var found = new ArrayList<Instrument>();
        for (String symbol : symbols) {
            Optional<Instrument> listed;
            try {
                listed = find(symbol);
            } catch (ClusterException e) {
                onUnknown.accept(new ClusterException(symbol + " can't be looked up: " + e.getMessage()));
                continue;
            }
            found.add(listed.orElseThrow(() -> notListed(symbol)));
        }
        return found;
    }

    private static ClusterException notListed(String symbol) {
        return new ClusterException("no instrument is listed as " + symbol);
    }

    /** Whether only the venue file has it, though its shard has been seeded. Then no gateway's file has had it yet. */
    boolean isUnlisted(Instrument instrument) {
        return isUnlisted(instrument, rules(shardOf(instrument.id())));
    }

    /** In any letter case, unless that leaves a choice. */
    public Firm firm(String name) {
        Predicate<Firm> exact = firm -> firm.name().equals(name);
        return venue.firms().stream().filter(exact).findAny().orElseGet(() -> {
            List<Firm> alike = firmsInReach().stream()
                    .filter(firm -> firm.name().equalsIgnoreCase(name))
                    .toList();
            if (alike.size() == 1) {
                return alike.get(0);
            }
            return alike.stream()
                    .filter(exact)
                    .findAny()
                    .orElseThrow(() -> new ClusterException("the venue has no firm named " + name
                            + alike.stream()
                                    .map(firm -> "; it has " + firm.name())
                                    .collect(Collectors.joining())));
        });
    }

    /** Lists an instrument, or returns it if it is already listed on just these terms. It keeps an ID that the file gives it. */
    public Instrument list(String symbol, Step tick, Step lot) {
        Optional<Instrument> inFile = venue.instruments().stream()
                .filter(each -> each.symbol().equalsIgnoreCase(symbol))
                .findAny();
        Directory result = directory()
                .change(plan -> {
                    Setting.Listing known = plan.result().listingOf(symbol);
                    if (known != null) {
                        requireNotDelisted(Instrument.of(known));
                        return plan.list(withTerms(Instrument.of(known), symbol, tick, lot, " is listed"));
                    }
                    Instrument wanted = inFile.orElseGet(
                            () -> new Instrument(freeId(homeOf(symbol), plan.result()), symbol, tick, lot));
                    return plan.list(withTerms(wanted, symbol, tick, lot, " is in the venue file"));
                })
                .result();
        rulesByShard.clear();
        return Instrument.of(Objects.requireNonNull(result.listingOf(symbol)));
    }

    private void requireNotDelisted(Instrument known) {
        if (markets(List.of(known)).values().stream().anyMatch(MarketStatus::isDelisted)) {
            throw new ClusterException(known.symbol() + " was delisted, and its symbol stays taken");
        }
    }

    private static Setting.Listing withTerms(Instrument known, String symbol, Step tick, Step lot, String where) {
        if (!known.equals(new Instrument(known.id(), symbol, tick, lot))) {
            throw new ClusterException(
                    known.symbol() + where + " already, with tick " + known.tick() + " and lot " + known.lot());
        }
        return known.toListing();
    }

    /** Returns once every shard concerned has made the settings final. */
    public void change(List<Setting> settings) {
        var byShard = new TreeMap<Integer, List<Setting>>();
        for (Setting setting : settings) {
            for (int shard : setting.isOfFirm() ? shards() : List.of(shardOf(setting.subject()))) {
                byShard.computeIfAbsent(shard, first -> new ArrayList<>()).add(setting);
            }
        }
        change(byShard.keySet(), (shard, rules) -> byShard.getOrDefault(shard, List.of()));
    }

    /**
     * Gives instruments their settings, and first lists any that only the file has. Returns all that was journaled. If
     * one can't be listed, it throws once the others obey.
     */
    List<Setting> changeEach(
            List<Instrument> instruments,
            BiFunction<List<Instrument>, Rules, List<Setting>> firstOnShard,
            BiFunction<Instrument, Rules, List<Setting>> settingsFor) {
        Map<Integer, List<Instrument>> byShard =
                instruments.stream().distinct().collect(Collectors.groupingBy(each -> shardOf(each.id())));
        var unlistable = new ConcurrentSkipListMap<String, String>();
        List<Setting> journaled = change(byShard.keySet(), (shard, rules) -> {
            var settings = new ArrayList<>(firstOnShard.apply(listedOn(shard, rules), rules));
            for (Instrument each : byShard.getOrDefault(shard, List.of())) {
                try {
                    if (isUnlisted(each, rules)) {
                        directory().change(plan -> plan.reserve(each.toListing()));
                        settings.add(each.toListing());
                    }
                    unlistable.remove(each.symbol());
                } catch (ClusterException e) {
                    unlistable.put(each.symbol(), String.valueOf(e.getMessage()));
                    continue;
                }
                settings.addAll(settingsFor.apply(each, rules));
            }
            return settings;
        });
        for (Setting setting : journaled) {
            if (setting instanceof Setting.Listing listing) {
                directory().change(plan -> plan.list(listing));
            }
        }
        if (!unlistable.isEmpty()) {
            throw new ClusterException(unlistable.firstEntry().getValue() + " (not listed or changed: "
                    + String.join(", ", unlistable.keySet()) + "; any other instruments obey)");
        }
        return List.copyOf(journaled);
    }

    /** Lists those that only the file has. A control for an ID that is still free would fall to whichever symbol takes it. */
    void listFirst(List<Instrument> instruments) {
        List<Instrument> unlisted =
                instruments.stream().filter(this::isUnlisted).toList();
        if (!unlisted.isEmpty()) {
            changeEach(unlisted, (listed, rules) -> List.of(), (each, rules) -> List.of());
        }
    }

    /** Gives each shard the settings that a plan makes of its {@link #listedOn instruments} and rules. Returns them all. */
    List<Setting> changeAll(BiFunction<List<Instrument>, Rules, List<Setting>> plan) {
        return change(shards(), (shard, rules) -> plan.apply(listedOn(shard, rules), rules));
    }

    /** A shard's instruments, but for those that only the file has. */
    List<Instrument> listedOn(int shard, Rules rules) {
        return instrumentsOf(shard, rules)
                .filter(each -> !isUnlisted(each, rules))
                .toList();
    }

    /** Returns once every shard concerned has made them final. */
    public void journal(List<? extends MarketControl> controls) {
        giveToShards(controls, ShardRules::journal);
    }

    /** The same for a limit or a block, which a shard declines if it has no room. */
    void restrict(MarketControl control) {
        giveToShards(List.of(control), (shard, controls) -> {
            var history = new ShardHistory(shard);
            if (control instanceof MarketControl.LimitRisk row && row.limit() != null) {
                new DayPositions(history).restore(row.firm());
            }
            if (history.journalAndRead(
                            control, event -> event.control instanceof Notice.Declined declined ? declined : null)
                    .isPresent()) {
                throw new ClusterException("shard " + shard.shard() + " has all the limits or blocks that it takes");
            }
        });
    }

    private void giveToShards(
            List<? extends MarketControl> controls, BiConsumer<ShardRules, List<MarketControl>> giver) {
        Map<Integer, List<MarketControl>> byShard = new TreeMap<>();
        for (MarketControl control : controls) {
            int instrument = control instanceof MarketControl.OfInstrument named
                    ? named.instrument()
                    : control instanceof MarketControl.LimitRisk row ? row.instrument() : MarketControl.EVERY;
            for (int shard : instrument == MarketControl.EVERY ? shards() : List.of(shardOf(instrument))) {
                byShard.computeIfAbsent(shard, first -> new ArrayList<>()).add(control);
            }
        }
        changeShards(byShard.keySet(), shard -> {
            rules(shard); // It throws if the venue file means other instruments by these IDs.
            giver.accept(shard(shard), byShard.getOrDefault(shard, List.of()));
        });
    }

    /** By instrument. */
    public Map<Integer, MarketStatus> markets(List<Instrument> instruments) {
        Map<Integer, List<Integer>> byShard =
                instruments.stream().map(Instrument::id).distinct().collect(Collectors.groupingBy(this::shardOf));
        return byShard.entrySet().stream()
                .flatMap(each -> shard(each.getKey()).markets(each.getValue()).stream())
                .collect(Collectors.toMap(MarketStatus::instrument, status -> status));
    }

    /** Ends the day on some shards, all at once. {@code onEnded} hears of each on a thread of its own. Returns the failures. */
    SortedMap<Integer, String> endDay(Collection<Integer> shards, BiConsumer<Integer, Setting.DayEnd> onEnded) {
        return ShardJobs.run(shards, shard -> onEnded.accept(shard, shard(shard).endDay()));
    }

    /** Each shard is read and changed by itself, so that those in reach obey at once. */
    private List<Setting> change(Collection<Integer> shards, BiFunction<Integer, Rules, List<Setting>> plan) {
        var journaled = new ConcurrentLinkedQueue<Setting>();
        changeShards(
                shards, shard -> journaled.addAll(shard(shard).change(rules -> plan.apply(shard, agreeing(rules)))));
        return List.copyOf(journaled);
    }

    /** Those in reach obey at once. If any fails, it throws. */
    void changeShards(Collection<Integer> shards, Consumer<Integer> change) {
        SortedMap<Integer, String> failures = ShardJobs.run(shards, shard -> {
            change.accept(shard);
            rulesByShard.remove(shard);
        });
        if (!failures.isEmpty()) {
            String others = failures.size() < shards.size() ? ", and the others obey" : "";
            String extent =
                    " (%d of %d shards failed%s; %s)".formatted(failures.size(), shards.size(), others, SAFE_TO_RERUN);
            throw new ClusterException(failures.values().iterator().next() + (shards.size() == 1 ? "" : extent));
        }
    }

    private Rules agreeing(Rules rules) {
        new Seed(venue).requireAgreesWith(rules.definitions());
        new Seed(venue).requireAgreesWith(rules.definitions().directory());
        return rules;
    }

    /** Before the first seed, the file is all that there is. */
    private static boolean isUnlisted(Instrument instrument, Rules rules) {
        return rules.definitions().isSeeded() && rules.definitions().listingOf(instrument.id()) == null;
    }

    private Optional<Instrument> find(String symbol) {
        Predicate<Instrument> named = instrument -> instrument.symbol().equalsIgnoreCase(symbol);
        // The likely places go first, so that a shard that is down is no obstacle.
        return venue.instruments().stream()
                .filter(named)
                .findFirst()
                .or(() -> instrumentsOf(homeOf(symbol)).filter(named).findFirst())
                .or(() -> instruments().stream().filter(named).findFirst());
    }

    /** It spreads new listings over the shards. */
    private int homeOf(String symbol) {
        return Math.floorMod(symbol.toUpperCase(Locale.ROOT).hashCode(), venue.shardCount());
    }

    /** It passes over IDs that an earlier release gave orders, a halt or limits, and never listed. */
    private int freeId(int shard, Directory directory) {
        ReplicaLink.Reading home = shard(shard).reading();
        int last = IntStream.concat(
                        venue.instruments().stream().mapToInt(Instrument::id),
                        directory.listings().stream().mapToInt(Setting::subject))
                .reduce(home.lastRetiredInstrument(), Math::max);
        int id = last + 1 + Math.floorMod(shard - last, venue.shardCount());
        while (home.rules().restricts(id)) {
            id += venue.shardCount();
        }
        return id;
    }

    Stream<Instrument> instrumentsOf(int shard) {
        return instrumentsOf(shard, rules(shard));
    }

    private Stream<Instrument> instrumentsOf(int shard, Rules rules) {
        return new Seed(venue).instrumentsWith(rules.definitions(), shard).stream();
    }

    ShardRules shard(int shard) {
        return new ShardRules(venue, shard, effects);
    }

    List<Integer> shards() {
        return IntStream.range(0, venue.shardCount()).boxed().toList();
    }
}
