package halyard.gateway.core.directory;

import halyard.gateway.core.Context;
import halyard.gateway.core.Shard;
import halyard.gateway.core.uplink.ReplicaLink;
import halyard.orders.AccessHistory;
import halyard.orders.Definitions;
import halyard.orders.Setting;
import halyard.venue.Firm;
import halyard.venue.InvalidVenueException;
import halyard.venue.Seed;
import halyard.venue.Venue;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds this gateway's venue file against the journals, and offers the primaries what they lack of it. */
public final class Seeding {
    private static final int DEFINITIONS_AN_OFFER = 4096;
    private static final long OFFER_INTERVAL_NS = 50_000_000;
    /** How long a shard that may yet answer is waited for. */
    private static final long PATIENCE_NS = 500_000_000;
    /** Long enough for every gateway to hear of a listing. */
    private static final long TURN_NS = 400_000_000;

    private static final long OUT_OF_TOUCH = Long.MAX_VALUE;

    /** What was found when a shard was last compared with the file. */
    private static final class Standing {
        @Nullable
        Definitions compared;

        int comparedCount;
        boolean hasAgreed;
        boolean awaitsListings;
        List<Setting.Accounts> missingAccounts = List.of();
        List<Setting.Definition> missingListings = List.of();
        List<Setting.Access> missingChanges = List.of();
        /** Each file is told once an era, or two processes under one name would contradict each other for ever. */
        boolean hasToldChanges;

        int era;
    }

    private final Context context;
    private final String gateway;
    private final Shard[] shards;
    private final Standing[] standings;
    private Seed seed;
    private boolean heardAny;
    private long firstHeardNs;
    private long offerNs;
    /** With every shard. */
    private long inTouchSinceNs = OUT_OF_TOUCH;

    private boolean contradicts;
    private boolean hasChanged;
    private @Nullable InvalidVenueException refusal;

    public Seeding(Context context, String gateway, Shard[] shards) {
        this.gateway = gateway;
        this.context = context;
        this.shards = shards;
        seed = new Seed(context.venue());
        standings = new Standing[shards.length];
        Arrays.setAll(standings, shard -> new Standing());
    }

    public void update(Venue venue) {
        if (!venue.instruments().equals(seed.venue().instruments())
                || !venue.firms().equals(seed.venue().firms())) {
            seed = new Seed(venue);
            hasChanged = true;
            contradicts = false;
            offerNs = 0;
            for (Standing standing : standings) {
                standing.compared = null;
                standing.hasToldChanges = false;
            }
        }
    }

    /** Set if the file that the gateway started with contradicts a shard that it has never agreed with. */
    @Nullable
    public InvalidVenueException refusal() {
        return refusal;
    }

    /** Whether the shard has been seeded, and no listing of the file is still on its way there. */
    public boolean isSettled(int shard) {
        return shards[shard].rules.definitions.isSeeded() && (contradicts || !standings[shard].awaitsListings);
    }

    /** Whether a client that is told the instruments now would miss none but those of a shard that is away. */
    public boolean hasListingsToTell() {
        return hasHeardOfASeed()
                && Arrays.stream(shards)
                        .allMatch(shard -> shard.rules.definitions.isSeeded()
                                || (shard.replicas.primary() == null && hasWaited()));
    }

    /** Every shard has every firm, so the word of one is enough unless another objects. */
    public boolean confirms(Setting.Accounts range) {
        return Arrays.stream(shards).anyMatch(shard -> shard.rules.definitions.covers(range))
                && Arrays.stream(shards).allMatch(shard -> shard.rules.definitions.rivalOf(range) == null);
    }

    /** Whether a journal has the firm's ID under its name. */
    boolean names(Firm firm) {
        return !misnames(firm)
                && Arrays.stream(shards).anyMatch(shard -> shard.rules.definitions.nameOf(firm.id()) != null);
    }

    /** Whether a journal has its ID as another firm's. The file may have been read before this gateway heard of that. */
    public boolean misnames(Firm firm) {
        for (Shard shard : shards) {
            String name = shard.rules.definitions.nameOf(firm.id());
            if (name != null && !name.equals(firm.name())) {
                return true;
            }
        }
        return false;
    }

    public boolean isContradicted() {
        return contradicts;
    }

    /** Until then the file is all that there is. A core that has heard no shard can't tell. */
    boolean awaitsFirstSeed() {
        return !hasHeardOfASeed() && Arrays.stream(shards).anyMatch(shard -> shard.rules.isKnown());
    }

    private boolean hasHeardOfASeed() {
        return Arrays.stream(shards).anyMatch(shard -> shard.rules.definitions.isSeeded());
    }

    /** The accounts that the file gives the firm, and those that a newer file has given it as far as the shard knows. */
    public AccessHistory.Range accountsOf(Firm firm, Shard shard) {
        return shard.rules.definitions.access().widen(firm.toAccounts(), gateway);
    }

    /** By a newer file than this gateway's. With no shard in touch, any account may have been that is no other firm's. */
    public boolean mayHaveBeenGiven(Firm firm, int account) {
        boolean isInTouch = false;
        for (Shard shard : shards) {
            int owner = shard.rules.definitions.firmOf(account);
            if (owner != 0 && owner != firm.id()) {
                return false;
            }
            if (owner != 0 && accountsOf(firm, shard).contains(account)) {
                return true;
            }
            isInTouch |= shard.knowsListings();
        }
        return !isInTouch
                && account > 0
                && seed.venue().firms().stream().noneMatch(other -> other.id() != firm.id() && other.owns(account));
    }

    public void work() {
        boolean lacking = false;
        boolean isInTouch = true;
        for (int shard = 0; shard < shards.length; shard++) {
            Standing standing = standings[shard];
            ShardRules rules = shards[shard].rules;
            if (rules.isKnown()
                    && (standing.compared != rules.definitions
                            || standing.comparedCount != rules.definitions.all().size())) {
                compare(shard, standing, rules.definitions);
            }
            isInTouch &= shards[shard].knowsListings();
            lacking |= !standing.missingAccounts.isEmpty()
                    || !standing.missingListings.isEmpty()
                    || !standing.missingChanges.isEmpty();
        }
        inTouchSinceNs = isInTouch ? Math.min(inTouchSinceNs, context.clock().nowNs()) : OUT_OF_TOUCH;
        if (lacking && !contradicts && context.clock().nowNs() >= offerNs) {
            offerNs = context.clock().nowNs() + OFFER_INTERVAL_NS;
            Arrays.stream(shards).forEach(this::offer);
        }
    }

    private void compare(int shard, Standing standing, Definitions journal) {
        firstHeardNs = heardAny ? firstHeardNs : context.clock().nowNs();
        heardAny = true;
        offerNs = standing.compared == null ? 0 : offerNs;
        standing.compared = journal;
        standing.comparedCount = journal.all().size();
        standing.missingAccounts = seed.accountsMissingFrom(journal);
        standing.missingListings = seed.listingsMissingFrom(journal, shard);
        if (!standing.hasToldChanges || standing.era != shards[shard].era()) {
            standing.era = shards[shard].era();
            standing.missingChanges = seed.changesMissingFrom(journal, gateway);
            standing.hasToldChanges = standing.missingChanges.isEmpty() && standing.missingAccounts.isEmpty();
        }
        standing.awaitsListings = standing.missingListings.stream()
                .anyMatch(each -> !(each instanceof Setting.Listing listing)
                        || !shards[shard].rules.mayHaveRetired(listing.instrument()));
        try {
            seed.requireAgreesWith(journal);
            standing.hasAgreed |= journal.isSeeded();
        } catch (InvalidVenueException e) {
            if (!contradicts) {
                context.loop().log("takes no instrument or firm from its venue file: " + e.getMessage());
            }
            contradicts = true;
            // A change, or a file that lost a race with an operator's listing, must not stop every gateway at once.
            refusal = standing.hasAgreed || hasChanged ? refusal : e;
        }
    }

    private void offer(Shard shard) {
        ReplicaLink primary = shard.replicas.primary();
        if (primary == null
                || !shard.rules.isKnown()
                || primary.requests.backlog() > context.settings().replicaBacklogBytes()) {
            return;
        }
        // Another shard may have the symbol. Only a first seed, without which nothing trades, goes on without its word.
        boolean mayList = shard.rules.definitions.isSeeded()
                ? isTurnOf(shard)
                : Arrays.stream(shards).allMatch(each -> each.rules.isKnown()) || hasWaited();
        Standing standing = standings[shard.index];
        List<Setting.Definition> missing = Stream.of(
                        standing.missingChanges,
                        standing.missingAccounts.stream()
                                .filter(range -> mayOffer(range, shard))
                                .toList(),
                        mayList ? standing.missingListings : List.<Setting.Definition>of())
                .<Setting.Definition>flatMap(List::stream)
                .limit(DEFINITIONS_AN_OFFER)
                .toList();
        if (!missing.isEmpty() && (mayList || shard.rules.definitions.isSeeded())) {
            primary.requests.define(Setting.encode(missing));
        }
    }

    /** The first shard decides between two files' words on a firm, and the others copy it. */
    private boolean mayOffer(Setting.Accounts range, Shard shard) {
        return shard.index == 0 || !shard.rules.definitions.isSeeded() || shards[0].rules.definitions.covers(range);
    }

    /** Listings that waited for a shard go one shard after another, or two files' IDs for one symbol would both land. */
    private boolean isTurnOf(Shard shard) {
        return inTouchSinceNs != OUT_OF_TOUCH && context.clock().since(inTouchSinceNs) >= shard.index * TURN_NS;
    }

    private boolean hasWaited() {
        return heardAny && context.clock().since(firstHeardNs) > PATIENCE_NS;
    }
}
