package halyard.gateway.directory;

import halyard.gateway.base.Context;
import halyard.gateway.session.Shard;
import halyard.gateway.uplink.ReplicaRequests;
import halyard.orders.Definitions;
import halyard.orders.Directory;
import halyard.orders.DirectoryChange;
import halyard.orders.DirectoryFence;
import halyard.orders.Setting;
import halyard.venue.DirectoryPlan;
import halyard.venue.Firm;
import halyard.venue.InvalidVenueException;
import halyard.venue.Seed;
import halyard.venue.Venue;
import java.util.ArrayList;
import java.util.Arrays;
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

    private final @Nullable Agreement[] agreements;
    private final Context context;
    private final Logins logins;
    private final Shard[] shards;
    private final List<KeyLeaseRenewal> renewals = new ArrayList<>();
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

    public DirectoryCopies(Context context, Logins logins, Shard[] shards) {
        this.context = context;
        this.logins = logins;
        this.shards = shards;
        agreements = new Agreement[shards.length];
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
        logins.follow(longest, Arrays.stream(shards).mapToLong(Shard::era).sum());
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
        return Arrays.stream(shards).anyMatch(shard -> shard.rules.isOpen())
                && Arrays.stream(shards)
                        .allMatch(shard -> shard.rules.isOpen() || (shard.replicas.primary() == null && hasWaited));
    }

    /** Whether the shard has listed all that the directory gives it, and this gateway would have heard of more. */
    public boolean knowsListingsOf(Shard shard) {
        return shard.knowsRules()
                && !hasJustPaused()
                && shard.rules.isOpen()
                && shard.rules.definitions.listingCount() >= longest.listingCountOn(shard.index);
    }

    /** Also true if the firm may have been given it while this gateway was out of touch. */
    public boolean mayBeOf(Firm firm, int account) {
        if (firm.owns(account)) {
            return true;
        }
        int owner = longest.firmOf(account);
        return (!isInTouch || hasJustPaused()) && account > 0 && (owner == 0 || owner == firm.id());
    }

    public void work() {
        boolean hearsAny = false;
        for (Shard shard : shards) {
            hearsAny |= shard.knowsRules();
            shard.streams.setHoldsReplays(logins.areStale());
            shard.replicas.setBarsLookups(logins.areStale());
        }
        if (isInTouch && !hearsAny) {
            logins.lease.end();
        }
        isInTouch = hearsAny;
        renewKeyLease(context.clock().turnNs());
        if (context.uplink().isFirst) {
            informedNs = isInTouch ? context.clock().nowNs() : informedNs;
            logins.setStale(context.clock().since(informedNs) > TRUST_NS);
        }
        if (mayDiffer && hearsAny && !logins.isOfFeedNode() && context.clock().nowNs() >= offerNs) {
            offerNs = context.clock().nowNs() + OFFER_INTERVAL_NS;
            mayDiffer = carry();
        }
    }

    private boolean hasJustPaused() {
        return context.clock().hasJustPaused(context.loop().nanoTime());
    }

    private void renewKeyLease(long nowNs) {
        if (!renewals.isEmpty()) {
            renewals.removeIf(renewal -> renewal.settle(nowNs));
        }
        if (context.uplink().isFirst && shards[0].replicas.source() != null && logins.lease.claimRenewal(nowNs)) {
            var renewal = new KeyLeaseRenewal(logins.lease, shards[0], nowNs);
            renewals.add(renewal);
            shards[0].queries.start(renewal);
        }
    }

    /** Returns whether any shard may still lack something. */
    private boolean carry() {
        List<Shard> inTouch = Arrays.stream(shards).filter(Shard::knowsRules).toList();
        // Shard 0's counts while it is away too, since it may be the only one with the latest changes.
        Directory source = Directory.longestOf(
                Stream.concat(inTouch.stream(), Stream.of(shards[0])).map(shard -> shard.rules.directory()));
        var fence = new DirectoryFence(Math.max(shards[0].era(), source.fencedEra()));
        boolean hearsAll = inTouch.size() == shards.length && inTouch.stream().noneMatch(shard -> lacks(shard, fence));
        completed = hearsAll ? completed : null;
        boolean lacking = !hearsAll;
        for (Shard shard : inTouch) {
            var missing = new ArrayList<Setting>(shard.rules.directory().lacking(logins.revocations()));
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
    private List<Setting> missingFrom(Shard shard, Directory source) {
        var agreement = new Agreement(shard.rules.definitions, source, source.number());
        if (agreement.equals(agreements[shard.index])) {
            return List.of();
        }
        List<Setting> missing = new Seed(file).missingFrom(shard.rules.definitions, shard.index, source);
        agreements[shard.index] = missing.isEmpty() ? agreement : null;
        return missing;
    }

    private static boolean lacks(Shard shard, DirectoryFence fence) {
        return shard.index != 0 && shard.rules.definitions.admits(fence);
    }

    /** See {@link DirectoryPlan#completing}. Of gateways whose files differ, shard 0 takes the first. */
    private List<DirectoryChange> completion() {
        Directory copy = shards[0].rules.directory();
        if (copy.isCompleteIn(shards[0].era()) || (isFileRefused && !copy.isInForce())) {
            completed = null;
            return List.of();
        }
        try {
            if (completed == null || !completed.beginsWith(copy)) {
                List<Definitions> journals = Arrays.stream(shards)
                        .map(shard -> shard.rules.definitions)
                        .toList();
                completed = DirectoryPlan.completing(
                                file, journals, shard -> shards[shard].rules.lastRetiredInstrument(), shards[0].era())
                        .result();
            }
            return completed.changesAfter(copy.number());
        } catch (InvalidVenueException e) {
            isFileRefused = true;
            context.loop().log("can't begin the directory from its venue file: " + e.getMessage());
            return List.of();
        }
    }

    private void offer(Shard shard, List<Setting> missing) {
        ReplicaRequests primary = Objects.requireNonNull(shard.replicas.primary()).requests;
        if (!missing.isEmpty() && primary.backlog() <= context.settings().replicaBacklogBytes()) {
            primary.define(Setting.encode(missing.subList(0, Math.min(missing.size(), DEFINITIONS_AN_OFFER))));
        }
    }

    private Stream<Directory> copies() {
        return Arrays.stream(shards).map(shard -> shard.rules.directory());
    }
}
