package halyard.gateway.directory;

import halyard.gateway.base.ByShard;
import halyard.gateway.base.Context;
import halyard.gateway.uplink.ReplicaRequests;
import halyard.orders.Definitions;
import halyard.orders.Directory;
import halyard.orders.DirectoryChange;
import halyard.orders.DirectoryFence;
import halyard.orders.Setting;
import halyard.venue.DirectoryPlan;
import halyard.venue.InvalidVenueException;
import halyard.venue.Seed;
import halyard.venue.Venue;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows the shards' copies of the directory: it obeys the longest, and carries to each primary what that one lacks. */
public final class DirectoryCopies {
    private static final int DEFINITIONS_AN_OFFER = 4096;
    private static final long OFFER_INTERVAL_NS = 50_000_000;

    /**
     * How long a starting gateway's clients wait for the listings of a shard that may yet answer. A logon may then be held
     * for 200 ms more, and both must fit in the shortest grace period.
     */
    public static final long PATIENCE_NS = 250_000_000;

    /** The same for a logon that may end a grace period. A primary allows 150 ms for its news. */
    private static final long BRIEF_PATIENCE_NS = 50_000_000;

    /** How long keys are trusted with no news. Clients have this long to fetch their last reports from a site that is cut off. */
    private static final long TRUST_NS = 5_000_000_000L;

    private static final long NEVER = Long.MAX_VALUE;

    /** Both only grow, so the journal goes on having all of the directory's first so many changes. */
    private record Agreement(Definitions journal, Directory directory, int changes) {}

    public final Logins logins;
    public final Instruments instruments;
    public final ByShard<ShardRules> shards;

    private final @Nullable Agreement[] agreements;
    private final Context context;

    private Venue file;
    private Directory longest = new Directory();

    /** What shard 0 is being offered, while it is new or has been resumed. */
    private @Nullable Directory completed;

    private long firstHeardNs = NEVER;
    private long offerNs;
    private long informedNs;
    private boolean isInTouch;
    private boolean mayDiffer = true;
    private boolean isFileRefused;

    public DirectoryCopies(Context context, Logins logins, Instruments instruments, ByShard<ShardRules> shards) {
        this.context = context;
        this.logins = logins;
        this.instruments = instruments;
        this.shards = shards;
        agreements = new Agreement[shards.size()];
        file = context.venue();
        logins.revoke(file.revokedKeys());
    }

    /** Once the directory is in force, a venue file counts only for the keys that it revokes. */
    public void onFile(Venue changed) {
        if (longest.isInForce()
                && !(changed.firms().equals(file.firms())
                        && changed.instruments().equals(file.instruments()))) {
            context.loop().log("goes by the directory for firms and instruments, which 'halyard venue apply' changes");
        }
        file = changed;
        completed = null;
        isFileRefused = false;
        mayDiffer = true;
        logins.revoke(changed.revokedKeys());
    }

    /** A shard has told its definitions, or has been forgotten. */
    public void onNews() {
        firstHeardNs = Math.min(firstHeardNs, context.clock().nowNs());
        copies().forEach(copy -> logins.revoke(copy.revocations()));
        longest = Directory.longestOf(copies());
        logins.follow(
                longest,
                shards.stream().mapToLong(shard -> shard.replicas.era()).sum());
        mayDiffer = true;
    }

    /** Whether a client that is told the instruments now would miss none but those of a shard that is away. */
    public boolean hasListingsToTell() {
        return hasHeardAllWithin(PATIENCE_NS);
    }

    /** Whether a session may open, though it should not be told the instruments yet. */
    public boolean hasHeardPromptShards() {
        return hasHeardAllWithin(BRIEF_PATIENCE_NS);
    }

    private boolean hasHeardAllWithin(long patienceNs) {
        boolean hasWaited = firstHeardNs != NEVER && context.clock().since(firstHeardNs) > patienceNs;
        return shards.stream().anyMatch(shard -> shard.isOpen())
                && shards.stream().allMatch(shard -> shard.isOpen() || (shard.replicas.primary() == null && hasWaited));
    }

    public boolean isDelisted(int instrument) {
        return shards.withInstrument(instrument).definitions.isDelisted(instrument);
    }

    /** Whether it is in touch, and has heard the shard list all that the directory gives it. To deny a name takes {@link FreshNames}. */
    public boolean knowsListingsOf(ShardRules shard) {
        return shard.areCurrent()
                && shard.isOpen()
                && shard.definitions.listingCount() >= longest.listingCountOn(shard.index);
    }

    public boolean isInTouchWithAll() {
        return shards.stream().allMatch(this::knowsListingsOf);
    }

    Directory longest() {
        return longest;
    }

    public void work() {
        boolean hearsAny = false;
        for (int i = 0; i < shards.size(); i++) {
            ShardRules shard = shards.get(i);
            hearsAny |= shard.areCurrent();

            shard.replicas.setBarsLookups(logins.areStale());
        }
        if (isInTouch && !hearsAny) {
            logins.lease.end();
        }
        isInTouch = hearsAny;

        if (context.isFirst()) {
            informedNs = isInTouch ? context.clock().nowNs() : informedNs;
            logins.setStale(context.clock().since(informedNs) > TRUST_NS);
        }
        if (mayDiffer && hearsAny && !logins.isOfFeedNode() && context.clock().nowNs() >= offerNs) {
            offerNs = context.clock().nowNs() + OFFER_INTERVAL_NS;
            mayDiffer = carry();
        }
    }

    /** Returns whether any shard may still lack something. */
    private boolean carry() {
        List<ShardRules> inTouch =
                shards.stream().filter(ShardRules::areCurrent).toList();
        // Shard 0's counts while it is away too, since it may be the only one with the latest changes.
        Directory source = Directory.longestOf(
                Stream.concat(inTouch.stream(), Stream.of(shards.get(0))).map(shard -> shard.directory()));
        var fence = new DirectoryFence(Math.max(shards.get(0).replicas.era(), source.fencedEra()));
        boolean hearsAll = inTouch.size() == shards.size() && inTouch.stream().noneMatch(shard -> lacks(shard, fence));
        completed = hearsAll ? completed : null;
        boolean lacking = !hearsAll;
        for (ShardRules shard : inTouch) {
            var missing = new ArrayList<Setting>(shard.directory().lacking(logins.revocations()));
            List<Setting> changes = missingFrom(shard, source);
            if (lacks(shard, fence) || (shard.index != 0 && !changes.isEmpty())) {
                missing.add(fence);
            }
            missing.addAll(changes);
            if (shard.index == 0 && hearsAll && missing.isEmpty()) {
                missing.addAll(completion());
            }
            offer(shard, missing);
            lacking |= !missing.isEmpty();
        }
        return lacking;
    }

    /** Comparing all listings holds up the worker's acks for a millisecond, and is asked for all the time while a shard is away. */
    private List<Setting> missingFrom(ShardRules shard, Directory source) {
        var agreement = new Agreement(shard.definitions, source, source.number());
        if (agreement.equals(agreements[shard.index])) {
            return List.of();
        }
        List<Setting> missing = new Seed(file).missingFrom(shard.definitions, shard.index, source);
        agreements[shard.index] = missing.isEmpty() ? agreement : null;
        return missing;
    }

    private static boolean lacks(ShardRules shard, DirectoryFence fence) {
        return shard.index != 0 && shard.definitions.admits(fence);
    }

    /** See {@link DirectoryPlan#completing}. Of gateways whose files differ, shard 0 takes the first. */
    private List<DirectoryChange> completion() {
        Directory copy = shards.get(0).directory();
        if (copy.isCompleteIn(shards.get(0).replicas.era()) || (isFileRefused && !copy.isInForce())) {
            completed = null;
            return List.of();
        }
        try {
            if (completed == null || !completed.beginsWith(copy)) {
                List<Definitions> journals =
                        shards.stream().map(shard -> shard.definitions).toList();
                completed = DirectoryPlan.completing(
                                file,
                                journals,
                                shard -> shards.get(shard).lastRetiredInstrument(),
                                shards.get(0).replicas.era())
                        .result();
            }
            return completed.changesAfter(copy.number());
        } catch (InvalidVenueException e) {
            isFileRefused = true;
            context.loop().log("can't begin the directory from its venue file: " + e.getMessage());
            return List.of();
        }
    }

    private void offer(ShardRules shard, List<Setting> missing) {
        ReplicaRequests primary = Objects.requireNonNull(shard.replicas.primary()).requests;
        if (!missing.isEmpty() && primary.backlog() <= context.settings().replicaBacklogBytes()) {
            primary.define(Setting.encode(missing.subList(0, Math.min(missing.size(), DEFINITIONS_AN_OFFER))));
        }
    }

    private Stream<Directory> copies() {
        return shards.stream().map(shard -> shard.directory());
    }
}
