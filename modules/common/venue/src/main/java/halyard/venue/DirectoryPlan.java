package halyard.venue;

import halyard.orders.AccountRanges;
import halyard.orders.Definitions;
import halyard.orders.Directory;
import halyard.orders.DirectoryChange;
import halyard.orders.DirectoryChange.AddKey;
import halyard.orders.DirectoryChange.Complete;
import halyard.orders.DirectoryChange.Grant;
import halyard.orders.DirectoryChange.Listed;
import halyard.orders.DirectoryChange.RemoveKey;
import halyard.orders.DirectoryChange.Withdraw;
import halyard.orders.KeyRole;
import halyard.orders.Revocation;
import halyard.orders.Setting;
import halyard.orders.Sharding;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The changes that bring the directory to what a venue file says. A file that can't be obeyed throws {@link InvalidVenueException}. */
public final class DirectoryPlan {
    private final Venue venue;
    private final Directory draft;
    private final List<Revocation> revocations;
    private int firstNumber;

    public DirectoryPlan(Venue venue, Directory present) {
        this.venue = venue;
        draft = present.draft();
        firstNumber = present.number();
        revocations = present.lacking(venue.revokedKeys());
        revocations.forEach(draft::add);
    }

    /** The directory of a new venue. */
    public static Directory of(Venue venue) {
        return completing(venue, List.of(), shard -> 0, 0).result();
    }

    /**
     * Starts from all that the shards hold: the longest copy, or if that is not yet in force, what earlier releases
     * journaled and then the file. Only later edits count as its {@link #changes}.
     *
     * @param lastRetired by shard, the highest ID that release 0.1.0 delisted; the file's up to that are left out
     */
    public static DirectoryPlan completing(
            Venue venue, List<Definitions> shards, IntUnaryOperator lastRetired, int era) {
        var plan = new DirectoryPlan(venue, Directory.longestOf(shards.stream().map(Definitions::directory)));
        if (!plan.draft.isInForce()) {
            shards.forEach(plan::takeOver);
            plan.follow(id -> id <= lastRetired.applyAsInt(Sharding.shardOf(id, venue.shardCount())));
        }
        if (!plan.draft.isCompleteIn(era)) {
            plan.draft.append(new Complete(era));
        }
        plan.firstNumber = plan.draft.number();
        return plan;
    }

    /** Its changes, and the file's revocations that are new. */
    public List<EditText> inWords() {
        return Stream.concat(
                        changes().stream()
                                .map(change -> EditText.of(change.edit(), firm -> String.valueOf(draft.nameOf(firm)))),
                        revocations.stream().map(EditText::of))
                .toList();
    }

    public List<Revocation> newRevocations() {
        return revocations;
    }

    public Directory result() {
        return draft;
    }

    public List<DirectoryChange> changes() {
        return List.copyOf(draft.changesAfter(firstNumber));
    }

    /** Makes the firms' accounts and keys just those of the file, and lists its instruments. */
    public DirectoryPlan follow() {
        return follow(id -> false);
    }

    /** See {@link Seed#requireAgreesWith}. */
    public DirectoryPlan requireAgreement() {
        new Seed(venue).requireAgreesWith(draft);
        return this;
    }

    /** A file with a key that was taken away is likely an old copy, which would undo later changes too. */
    public DirectoryPlan requireNoOldKeys(boolean allowsRemoved) {
        forEachKey((key, spot) -> {
            String old = "the key " + Revocation.of(key.digest());
            if (draft.isRevoked(key.digest())) {
                throw venue.source()
                        .problem(spot, old + " was revoked for good; use the latest venue file, or take it out");
            }
            if (draft.isRemoved(key.digest()) && !allowsRemoved) {
                throw venue.source().problem(spot, old + " was removed; use the latest venue file, or --restore-keys");
            }
        });
        return this;
    }

    /** Adds the firm if it is new. One that was left out is refused, since the file is likely an old copy. */
    public DirectoryPlan admit(Firm firm) {
        if (draft.nameOf(firm.id()) == null) {
            grant(firm);
        } else if (draft.accountsOf(firm.id()).equals(AccountRanges.NONE)) {
            throw venue.source()
                    .problem(
                            new Spot("firm", venue.firms().indexOf(firm) + 1, "name"),
                            firm.name() + " was removed; use the latest venue file, or 'halyard venue apply' first");
        }
        return this;
    }

    /** Adds one key, and {@linkplain #admit its firm}. */
    public DirectoryPlan addKey(Firm firm, String digest, KeyRole role) {
        admit(firm);
        add(new AddKey(firm.id(), digest, role));
        return this;
    }

    /** It does nothing if the ID or the symbol is taken. */
    public DirectoryPlan list(Setting.Listing listing) {
        return list(listing, false);
    }

    /** For a command that gives the shard the listing itself, together with a halt or limits. */
    public DirectoryPlan reserve(Setting.Listing listing) {
        return list(listing, true);
    }

    private DirectoryPlan list(Setting.Listing listing, boolean onlyReserved) {
        draft.append(new Listed(listing, Sharding.shardOf(listing.instrument(), venue.shardCount()), onlyReserved));
        return this;
    }

    /** Keys go first and come last, so that a plan that is cut short has opened nothing to the wrong key. */
    private DirectoryPlan follow(IntPredicate mayBeRetired) {
        requireAgreement();
        Set<String> digests = venue.firms().stream()
                .flatMap(firm -> firm.keyDigests().stream())
                .collect(Collectors.toSet());
        for (AddKey key : draft.validKeys().toList()) {
            if (!digests.contains(key.digest())) {
                draft.append(new RemoveKey(key.firm(), key.digest()));
            }
        }
        venue.firms().forEach(this::grant);
        Map<Integer, AccountRanges> wanted = venue.firms().stream().collect(Collectors.toMap(Firm::id, Firm::accounts));
        for (Firm firm : Firm.allIn(draft)) {
            AccountRanges lost = firm.accounts().without(wanted.getOrDefault(firm.id(), AccountRanges.NONE));
            lost.ranges().forEach(range -> draft.append(new Withdraw(firm.id(), range)));
        }
        forEachKey((key, spot) -> {
            String owner = add(key);
            if (owner != null) {
                throw venue.source()
                        .problem(
                                spot,
                                "the key " + Revocation.of(key.digest()) + " is " + owner
                                        + "'s in the journal; make a new one");
            }
        });
        venue.instruments().stream()
                .filter(instrument -> !mayBeRetired.test(instrument.id()))
                .forEach(instrument -> list(instrument.toListing()));
        return this;
    }

    private void takeOver(Definitions shard) {
        for (Setting.Accounts accounts : shard.accounts()) {
            if (!draft.covers(accounts)) {
                draft.append(new Grant(accounts));
            }
        }
        shard.listings().forEach(this::list);
    }

    private void grant(Firm firm) {
        AccountRanges gained = firm.accounts().without(draft.accountsOf(firm.id()));
        gained.ranges().forEach(range -> draft.append(new Grant(firm.toAccounts(range))));
    }

    /** Returns the other firm that has the key, if any. */
    private @Nullable String add(AddKey key) {
        AddKey known = draft.keyOf(key.digest());
        if (!key.equals(known) || draft.isRemoved(key.digest())) {
            draft.append(key);
        }
        return known == null || known.firm() == key.firm() ? null : draft.nameOf(known.firm());
    }

    private void forEachKey(BiConsumer<AddKey, Spot> user) {
        for (int i = 0; i < venue.firms().size(); i++) {
            Firm firm = venue.firms().get(i);
            for (KeyRole role : firm.keys().keySet()) {
                var spot = new Spot("firm", i + 1, VenueText.keyOf(role));
                firm.keyDigests(role).forEach(digest -> user.accept(new AddKey(firm.id(), digest, role), spot));
            }
        }
    }
}
