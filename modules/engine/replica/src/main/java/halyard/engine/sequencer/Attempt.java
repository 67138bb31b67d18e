package halyard.engine.sequencer;

import halyard.engine.RelayedLink;
import halyard.history.IdState;
import halyard.orders.Action;
import halyard.orders.MassCancel;
import halyard.orders.RejectCause;
import halyard.shardprotocol.Naming;
import halyard.shardprotocol.Resolution;
import org.jspecify.annotations.Nullable;

/** An action that a gateway has sent, with whom to answer. Mutable and reused. */
public final class Attempt {
    public final Action action = new Action();
    public RelayedLink from;
    public long number;
    /** The only epoch that may sequence it. */
    int epoch;

    public boolean resubmission;
    /** The credit that it took, if any. */
    Credits.@Nullable Balance credit;
    /** Its session's grace period for cancel-on-disconnect, or 0. */
    int graceMs;
    /** Its connection's, or 0. */
    long generation;
    /** What that makes it, as it is being settled. */
    Holders.Standing standing = Holders.Standing.SHARER;
    /** After this it may not be sequenced. */
    public long expiresNs;

    /** It says nothing of cancel-on-disconnect. */
    boolean keepsGuard;
    /** See {@link halyard.shardprotocol.SubmitEntry#firstOrderSeen}. */
    long firstOrderSeen;
    /** The mass cancel that it is or follows, if any. */
    @Nullable
    Convoy convoy;

    /** See {@link halyard.shardprotocol.SubmitEntry#mayBeRoot}. */
    boolean mayBeRoot;

    /** Only of a text client's amendment. */
    @Nullable
    OrderSearch search;

    private @Nullable OrderSearch spareSearch;

    // For KnownIds.
    long ownHash;
    long refHash;
    IdState ownInHistory = IdState.PENDING;
    IdState refInHistory = IdState.PENDING;
    /** What is known of the history covers the IDs that were sequenced before this number. */
    long historyReaches;

    // For HeldAttempts.
    long ticket;
    long heldNs;
    boolean isHeld;
    /** The matcher has been asked about its IDs, and has yet to answer. */
    boolean isAsked;
    /** When it was asked, the ID that it names was known to be sequenced. */
    public boolean refIsSequenced;
    /** It is a cancel that waits for the disk, and holds up nothing meanwhile. */
    boolean isAside;
    /** Whether it is in its session's queue, which one that is aside leaves on reaching the front. */
    boolean isInLine;

    Attempt(RelayedLink from) {
        this.from = from;
    }

    void set(Attempt other) {
        action.set(other.action);
        from = other.from;
        number = other.number;
        epoch = other.epoch;
        resubmission = other.resubmission;
        credit = other.credit;
        graceMs = other.graceMs;
        generation = other.generation;

        expiresNs = other.expiresNs;
        keepsGuard = other.keepsGuard;
        firstOrderSeen = other.firstOrderSeen;
        convoy = other.convoy;
        mayBeRoot = other.mayBeRoot;
        setNaming(other.search == null ? null : other.search.naming);
        ownHash = other.ownHash;
        refHash = other.refHash;
        ownInHistory = other.ownInHistory;
        refInHistory = other.refInHistory;
        historyReaches = other.historyReaches;
    }

    void setNaming(@Nullable Naming naming) {
        if (naming == null) {
            search = null;
            return;
        }
        if (spareSearch == null) {
            spareSearch = new OrderSearch();
        }
        search = spareSearch;
        search.start(naming);
    }

    /** Null unless only the matcher knows what it means. */
    public @Nullable Naming pendingNaming() {
        return search != null && search.resolution == Resolution.PENDING ? search.naming : null;
    }

    /** It will not be sequenced, though it may yet be answered as a repeat. */
    void onRefused() {
        if (convoy != null && MassCancel.isStandIn(action)) {
            convoy.isRefused = true;
        }
    }

    /** It is not sequenced, but its ID may have an outcome. So it gets no reject, and its gateway answers "unknown". */
    void leaveUndecided() {
        onRefused();
        from.direct.undecided(number);
    }

    void reject(RejectCause cause) {
        onRefused();
        from.direct.reject(number, cause);
    }
}
