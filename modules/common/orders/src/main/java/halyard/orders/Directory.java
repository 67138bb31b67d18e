package halyard.orders;

import halyard.orders.DirectoryChange.AddKey;
import halyard.orders.DirectoryChange.Complete;
import halyard.orders.DirectoryChange.Edit;
import halyard.orders.DirectoryChange.Grant;
import halyard.orders.DirectoryChange.Listed;
import halyard.orders.DirectoryChange.RemoveKey;
import halyard.orders.DirectoryChange.Withdraw;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One copy of the venue's firms, accounts, keys and listings: a numbered series of changes, and a set of revocations.
 * Shard 0 decides the series, and every other shard journals the same, so of two copies one begins with the other.
 */
public final class Directory extends Catalogue {
    /**
     * For this long after it asked shard 0 for the latest keys, a gateway may call any other key bad. So a command that
     * adds one waits as long before it succeeds.
     */
    public static final long KEY_LEASE_NS = 800_000_000;

    private static final int NEVER = -1;

    private final List<DirectoryChange> changes = new ArrayList<>();
    private final Set<Revocation> revocations = new LinkedHashSet<>();
    private final Int2ObjectHashMap<AccountRanges> grantedByFirm = new Int2ObjectHashMap<>();
    private final Map<String, AddKey> keysByDigest = new LinkedHashMap<>();
    private final Set<String> removedKeys = new HashSet<>();
    private final Int2ObjectHashMap<List<Setting.Listing>> listingsByShard = new Int2ObjectHashMap<>();
    private final Set<Setting.Listing> reserved = new HashSet<>();
    private long hash;
    private int fencedEra;
    private int completeInEra = NEVER;

    /** An empty one if there are none. */
    public static Directory longestOf(Stream<Directory> copies) {
        return copies.max(Comparator.comparingInt(Directory::number)).orElseGet(Directory::new);
    }

    /** Of its last change. */
    public int number() {
        return changes.size();
    }

    /** Rises with each change and revocation. It compares only copies of one shard. */
    public int version() {
        return changes.size() + revocations.size();
    }

    /** Until then it is still taking over the venue file and what earlier releases journaled, and nobody obeys it. */
    public boolean isInForce() {
        return completeInEra != NEVER;
    }

    /** If not, shard 0 may have lost changes that another shard holds, and must not give their numbers out again. */
    public boolean isCompleteIn(int era) {
        return completeInEra == era;
    }

    /** See {@link DirectoryFence}. */
    public int fencedEra() {
        return fencedEra;
    }

    /** Those that the firm may use now. */
    public AccountRanges accountsOf(int firm) {
        return grantedByFirm.getOrDefault(firm, AccountRanges.NONE);
    }

    /** Those that were revoked or removed too. */
    public Collection<AddKey> keys() {
        return Collections.unmodifiableCollection(keysByDigest.values());
    }

    public @Nullable AddKey keyOf(String digest) {
        return keysByDigest.get(digest);
    }

    public Set<Revocation> revocations() {
        return Collections.unmodifiableSet(revocations);
    }

    public List<Revocation> lacking(Collection<Revocation> others) {
        return others.stream().filter(each -> !revocations.contains(each)).toList();
    }

    public boolean isRevoked(String digest) {
        return revocations.contains(Revocation.of(digest));
    }

    public boolean isRemoved(String digest) {
        return removedKeys.contains(digest);
    }

    /** Those that open their firm now. */
    public Stream<AddKey> validKeys() {
        return keys().stream().filter(key -> !isRevoked(key.digest()) && !isRemoved(key.digest()));
    }

    public Stream<Setting.Listing> listingsOn(int shard) {
        return listingsByShard.getOrDefault(shard, List.of()).stream();
    }

    public int listingCountOn(int shard) {
        return listingsByShard.getOrDefault(shard, List.of()).size();
    }

    /** Whether it has all of the other's changes. */
    public boolean beginsWith(Directory other) {
        return other.number() < number()
                ? changes.get(other.number()).after() == other.hash
                : other.number() == number() && other.hash == hash;
    }

    /** A view, which the next change spoils. */
    public List<DirectoryChange> changesAfter(int number) {
        return Collections.unmodifiableList(changes.subList(number, changes.size()));
    }

    /** One that no shard holds, on which to plan changes. */
    public Directory draft() {
        var draft = new Directory();
        changes.forEach(draft::add);
        draft.revocations.addAll(revocations);
        return draft;
    }

    /** For a {@link #draft}. Returns false, and changes nothing, if the edit goes against what is here for good. */
    public boolean append(Edit edit) {
        var change = new DirectoryChange(number() + 1, hash, edit);
        boolean isAdmitted = admits(change);
        if (isAdmitted) {
            add(change);
        }
        return isAdmitted;
    }

    boolean admits(DirectoryChange change) {
        if (change.number() != number() + 1 || change.after() != hash) {
            return false;
        }
        if (change.edit() instanceof Grant grant) {
            return rivalOf(grant.accounts()) == null;
        }
        if (change.edit() instanceof AddKey key) {
            return nameOf(key.firm()) != null
                    && keysByDigest.getOrDefault(key.digest(), key).firm() == key.firm();
        }
        return !(change.edit() instanceof Listed listed)
                || isFree(listed.listing())
                || (!listed.onlyReserved() && reserved.contains(listed.listing()));
    }

    void add(DirectoryFence fence) {
        fencedEra = fence.era();
    }

    void add(DirectoryChange change) {
        changes.add(change);
        hash = Rules.hashOf(change);
        if (change.edit() instanceof Grant grant) {
            Setting.Accounts given = grant.accounts();
            record(given);
            var range = new AccountRanges.Range(given.first(), given.last());
            grantedByFirm.put(given.firm(), accountsOf(given.firm()).with(range));
        } else if (change.edit() instanceof Withdraw lost) {
            grantedByFirm.put(lost.firm(), accountsOf(lost.firm()).without(AccountRanges.of(List.of(lost.accounts()))));
        } else if (change.edit() instanceof AddKey key) {
            keysByDigest.put(key.digest(), key);
            removedKeys.remove(key.digest());
        } else if (change.edit() instanceof RemoveKey removed) {
            removedKeys.add(removed.digest());
        } else if (change.edit() instanceof Listed listed && listed.onlyReserved()) {
            record(listed.listing());
            reserved.add(listed.listing());
        } else if (change.edit() instanceof Listed listed) {
            record(listed.listing());
            reserved.remove(listed.listing());
            listingsByShard
                    .computeIfAbsent(listed.shard(), shard -> new ArrayList<>())
                    .add(listed.listing());
        } else {
            completeInEra = ((Complete) change.edit()).era();
        }
    }

    /** For a {@link #draft}. */
    public void add(Revocation revocation) {
        revocations.add(revocation);
    }
}
