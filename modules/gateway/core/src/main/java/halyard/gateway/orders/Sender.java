package halyard.gateway.orders;

import halyard.gateway.base.Caller;
import halyard.gateway.base.Context;
import halyard.gateway.base.Meters;
import halyard.gateway.directory.ShardRules;
import halyard.gateway.reports.SessionReports;
import halyard.gateway.uplink.KnownHistory;
import halyard.gateway.uplink.PrimarySilences.Silence;
import halyard.gateway.uplink.Submission;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.AttemptTags;
import halyard.orders.FeatureLevel;
import halyard.orders.Generation;
import halyard.orders.Origin;
import halyard.orders.RejectCause;
import halyard.shardprotocol.SubmitEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One connection of a session, as its actions and mass cancels know it. A session extends it, since each further object that a
 * plain order reached would be a cache miss.
 */
public abstract class Sender extends Caller {
    /** What the general path keeps of it on one shard. */
    static final class OnShard {
        /** Those in the ring are not counted. */
        int pendingAttempts;

        /** The turn of the latest mass cancel that was sent, or action that was sequenced. Nothing earlier may follow it. */
        long passingTurn;
        /** See {@link Pacing}. */
        long pacedUntilNs;

        @Nullable
        Lines lines;
    }

    /** What its requests carry from now on. Without one they are a sharer's. */
    public long generation = Generation.NONE;

    /** For cancel-on-disconnect, or 0. */
    public int graceMs;

    /** If not, its orders leave the session's cancel-on-disconnect as it is. */
    public boolean isConnection;

    final OrderListener listener;
    int pendingMassCancels;
    long pacedUntilNs;

    private final @Nullable OnShard[] onShards;
    private long programName;

    /** A bit for each of the first shards whose stream has shown an action of this very connection as the holder's. */
    private long seenToHold;

    /** Likewise for a new order. It keeps a plain order from reaching for {@link #firstOrdersSeen}. */
    private long seenToOrder;

    /** By shard. See {@link SubmitEntry#firstOrderSeen}. */
    private long[] firstOrdersSeen = {};

    private List<Silence> logonSilences = List.of();

    protected Sender(Context context, int key, Meters meters, OrderListener listener) {
        super(context, key, meters, listener);
        this.listener = listener;
        onShards = new OnShard[context.venue().shardCount()];
        programName = AttemptTags.wide(context.loop().random());
    }

    /** A program that gives all its connections one name knows their actions for its own. Otherwise each has a name to itself. */
    public void nameProgram(long name) {
        programName = name > 0 ? name : programName;
    }

    public Origin originOf(Action sequenced) {
        if (sequenced.session != key) {
            return Origin.OTHER;
        }
        if (sequenced.sender != Action.UNNAMED) {
            return sequenced.sender == programName ? Origin.OWN : Origin.OTHER;
        }
        return sequenced.isShared ? Origin.OTHER : Origin.HOLDER;
    }

    /** Loads the cache lines that an order or an ack needs of it. The sum only keeps those loads. */
    public long warm() {
        return key + tickedNs + seenToHold;
    }

    /** On any shard. See {@link Pacing}. */
    public boolean isPaced(long awakeNs) {
        return awakeNs < pacedUntilNs;
    }

    public boolean awaitsMassCancels() {
        return pendingMassCancels > 0;
    }

    /** Why it may not send such an action for now, or null. */
    protected abstract @Nullable RejectCause barTo(ActionKind kind);

    /** Whether the shard has heard of the last change to the firm's accounts. */
    protected abstract boolean hasAccountsKnownTo(ShardRules shard);

    /** A shard has journaled that generation, whose acks may come next. */
    protected abstract void onSuccession(int shard, long holder);

    protected abstract SessionReports reports();

    /** For {@link Action#sender}. Behind an action of its own, whatever the holder sends is its own until {@link #onSuccession}. */
    protected long nameOn(int shard) {
        return (seenToHold & bitOf(shard)) != 0 ? Action.UNNAMED : programName;
    }

    /** The live stream shows an action that this connection sent. */
    void onOwnAction(int shard, Action sequenced) {
        if (sequenced.sender != Action.UNNAMED && !sequenced.isShared && generation != Generation.NONE) {
            seenToHold |= bitOf(shard);
        }
        if ((seenToOrder & bitOf(shard)) == 0 && isConnection && sequenced.entersAnOrder()) {
            seenToOrder |= bitOf(shard);
            firstOrdersSeen[shard] = SubmitEntry.NOT_FIRST;
        }
    }

    /** Call it as a connection logs on, with the position that is known of each shard. It keeps the array. */
    public void onLogon(long[] positions, List<Silence> silences) {
        firstOrdersSeen = positions;
        logonSilences = silences;
    }

    /** Says what an action does to cancel-on-disconnect. The primary decides its bits, but an ack is quickest if they stay. */
    void describeGuard(Submission attempt, int shard, KnownHistory known) {
        Action action = attempt.action;
        boolean ties = action.wouldTie(isConnection, graceMs != 0);
        boolean mayBeFirst = (seenToOrder & bitOf(shard)) == 0 && !ties && action.entersAnOrder();
        attempt.firstOrderSeen = mayBeFirst ? placeOfLogonOn(shard) : SubmitEntry.NOT_FIRST;
        boolean isFirst = attempt.firstOrderSeen != SubmitEntry.NOT_FIRST;
        boolean hasBits = (ties || isFirst) && known.featureLevel() >= FeatureLevel.SEEN_GUARDS;
        action.ties = hasBits && ties;
        action.releases = hasBits && isFirst;
    }

    /** A logon in a silence counts from its end, for an order that shows the client to have outlived that. */
    private long placeOfLogonOn(int shard) {
        long known = firstOrdersSeen[shard];
        if (known == SubmitEntry.NOT_FIRST) {
            return known;
        }
        Silence silence = logonSilences.get(shard);
        boolean isSure = silence.hasEndedBy(inputSinceNs);
        return SubmitEntry.placeOfLogon(isSure ? Math.max(known, silence.position()) : known, isSure);
    }

    OnShard on(int shard) {
        OnShard part = onShards[shard];
        if (part == null) {
            part = new OnShard();
            onShards[shard] = part;
        }
        return part;
    }

    void onPassing(int shard, long turn) {
        OnShard part = on(shard);
        part.passingTurn = Math.max(part.passingTurn, turn);
    }

    private static long bitOf(int shard) {
        return shard < Long.SIZE ? 1L << shard : 0;
    }
}
