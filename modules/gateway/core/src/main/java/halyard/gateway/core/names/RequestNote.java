package halyard.gateway.core.names;

import halyard.gateway.core.GatewayCore;
import halyard.orders.ClientId;
import halyard.shardprotocol.NameList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a text client's request meant when it came. The primary never hears of a request that a gateway refuses, and yet a
 * later one may name its order by that ID. The ID is also free for another order, so a reference is bound to a note, and
 * not to an ID.
 *
 * <p>Times in nanoseconds are on the loop's own clock.
 */
public final class RequestNote {
    public static final String AMBIGUOUS = "its chain is ambiguous; name the order by its first ID";

    /** Every request and query has been answered by then, unless it was lost with its core. */
    private static final long ANSWERED_NS = 2_000_000_000;

    /** Checks keep chains shorter than this. */
    private static final int MAX_LINKS_FOLLOWED = 64;

    private enum State {
        UNANSWERED,
        /** It was answered with anything but an ack. */
        FAILED,
        ACKED
    }

    public final SpelledId own;
    /** 0 if the gateway knew of none with its symbol. */
    final int instrument;
    /** Its place among its port's requests. */
    final long serial;

    /** Its shard had come at least so far. */
    final long camePosition;

    /** When it came, or {@link NameList#UNDATED} if a client has only told of it. */
    final long datedNs;

    final long cameNs;

    @Nullable
    Notebook writer;
    /** The note that had its place in a table, and gets it back if this request turns out to be invalid. */
    @Nullable
    RequestNote displaced;

    /** Null for a new order. */
    private @Nullable ClientId named;
    /** {@link #named} is known to be an order's first ID. */
    private boolean namesFirstId;
    /** The note that {@link #named} had when this request came. */
    private @Nullable RequestNote via;
    /** The nearest unused IDs that were named by the notes which {@link #next} has passed. */
    private List<ClientId> leftOut = List.of();
    /** The named note had failed by then, so the client may have given its ID to another order. */
    private boolean namedAFailure;
    /** The ID that its chain of notes began with. */
    private ClientId root;

    private boolean isRootFirstId = true;
    /** See {@link #basis()}. */
    private RequestNote basis = this;

    private @Nullable ClientId expectedFirstId;
    private boolean expectsNoOrder;

    /** The note that its own ID had before, while that is busy. */
    private @Nullable RequestNote earlier;
    /** One of the earlier notes meant another order. */
    private boolean isReuse;

    private State state = State.UNANSWERED;
    private @Nullable ClientId ackedFirstId;
    /** How many requests that are bound to it would suffer if its ID were sequenced for another order. */
    private int holders;

    /** The note that counts this request among its {@link #holders}. */
    private @Nullable RequestNote held;

    private long busyUntilNs;

    /** The {@link NameChecks} have looked {@link #named} up since this request came. */
    private boolean isChecked;
    /** The order that it led to. Null if it was unused: this request then meant {@link #via}, whatever the ID becomes. */
    private @Nullable ClientId checkedFirstId;

    private long checkedByNs = Long.MIN_VALUE;

    RequestNote(SpelledId own, int instrument, long serial, long camePosition, long datedNs, long cameNs) {
        this.own = own;
        this.instrument = instrument;
        this.serial = serial;
        this.camePosition = camePosition;
        this.datedNs = datedNs;
        this.cameNs = cameNs;
        root = own.id();
        busyUntilNs = cameNs + ANSWERED_NS;
    }

    /** The ID that it names, or that order's first ID if the gateway knows it. A new order names itself. */
    public ClientId named() {
        return Objects.requireNonNullElse(named, own.id());
    }

    public boolean namesFirstId() {
        return namesFirstId;
    }

    /** The first of the requests that were unanswered in a row when this one came. They all likely mean one order. */
    public RequestNote basis() {
        return basis;
    }

    /** Has the request rejected, retryably, unless it turns out to mean the order with this first ID. */
    public void expect(ClientId firstId) {
        expectedFirstId = firstId.copy();
    }

    /** The same if it turns out to mean any order. */
    public void expectNoOrder() {
        expectsNoOrder = true;
    }

    /** Until this is false, a client that heard of its failure could give the ID that it names to another order too soon. */
    public boolean isBeingChecked(long nowNs) {
        return nowNs < checkedByNs;
    }

    public boolean isAmendment() {
        return named != null;
    }

    /** The first ID of the order that it names, or null while that order is in any doubt. */
    public @Nullable ClientId firstId(long nowNs) {
        RequestNote note = this;
        for (int links = 0; note != null && links < MAX_LINKS_FOLLOWED; links++) {
            if (note.checkedFirstId != null) {
                return note.via == null || note.checkedFirstId.equals(root) ? note.checkedFirstId : null;
            }
            if (note.via != null && note.via.isAcked(nowNs)) {
                return note.via.ackedFirstId;
            }
            if (note.namesFirstId || (note.via != null && !note.via.isAmendment())) {
                return note.named;
            }
            note = note.meantTheNote() ? note.via : null;
        }
        return null;
    }

    void listNames(NameList names, long nowNs) {
        names.clear();
        if (namesFirstId) {
            return;
        }
        names.expectsNoOrder = expectsNoOrder;
        if (expectedFirstId != null) {
            names.expected.set(expectedFirstId);
        }
        if (isAcked(nowNs)) {
            names.add(own.id());
        } else if (via == null || via.isAcked(nowNs)) {
            names.add(named());
        } else {
            names.root.set(root);
            addNamed(names, namedAFailure || !via.isAmendment() || !isRootFirstId, nowNs);
        }
        ClientId checkedOrder = null;
        for (RequestNote note = nextIn(names, nowNs); note != null && !names.isCut; note = note.nextIn(names, nowNs)) {
            names.isCut = note.awaitsEarlier(nowNs);
            if (!names.isCut && (note.next(nowNs) == null || !note.meantTheNote())) {
                boolean mayMeanUnheardUse = note.namedAFailure ? note.next(nowNs) != null : !isRootFirstId;
                note.addNamed(names, mayMeanUnheardUse, nowNs);
            } else if (!names.isCut) {
                names.leaveOut(note.named());
            }
            // The last two places are kept for ending a list so, since no check would shorten it.
            boolean hasRoom = names.size() + 2 <= NameList.MAX_NAMES;
            if (note.checkedFirstId != null && !(hasRoom && note.wasLedToOwnLink(nowNs))) {
                if (checkedOrder != null && !checkedOrder.equals(note.checkedFirstId)) {
                    return; // It has two orders, and more names would change nothing.
                }
                checkedOrder = note.checkedFirstId;
            }
        }
    }

    /** Whether the request that it names is still on its way, and so will likely be sequenced just before it. */
    public boolean followsUnanswered(long nowNs) {
        return via != null && via.isUnanswered(nowNs);
    }

    /** Whether it gives its ID to another order while earlier requests with that ID, or bound to it, have no answer. */
    public boolean awaitsEarlier(long nowNs) {
        passIdleEarlier(nowNs);
        return isReuse && earlier != null;
    }

    /** For a request that no shard will hear of. Does nothing if it has had an answer before. */
    public void onUnsent(GatewayCore core) {
        if (instrument != 0 && !own.isVague()) {
            core.shardOf(instrument).names.onAnswered(this);
        } else if (fail()) {
            release();
        }
    }

    boolean beganWith(ClientId id) {
        return root.equals(id);
    }

    void nameFirstId(ClientId firstId) {
        named = firstId.copy();
        namesFirstId = true;
        root = named;
    }

    void name(ClientId id, @Nullable RequestNote meaning) {
        named = id.copy();
        via = meaning;
        namedAFailure = meaning != null && meaning.hasFailed(cameNs);
        root = meaning == null ? named : meaning.root;
        isRootFirstId = meaning != null && meaning.isRootFirstId;
    }

    /** Its chain may have a new beginning. {@code stored} is what the ID that it names had meant at another gateway. */
    void bindAgain(@Nullable RequestNote stored) {
        if (via != null) {
            root = via.root;
            isRootFirstId = via.isRootFirstId;
        } else if (stored != null && namesUnheardId() && state != State.ACKED && checkedFirstId == null) {
            name(named(), stored);
        }
    }

    /** Call it once it names its order. {@code replaced} is the note that its own ID had. */
    void begin(@Nullable RequestNote replaced) {
        if (via != null && via.isUnanswered(cameNs)) {
            basis = via.basis;
        }
        if (via != null && !via.own.id().equals(own.id())) {
            hold(via);
        }
        if (replaced != null && !replaced.isAcked(cameNs)) {
            // One root is no proof if the ways there differ: an ID on one of them may have been in use all along.
            isReuse = replaced.awaitsEarlier(cameNs)
                    || !replaced.root.equals(root)
                    || (via != null && !replaced.named().equals(named));
            earlier = replaced;
            passIdleEarlier(cameNs);
        }
    }

    /** Its ID has been sequenced. A request that gets another order's ack as a repeat will count as failed. */
    void onAck(ClientId firstId, boolean isOriginal, boolean isOfAmendment) {
        for (RequestNote note = this; note != null; note = note.earlier) {
            // A new order waits for no earlier request with its ID, so its ack may find one still unanswered.
            boolean mayHaveMadeIt = isOriginal && (isOfAmendment || !note.isAmendment());
            if (note.state == State.UNANSWERED && (mayHaveMadeIt || note.root.equals(firstId))) {
                note.state = State.ACKED;
                note.ackedFirstId = firstId;
                note.unlink();
            }
        }
    }

    /** Returns false if it has had an answer before. */
    boolean fail() {
        boolean isNews = state == State.UNANSWERED;
        if (isNews) {
            state = State.FAILED;
            basis = this;
        }
        return isNews;
    }

    /** It keeps no other note in memory from now on, and so no longer knows what the ID that it names meant. */
    void drop() {
        unlink();
        earlier = null;
        displaced = null;
    }

    /** The amendment that it is bound to, unless the venue knows that one's order itself. */
    @Nullable
    RequestNote next(long nowNs) {
        while (via != null && isChecked && via.addsNoNameTo(this, nowNs)) {
            if (leftOut.size() < NameList.MAX_LEFT_OUT) {
                List<ClientId> unused = via.meantTheNote() ? List.of(via.named()) : List.of();
                leftOut = Stream.of(leftOut, unused, via.leftOut)
                        .flatMap(List::stream)
                        .limit(NameList.MAX_LEFT_OUT)
                        .toList();
            }
            via = via.via;
        }
        return leadsOn(via, nowNs) ? via : null;
    }

    boolean namesUnheardId() {
        return via == null && isAmendment() && !namesFirstId;
    }

    /** Keeps the note's ID from going to another order until this request is over. */
    void hold(RequestNote note) {
        held = note;
        note.holders++;
        note.busyUntilNs = busyUntilNs;
    }

    boolean needsCheck(long nowNs) {
        return !isChecked && hasFailed(nowNs) && (namesUnheardId() || leadsOn(via, nowNs));
    }

    void onCheckBegun(long nowNs) {
        checkedByNs = nowNs + ANSWERED_NS;
    }

    /** {@code firstId} is that of the order which the named ID leads to, or null if the ID is unused. */
    void onChecked(@Nullable ClientId firstId, long nowNs) {
        release();
        isChecked = true;
        checkedFirstId = firstId == null ? null : firstId.copy();
        next(nowNs); // Shortening each link as it is checked keeps every walk short.
    }

    /** The ID that it names may be used again as far as this request goes. */
    void release() {
        checkedByNs = Long.MIN_VALUE;
        if (held != null) {
            held.holders--;
        }
        held = null;
    }

    private void unlink() {
        release();
        via = null;
        leftOut = List.of();
        basis = this;
    }

    /** The {@link #next} note. A copy of a request that came by another way may name an ID that this passes. */
    private @Nullable RequestNote nextIn(NameList names, long nowNs) {
        RequestNote next = next(nowNs);
        for (int i = 0; i < leftOut.size() && !names.isCut; i++) {
            names.leaveOut(leftOut.get(i));
        }
        return next;
    }

    private boolean addsNoNameTo(RequestNote later, long nowNs) {
        return isChecked
                && !awaitsEarlier(nowNs)
                && via != null
                && via.leadsOnForGood(nowNs)
                && (checkedFirstId == null || checkedFirstId.equals(later.checkedFirstId));
    }

    /** An ack would end the chain here, and then the request that names this one must still be in it. */
    private boolean leadsOnForGood(long nowNs) {
        return leadsOn(this, nowNs) && state == State.FAILED && earlier == null;
    }

    /** Whether its check met a copy from a gateway that didn't know the chain, which ends at a link and not at an order. */
    private boolean wasLedToOwnLink(long nowNs) {
        RequestNote note = named().equals(checkedFirstId) ? null : this;
        for (int links = 0; note != null && links < NameList.MAX_NAMES; links++) {
            RequestNote next = note.next(nowNs);
            if (note.leftOut.contains(checkedFirstId)
                    || (next != null && next.own.id().equals(checkedFirstId))) {
                return true;
            }
            note = next;
        }
        return false;
    }

    private boolean meantTheNote() {
        return isChecked && checkedFirstId == null;
    }

    /** Positions lag, so a name is dated too where its client may have just used that ID at another gateway. */
    private void addNamed(NameList names, boolean isDated, long nowNs) {
        if (via == null || !via.isAcked(nowNs)) {
            names.add(named(), camePosition, isDated ? datedNs : NameList.UNDATED);
            if (via != null && via.isAmendment() && !namedAFailure) {
                names.dateOnlyAmendment();
            }
        } else {
            names.add(named());
        }
    }

    private void passIdleEarlier(long nowNs) {
        while (earlier != null && !earlier.isBusy(nowNs)) {
            if (earlier.state == State.ACKED) {
                state = State.ACKED; // It came as a duplicate.
                ackedFirstId = earlier.ackedFirstId;
                drop();
            } else {
                earlier = earlier.earlier;
            }
        }
    }

    boolean isBusy(long nowNs) {
        return isUnanswered(nowNs) || (state != State.ACKED && holders > 0 && nowNs < busyUntilNs);
    }

    boolean isUnanswered(long nowNs) {
        return state == State.UNANSWERED && nowNs - cameNs < ANSWERED_NS;
    }

    public boolean isAcked(long nowNs) {
        passIdleEarlier(nowNs);
        return state == State.ACKED;
    }

    public boolean hasFailed(long nowNs) {
        return !isAcked(nowNs) && !isUnanswered(nowNs);
    }

    private static boolean leadsOn(@Nullable RequestNote note, long nowNs) {
        return note != null && note.isAmendment() && !note.isAcked(nowNs);
    }
}
