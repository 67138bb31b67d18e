package halyard.replication;

import halyard.orders.Site;
import org.jspecify.annotations.Nullable;

/** Digests of the matched state at agreed positions, compared with the peers' to catch a replica that went wrong. */
final class StateMarks {
    private static final int KEPT = 256;

    private final long[] positions = new long[KEPT];
    private final long[] digests = new long[KEPT];
    private final long[] awaitedPosition = new long[Site.COUNT];
    private final long[] awaitedDigest = new long[Site.COUNT];
    private final boolean[] differs = new boolean[Site.COUNT];
    private final boolean[] isGone = new boolean[Site.COUNT];
    private final long[] agreedPosition = new long[Site.COUNT];
    private int newest;
    private long restPosition;
    private long restDigest;

    long position() {
        return positions[newest];
    }

    long digest() {
        return digests[newest];
    }

    long restDigest() {
        return restDigest;
    }

    /** Replicas rest at different places, so two of these digests can show agreement, but never a difference. */
    void setRest(long position, long digest) {
        restPosition = position;
        restDigest = digest;
    }

    /** The furthest at which a peer could agree. */
    long lastComparable() {
        return Math.max(position(), restPosition);
    }

    /** The last at which a peer had the same digest. */
    long agreedPosition(Peer peer) {
        return agreedPosition[peer.site.ordinal()];
    }

    boolean differsFrom(Peer peer) {
        return differs[peer.site.ordinal()];
    }

    boolean differsFromBoth(Peer[] peers) {
        return differs[peers[0].site.ordinal()] && differs[peers[1].site.ordinal()];
    }

    void add(long position, long digest) {
        newest = (newest + 1) % KEPT;
        positions[newest] = position;
        digests[newest] = digest;
        for (int site = 0; site < Site.COUNT; site++) {
            compareAwaited(site);
        }
    }

    /** A mark from ahead is kept until this replica gets there. */
    void onStatus(Peer peer) {
        for (int each = 0; each < Site.COUNT; each++) {
            differs[each] &= !isGone[each];
        }
        int site = peer.site.ordinal();
        isGone[site] = false;
        if (restDigest != 0 && peer.said.restDigest() == restDigest) {
            agreedPosition[site] = Math.max(agreedPosition[site], restPosition);
        }
        long position = peer.said.markPosition();
        if (position > awaitedPosition[site] && awaitedPosition[site] <= position()) {
            awaitedPosition[site] = position;
            awaitedDigest[site] = peer.said.markDigest();
            compareAwaited(site);
        }
    }

    /** With the third away, a difference is kept until either is heard: the peer may have stopped because of it. */
    void forget(Peer peer, Peer other) {
        awaitedPosition[peer.site.ordinal()] = 0;
        differs[peer.site.ordinal()] &= !other.heard;
        isGone[peer.site.ordinal()] = true;
    }

    /**
     * The odd one out must stop. When only two are left and they differ, neither can be trusted. A third that no journal
     * reaches back to can only copy one of them, and so has no opinion of its own. Nor has this one's twin.
     */
    @Nullable
    Peer witnessAgainst(Standing self, Peer[] peers, long goneSinceNs) {
        for (int i = 0; i < peers.length; i++) {
            Peer other = peers[1 - i];
            boolean noThirdOpinion = other.heard
                    ? other.said.knownFinal() < Math.min(self.journal.start(), peers[i].said.journalStart())
                    : other.heardNs < goneSinceNs;
            if (differs[peers[i].site.ordinal()]
                    && (differs[other.site.ordinal()] || noThirdOpinion || self.isTwinOf(other))) {
                return peers[i];
            }
        }
        return null;
    }

    private void compareAwaited(int site) {
        for (int age = 0; age < KEPT && awaitedPosition[site] > 0; age++) {
            int mark = (newest + KEPT - age) % KEPT;
            if (positions[mark] == awaitedPosition[site]) {
                differs[site] = digests[mark] != awaitedDigest[site];
                agreedPosition[site] = Math.max(agreedPosition[site], differs[site] ? 0 : positions[mark]);
            }
            if (positions[mark] <= awaitedPosition[site]) {
                return;
            }
        }
    }
}
