package halyard.replication;

import halyard.journal.Journal;
import halyard.journal.StateFile;
import halyard.orders.FeatureLevel;
import halyard.orders.Site;
import halyard.replication.sbe.Bool;
import halyard.replication.sbe.Role;
import halyard.runtime.Disk;
import org.jspecify.annotations.Nullable;

/** This replica's place in the protocol. It lives in memory only; what must last is in the journal's state file. */
final class Standing {
    static final int NO_SITE = 255;

    final Site site;
    final boolean isFar;
    final long nonce;
    final Life life;
    final Runs runs;
    final Tenancies tenancies;
    final Journal journal;
    /** A quarter of the journal's memory. Matching more than this takes longer than letting West lead. */
    final long farBehindBytes;

    final Capacities capacities;
    final DiskPace disk;
    final AgreedClock clock;
    final StampClock stamps;

    Role role = Role.BACKUP;
    /** The epoch that it follows, asks for or leads. */
    int epoch;
    /** The disk may not be the one that it last wrote, so its syncs and promises don't count yet. */
    boolean recovering = true;
    /** Its state differs from its peers', so it takes no further part. */
    boolean diverged;

    boolean diskLow;
    boolean diskStuck;
    boolean followsOnly;
    boolean unfit;
    boolean warming;
    /** How many have a link to this replica. */
    int gateways;

    long startRecordEnd;
    long campaign;
    /** How far the matcher has come. */
    long matched;
    /** See {@link ReadBarrier}. */
    long readRound;

    /** While it leads only on trial: the peer whose copy of the start record will elect it. See {@link Campaign}. */
    @Nullable
    Peer proposedTo;

    /** When it last heard the owner of its promised epoch lead or campaign. */
    long leaderHeardNs = -Timeouts.FOREVER_NS;

    int successor = NO_SITE;
    boolean pinned;
    int waived = NO_SITE;
    /** The operator's word that earlier eras may be taken. */
    int leastEra;
    /** See {@link Replication#writeAtLevel}. */
    int heldLevel;

    /** Whether the era that the operator's word begins is to take no orders. */
    boolean waiverBarsOrders;
    /** Whether the operator's word has begun an incarnation. Until then it can lapse. */
    boolean waiverUsed;
    /** What it had promised when the operator's word came. */
    int promisedBeforeWaiver;

    Standing(
            Site site,
            boolean isFar,
            long nonce,
            Journal journal,
            Tenancies tenancies,
            Timeouts timeouts,
            AgreedClock clock) {
        this.tenancies = tenancies;
        this.clock = clock;
        stamps = new StampClock(clock);
        this.site = site;
        this.isFar = isFar;
        this.nonce = nonce;
        this.journal = journal;
        life = new Life(journal.witness(), nonce);
        if (tenancies.isNew()) {
            // The former tenant may have gone on since this folder was its own.
            life.giveUpClaim();
            journal.state().setIncomplete(true);
        }
        runs = new Runs(site, journal.state());
        capacities = new Capacities(site, journal.state());
        disk = new DiskPace(journal, timeouts);
        farBehindBytes = (journal.memory() - Disk.BLOCK_SIZE) / 4;
    }

    int promised() {
        return journal.state().promised();
    }

    /** The fence: nothing from a lower epoch is taken after this, and a lower claim of its own ends. */
    void promise(int higher) {
        if (higher > promised()) {
            journal.state().promise(higher);
            standDown();
        }
    }

    /** An emptied replica also hears of earlier overrides, which must not pass for the one that it was told to make. */
    void enterIncarnation(int forcedEpoch) {
        journal.state().setIncarnation(forcedEpoch);
        journal.state().setSource(StateFile.NO_SOURCE); // The operator has chosen this state.
        waiverUsed |= forcedEpoch > promisedBeforeWaiver && forcedEpoch <= promised();
    }

    /** Whether an operator's override has taken effect, and this replica has yet to recover from it. */
    boolean isOverriding() {
        return waived != NO_SITE && waiverUsed;
    }

    /** A waiver that has yet to begin its era fences nobody. */
    boolean hasLeftOut(Peer peer) {
        return isOverriding() && waived == peer.site.ordinal();
    }

    boolean hasUnusedWaiver() {
        return waived != NO_SITE && !waiverUsed;
    }

    boolean sharesIncarnationWith(Peer peer) {
        return peer.heard && peer.said.incarnation() >= journal.state().incarnation();
    }

    /** Whether its state once differed from its only peer's, and no peer has agreed with it since. */
    boolean isDisputed() {
        return journal.state().disputedPosition() > 0;
    }

    /** See {@link Peer#isTwinOf}. */
    boolean isTwinOf(Peer peer) {
        return journal.state().source() == peer.site.ordinal() || peer.isCopyOf(site);
    }

    /** Whether it knows that the shard is not new. */
    boolean knowsOfActions() {
        return journal.holdsActions() || journal.state().replacesLostFolder();
    }

    /** Whether no folder that it has left can pass for this one. After an override, the incarnation sees to that. */
    boolean hasDisownedFormerFolders(Peer[] peers) {
        return isOverriding() || runs.isStoredBy(peers);
    }

    void finishRecovery() {
        if (recovering && life.isClaimed()) {
            runs.beginOnceBothAreHeard();
        } else if (recovering) {
            runs.begin();
        }
        recovering = false;
        life.onRecovered();
        waived = NO_SITE;
    }

    void standDown() {
        journal.withdraw();
        proposedTo = null;
        role = Role.BACKUP;
        leaderHeardNs = -Timeouts.FOREVER_NS;
    }

    long silenceNs(long nowNs) {
        return role == Role.PRIMARY ? 0 : Math.min(nowNs - leaderHeardNs, Timeouts.FOREVER_NS);
    }

    boolean isSound() {
        return !recovering;
    }

    boolean isFarAheadOf(Peer peer) {
        return isSound() && matched - peer.said.matched() > farBehindBytes;
    }

    boolean isFarBehind(Peer peer) {
        return peer.isSound() && peer.said.matched() - matched > farBehindBytes;
    }

    /** Two empty or damaged folders beside a used one: what only those two held would be lost without a word. */
    boolean isVouchedForByOne(Peer[] peers) {
        int incomplete = journal.state().isIncomplete() ? 1 : 0;
        boolean used = knowsOfActions();
        for (Peer peer : peers) {
            incomplete += peer.isIncomplete() ? 1 : 0;
            used |= peer.said.holdsActions() == Bool.YES;
        }
        return used && incomplete >= 2;
    }

    /** Whether the whole journal is a prefix of its epoch's primary's, start record included. */
    boolean holdsStartRecord() {
        return epoch > 0 && journal.lastEpoch() == epoch;
    }

    /** Whether it holds part of its epoch's journal, and has promised nothing since. */
    boolean isBacking() {
        return role == Role.BACKUP && epoch == promised() && holdsStartRecord();
    }

    /** How much of the journal counts as a copy on disk in its epoch. */
    long countedSync() {
        return !recovering && holdsStartRecord() ? journal.synced() : 0;
    }

    /** Only a new shard starts above the least. Otherwise a takeover would leave the other sites' releases behind. */
    int levelOfStartRecord(Peer[] peers) {
        if (heldLevel != 0) {
            return heldLevel;
        }
        int known = FeatureLevel.CURRENT;
        for (Peer peer : peers) {
            known = peer.site.ordinal() == waived ? known : Math.min(known, peer.level);
        }
        return journal.end() == 0 ? known : FeatureLevel.OLDEST_PEER;
    }
}
