package halyard.gateway.directory;

import halyard.orders.Directory;
import halyard.orders.Revocation;
import halyard.venue.Firm;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The keys of the latest directory that any of a gateway's cores has heard. They share it, from any thread. */
public final class Logins {
    public static final String NO_SUCH_KEY = "no firm has this key";
    public static final String OUT_OF_TOUCH = "this gateway is out of touch, and can't check the key";

    private record Keys(long resumes, int number, Map<String, Login> byDigest, Map<Integer, List<Login>> byFirm) {}

    /** Never forgotten, so they outlast a shard that loses them. */
    private final Set<Revocation> revocations = ConcurrentHashMap.newKeySet();

    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final AtomicInteger version = new AtomicInteger();

    public final KeyLease lease = new KeyLease();
    private volatile Keys keys = new Keys(0, 0, Map.of(), Map.of());

    private volatile boolean areStale;
    private boolean isOfFeedNode;

    public static Logins ofFeedNode() {
        var logins = new Logins();
        logins.isOfFeedNode = true;
        return logins;
    }

    /** Until then no key logs on. The venue file's may have been revoked long ago. */
    public boolean areKnown() {
        return keys.number > 0;
    }

    public @Nullable Login find(String key) {
        return areStale ? null : findEvenIfStale(key);
    }

    /** A numbered session may wait at a stale gateway, since its orders may depend on its being there when the shards are back. */
    public @Nullable Login findForSession(String key, int number) {
        return number == 0 ? find(key) : findEvenIfStale(key);
    }

    /** The caller must let it read nothing while the keys {@link #areStale}. */
    public @Nullable Login findEvenIfStale(String key) {
        return withDigest(Firm.digestOf(key));
    }

    /** Any key may have been revoked unheard. None is found, and no session reads history. */
    public boolean areStale() {
        return areStale;
    }

    void setStale(boolean stale) {
        if (areStale != stale) { // Every core reads this cache line.
            areStale = stale;
        }
    }

    /** For a key that was not found. If false, it may have been added since this gateway last heard. */
    public boolean isSurelyBad(String key, long nowNs) {
        return (lease.holdsAt(nowNs) && areKnown() && findEvenIfStale(key) == null) || isRevoked(Firm.digestOf(key));
    }

    /** What an earlier login is now, or null if its key no longer opens its firm. */
    public @Nullable Login renew(Login earlier) {
        if (earlier.equals(Login.PUBLIC) || earlier.equals(Login.FOLLOWER)) {
            return earlier;
        }
        int firm = earlier.firm().id();
        if (earlier.keyDigest().isEmpty()) {
            return keys.byFirm.getOrDefault(firm, List.of()).stream()
                    .filter(login -> !isRevoked(login.keyDigest()))
                    .findAny()
                    .map(Login::forAnyKey)
                    .orElse(null);
        }
        Login now = withDigest(earlier.keyDigest());
        return now != null && now.firm().id() == firm ? now : null;
    }

    /** Goes up with each change. */
    public int version() {
        return version.get();
    }

    /** The listener hears of each change, on the thread of the core that heard it first. */
    public void listen(Runnable listener) {
        listeners.add(listener);
    }

    /**
     * Takes a copy's keys, unless they are older than those that it has.
     *
     * @param resumes the sum of the shards' eras, since a directory gets shorter only in a new era
     */
    public synchronized void follow(Directory copy, long resumes) {
        if (!copy.isInForce() || resumes < keys.resumes || (resumes == keys.resumes && copy.number() <= keys.number)) {
            return;
        }
        Map<Integer, Firm> firms = Firm.allIn(copy).stream().collect(Collectors.toMap(Firm::id, firm -> firm));
        Map<String, Login> byDigest = copy.validKeys()
                .map(key -> new Login(Objects.requireNonNull(firms.get(key.firm())), key.digest(), key.role()))
                .map(login -> isOfFeedNode ? login.atFeedNode() : login)
                .collect(Collectors.toMap(Login::keyDigest, login -> login));
        Map<Integer, List<Login>> byFirm = byDigest.values().stream()
                .collect(Collectors.groupingBy(login -> login.firm().id()));
        keys = new Keys(resumes, copy.number(), byDigest, byFirm);
        announce();
    }

    synchronized void revoke(Collection<Revocation> more) {
        if (!revocations.containsAll(more)) {
            revocations.addAll(more);
            announce();
        }
    }

    Set<Revocation> revocations() {
        return revocations;
    }

    /** Of the directory's last change that it has. */
    int number() {
        return keys.number;
    }

    public boolean isOfFeedNode() {
        return isOfFeedNode;
    }

    private @Nullable Login withDigest(String digest) {
        return isRevoked(digest) ? null : keys.byDigest.get(digest);
    }

    private boolean isRevoked(String digest) {
        return !revocations.isEmpty() && revocations.contains(Revocation.of(digest));
    }

    private void announce() {
        version.incrementAndGet();
        listeners.forEach(Runnable::run);
    }
}
