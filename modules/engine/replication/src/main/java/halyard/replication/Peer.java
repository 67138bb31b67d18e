package halyard.replication;

import halyard.orders.FeatureLevel;
import halyard.orders.Site;
import halyard.replication.sbe.AdvanceDecoder;
import halyard.replication.sbe.Bool;
import halyard.replication.sbe.MessageHeaderDecoder;
import halyard.replication.sbe.Role;
import halyard.replication.sbe.StatusDecoder;
import halyard.replication.sbe.StatusEncoder;
import halyard.replication.sbe.Stream;
import halyard.runtime.Link;
import halyard.venue.Geography;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** One of the other two replicas: the link to it, and the last thing that it said. */
final class Peer {
    final Site site;
    /** Whether it is the site that is far from both others. */
    final boolean isFar;
    /** All zeros until it is heard on the present link. */
    final StatusDecoder said = new StatusDecoder();

    @Nullable
    Link link;

    /** Those of the present link. */
    Lanes lanes = new Lanes();

    final Transit transit = new Transit();

    /** Where its latest batches ended, whether or not they could be taken. */
    long sentUpTo;

    long parcelsArrived;
    long parcelsTaken;

    /** When its lanes last brought any part of a parcel. */
    long parcelNs = -Timeouts.FOREVER_NS;

    boolean heard;
    long heardNs;
    /** Whether its last status was taken, so that an Advance may amend that. */
    boolean isAmendable;

    /** The highest {@link FeatureLevel} that it is sure to know. */
    int level = FeatureLevel.OLDEST_PEER;
    /** See {@link Runs}. */
    boolean isOnFormerFolder;
    /** It has yet to hear that another engine has run in its seat, and doesn't know what that one promised. */
    boolean isSuperseded;
    /** The highest offset that it has called final, kept while it is away so that the journal waits for it. */
    long lastKnownFinal;
    /** When it last confirmed the epoch that this replica leads. */
    long answeredNs;

    /** When it last told an earlier time of day than before, which no delay explains. */
    long setBackNs = -Timeouts.FOREVER_NS;

    /** Its last proposal that this replica took. */
    long electedCampaign;

    private final UnsafeBuffer saidBytes = new UnsafeBuffer(new byte[StatusDecoder.BLOCK_LENGTH]);
    private final StatusEncoder amendments = new StatusEncoder().wrap(saidBytes, 0);
    private long saidNs;

    Peer(Site site, Geography geography) {
        isFar = geography.isFar(site);
        this.site = site;
        said.wrap(saidBytes, 0, StatusDecoder.BLOCK_LENGTH, StatusDecoder.SCHEMA_VERSION);
    }

    /** Fields that its release doesn't have stay 0. */
    void remember(DirectBuffer status, MessageHeaderDecoder header, long nowNs) {
        long lastMicros = said.wallMicros();
        saidBytes.putBytes(
                0, status, header.encodedLength(), Math.min(header.blockLength(), StatusDecoder.BLOCK_LENGTH));
        level = header.version();
        heard = true;
        isAmendable = true;
        heardNs = nowNs;
        saidNs = nowNs;
        setBackNs = said.wallMicros() < lastMicros ? nowNs : setBackNs;
        lastKnownFinal = said.knownFinal();
    }

    void amend(AdvanceDecoder advance, long nowNs) {
        amendments
                .journalEnd(advance.journalEnd())
                .knownFinal(advance.knownFinal())
                .synced(advance.synced())
                .received(advance.received())
                .appendLimit(advance.appendLimit())
                .matched(advance.matched());
        heardNs = nowNs;
        lastKnownFinal = advance.knownFinal();
    }

    void forget() {
        saidBytes.setMemory(0, saidBytes.capacity(), (byte) 0);
        heard = false;
        isAmendable = false;
        level = FeatureLevel.OLDEST_PEER;
        isOnFormerFolder = false;
        isSuperseded = false;
        sentUpTo = 0;
        parcelsArrived = 0;
        parcelsTaken = 0;
    }

    boolean heardWithin(long nowNs, long periodNs) {
        return heard && nowNs - heardNs < periodNs;
    }

    /**
     * How much later than on a sound network its answers are due, with a lost packet each way. One that has been silent for
     * longer than such a loss explains gets no more time.
     */
    long delayNs(long nowNs, Timeouts timeouts) {
        long delayNs = transit.delayNs(timeouts);
        return heardWithin(nowNs, timeouts.unansweredNs() + Math.min(delayNs, timeouts.patienceNs())) ? 4 * delayNs : 0;
    }

    static long longestDelayNs(Peer[] peers, long nowNs, Timeouts timeouts) {
        return Math.max(peers[0].delayNs(nowNs, timeouts), peers[1].delayNs(nowNs, timeouts));
    }

    /** When its link or its lanes last brought any part of a backlog. */
    long backlogCameNs() {
        return Math.max(parcelNs, transit.backlogCameNs);
    }

    boolean tellsTime() {
        return said.wallMicros() != 0;
    }

    /** Its time of day less this machine's monotonic clock. That is short by the status's trip. */
    long clockOffsetMicros() {
        return said.wallMicros() - saidNs / 1000;
    }

    boolean tellsAgreedTime() {
        return said.agreedMicros() != 0;
    }

    /** The same of its {@link AgreedClock}. */
    long agreedOffsetMicros() {
        return said.agreedMicros() - saidNs / 1000;
    }

    boolean tellsWitnessedTime() {
        return said.witnessedMicros() > 0;
    }

    long witnessedOffsetMicros() {
        return said.witnessedMicros() - saidNs / 1000;
    }

    /** This replica's latest run on its disk. */
    int runStored() {
        return said.runStored();
    }

    boolean isSound() {
        return heard && said.recovering() == Bool.NO;
    }

    /** Whether it is heard, and its disk works. */
    boolean isUsable(long nowNs, long periodNs) {
        return heardWithin(nowNs, periodNs) && !isStuck(said);
    }

    /** A status of an earlier release ends before that field. */
    static boolean isStuck(StatusDecoder status) {
        return status.limit() - status.offset() > StatusDecoder.diskStuckEncodingOffset() && status.diskStuckRaw() == 1;
    }

    boolean isDiskLow() {
        return said.diskLowRaw() != 0;
    }

    boolean followsOnly() {
        return said.followsOnlyRaw() != 0;
    }

    boolean isDisputed() {
        return said.disputedRaw() != 0;
    }

    /** Whether it agrees with a site only because it took that one's checkpoint, for all that is known. */
    boolean isCopyOf(Site source) {
        return said.copiedFrom() == source.ordinal() + 1;
    }

    /** Whether the two have only one opinion of the state between them. */
    boolean isTwinOf(Peer other) {
        return isCopyOf(other.site) || other.isCopyOf(site);
    }

    /** Whether it could take orders as the primary. */
    boolean isFit() {
        return !followsOnly() && said.unfitRaw() == 0;
    }

    boolean leads(int epoch) {
        boolean elected = said.proposedAfterEpoch() != 0 && said.campaign() == electedCampaign;
        return (said.role() == Role.PRIMARY || elected) && said.epoch() == epoch;
    }

    boolean follows(int epoch) {
        return said.role() == Role.BACKUP && said.epoch() == epoch && said.promised() == epoch;
    }

    /** Whether it takes the journal from this replica as its primary, and not by a {@link Detour}. */
    boolean wantsLead() {
        return said.wanted() == Stream.LEAD;
    }

    boolean isTakingOver() {
        return said.role() == Role.CANDIDATE || said.role() == Role.FETCHING;
    }

    boolean isPreparing() {
        return said.preparingRaw() != 0;
    }

    boolean owesVote() {
        return said.voteOwedRaw() != 0;
    }

    /** An empty, damaged or old folder, which vouches for nothing. */
    boolean isIncomplete() {
        return said.incomplete() == Bool.YES || isOnFormerFolder;
    }
}
