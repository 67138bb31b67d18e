package halyard.admin;

import halyard.orders.Definitions;
import halyard.orders.Directory;
import halyard.orders.DirectoryChange;
import halyard.orders.DirectoryFence;
import halyard.orders.Revocation;
import halyard.orders.Setting;
import halyard.venue.DirectoryPlan;
import halyard.venue.Seed;
import halyard.venue.Venue;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads and changes a running venue's {@link Directory}. Failures are {@link ClusterException}s. */
public final class DirectoryOperator {
    private static final int MAX_TRIES = 100;

    private final Venue venue;
    private final Effects effects;

    DirectoryOperator(Venue venue, Effects effects) {
        this.venue = venue;
        this.effects = effects;
    }

    /** Makes the directory say what the venue file does. Returns the plan that did so. */
    public DirectoryPlan apply(boolean restoresKeys) {
        return apply(restoresKeys, () -> venue);
    }

    /** 'key add' changes the file and then the directory, so a file that is read after the directory has all its keys. */
    public DirectoryPlan apply(boolean restoresKeys, Supplier<Venue> fileNow) {
        DirectoryPlan done = change(plan -> {
            if (fileNow.get().fingerprint() != venue.fingerprint()) {
                throw new ClusterException("the venue file has just changed; run the command again");
            }
            return plan.requireNoOldKeys(restoresKeys).follow();
        });
        if (!done.newRevocations().isEmpty()) {
            revoke(done.newRevocations());
        }
        return done;
    }

    /** What {@link #apply} would do now. */
    DirectoryPlan rehearse(boolean restoresKeys) {
        DirectoryPlan plan = planOn(read()).requireNoOldKeys(restoresKeys).follow();
        requireUnusedIds(plan);
        return plan;
    }

    /** Throws what {@link #change} would, for want of a shard or for a file that contradicts the directory. */
    void requireChangeable(UnaryOperator<DirectoryPlan> edit) {
        requireUnusedIds(edit.apply(planOn(read()).requireAgreement()));
    }

    /** Each shard takes them by itself, and one is enough for every gateway in touch with it. Throws unless all have them. */
    public void revoke(Collection<Revocation> revocations) {
        SortedMap<Integer, String> failures = ShardJobs.run(
                shards(),
                shard -> shard(shard)
                        .change(rules ->
                                List.copyOf(rules.definitions().directory().lacking(revocations))));
        if (!failures.isEmpty()) {
            String others = failures.size() < venue.shardCount()
                    ? "; gateways that reach another shard refuse the key already, and will pass that on"
                    : "";
            throw new ClusterException("the shards " + failures.keySet() + " have yet to take the revocation: "
                    + firstOf(failures) + others);
        }
    }

    /** The longest copy that a running replica has, with every revocation. It may lack the latest changes. */
    public Directory glance() {
        var copies = new ConcurrentSkipListMap<Integer, Directory>();
        ShardJobs.run(
                shards(),
                shard -> copies.put(shard, shard(shard).glance().definitions().directory()));
        Directory longest = Directory.longestOf(copies.values().stream());
        copies.values().forEach(copy -> longest.lacking(copy.revocations()).forEach(longest::add));
        return longest;
    }

    /** Returns the plan that shard 0 has made final, once the other shards that have a primary have it too. */
    DirectoryPlan change(UnaryOperator<DirectoryPlan> edit) {
        Directory present = read();
        for (int tries = 0; tries < MAX_TRIES; tries++) {
            DirectoryPlan plan = edit.apply(planOn(present).requireAgreement());
            Set<Integer> homes = requireUnusedIds(plan);
            List<Setting> changes = List.copyOf(plan.result().changesAfter(present.number()));
            if (!changes.isEmpty()) {
                shard(0).change(rules -> changes);
                present = read();
            }
            if (present.beginsWith(plan.result())) {
                long leasesEndNs = System.nanoTime() + Directory.KEY_LEASE_NS;
                spread(present, homes);
                if (changes.stream().anyMatch(DirectoryOperator::addsKey)) {
                    waitUntil(leasesEndNs);
                }
                return plan;
            }
        }
        throw new ClusterException("other commands keep changing the directory");
    }

    private static boolean addsKey(Setting setting) {
        return setting instanceof DirectoryChange change && change.edit() instanceof DirectoryChange.AddKey;
    }

    private static void waitUntil(long endNs) {
        while (System.nanoTime() < endNs) {
            LockSupport.parkNanos(endNs - System.nanoTime());
        }
    }

    private Directory read() {
        return shard(0).read().definitions().directory();
    }

    private DirectoryPlan planOn(Directory present) {
        int era = shard(0).era();
        if (present.isCompleteIn(era)) {
            return new DirectoryPlan(venue, present);
        }
        var copies = new ConcurrentSkipListMap<Integer, ReplicaLink.Reading>();
        SortedMap<Integer, String> failures = ShardJobs.run(shards(), shard -> {
            var fence = new DirectoryFence(era);
            // It changes nothing that anyone can see, so it is none of the command's effects.
            new ShardRules(venue, shard, new Effects())
                    .change(rules -> shard != 0 && rules.definitions().admits(fence) ? List.of(fence) : List.of());
            copies.put(shard, shard(shard).reading());
        });
        if (!failures.isEmpty()) {
            throw new ClusterException(
                    "shard 0 is new or was resumed, so it first needs every shard's copy of the directory: "
                            + firstOf(failures));
        }
        List<ReplicaLink.Reading> readings = List.copyOf(copies.values());
        List<Definitions> journals =
                readings.stream().map(each -> each.rules().definitions()).toList();
        return DirectoryPlan.completing(
                venue, journals, shard -> readings.get(shard).lastRetiredInstrument(), era);
    }

    /** A new symbol must not get the book of one that release 0.1.0 delisted. Returns the shards that get listings. */
    private Set<Integer> requireUnusedIds(DirectoryPlan plan) {
        Map<Integer, Setting.Listing> lowestByShard = plan.changes().stream()
                .map(DirectoryChange::edit)
                .filter(DirectoryChange.Listed.class::isInstance)
                .map(DirectoryChange.Listed.class::cast)
                .collect(Collectors.toMap(
                        DirectoryChange.Listed::shard,
                        DirectoryChange.Listed::listing,
                        (one, other) -> one.instrument() < other.instrument() ? one : other));
        lowestByShard.forEach((shard, lowest) -> {
            if (lowest.instrument() <= shard(shard).reading().lastRetiredInstrument()) {
                throw new ClusterException(
                        "a delisted instrument may have used the ID of " + lowest.symbol() + "; give it a higher one");
            }
        });
        return new HashSet<>(lowestByShard.keySet());
    }

    /** Gateways carry it to a shard that is away, once that is back. Only the homes of new listings are waited for. */
    private void spread(Directory directory, Set<Integer> homes) {
        SortedMap<Integer, String> failures = ShardJobs.run(shards(), shard -> {
            if (homes.contains(shard) || shard(shard).hasPrimary()) {
                shard(shard).change(rules -> new Seed(venue).missingFrom(rules.definitions(), shard, directory));
            }
        });
        failures.keySet().retainAll(homes);
        if (!failures.isEmpty()) {
            throw new ClusterException(firstOf(failures));
        }
    }

    private static String firstOf(SortedMap<Integer, String> failures) {
        return failures.values().iterator().next();
    }

    private ShardRules shard(int shard) {
        return new ShardRules(venue, shard, effects);
    }

    private List<Integer> shards() {
        return IntStream.range(0, venue.shardCount()).boxed().toList();
    }
}
