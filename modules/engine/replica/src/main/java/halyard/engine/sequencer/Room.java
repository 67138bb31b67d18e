package halyard.engine.sequencer;

import halyard.engine.Census;
import halyard.journal.Journal;
import halyard.orders.Action;
import halyard.orders.Era;
import halyard.orders.MassCancel;
import halyard.orders.RejectCause;
import halyard.orders.SessionKey;
import halyard.replication.Replication;
import halyard.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * On the primary: refuses what the replicas' memory or disks have no room for, and orders that a recovery or a doubtful clock has barred. It
 * knows the books only by their {@link Census}.
 */
public final class Room {
    private final Loop loop;
    private final Journal journal;
    private final Replication replication;
    private final Census census;
    private final BookRoom books;
    private final CancelRoom cancels;
    private final WorkRoom work;
    private final DoubtfulDates dates;
    private final long bytesBeyondCancels;
    private long ordersOfShard;
    private boolean disksAreLow;
    private long cancelRoomBytes;
    private @Nullable RejectCause barToOrders;

    public Room(Loop loop, Journal journal, Replication replication, Census census, long reservedDiskBytes) {
        this.loop = loop;
        this.journal = journal;
        this.replication = replication;
        this.census = census;
        books = new BookRoom(census);
        cancels = new CancelRoom(census);
        work = new WorkRoom(census);
        dates = new DoubtfulDates(replication.stamps(), census);
        bytesBeyondCancels = DiskSpace.bytesBeyondCancels(reservedDiskBytes);
    }

    /** Starts an epoch. Each action that the matcher lacks must then be {@linkplain #inherit inherited}. */
    void restart() {
        books.restart(journal.end());
        work.restart(journal.end());
        dates.restart(journal.end());
    }

    Census census() {
        return census;
    }

    WorkRoom work() {
        return work;
    }

    void inherit(Action action) {
        work.count(action);
        if (mayRest(action)) {
            books.count(SessionKey.firm(action.session));
        }
    }

    /** Call it in each review and before an epoch's first {@link #refusal}, when all that was admitted is in the journal. */
    public void refresh() {
        // Only the matcher reads an era's start record, so until then it may be one that bars orders.
        boolean knowsEra = census.era() == Era.of(replication.epoch());
        barToOrders = !knowsEra ? RejectCause.NO_PRIMARY : census.barsOrders() ? RejectCause.RECOVERING : null;
        replication.capacities().setOpenOrders(census.openOrders());
        ordersOfShard = replication.capacities().ordersOfShard();
        followMatcher();
        disksAreLow = replication.lacksTwoDisksWithRoom();
        if (disksAreLow) {
            cancelRoomBytes = replication.capacities().cancelRoomOfTwoDisks();
        } else {
            cancels.clear();
        }
    }

    /** The part of {@link #refresh} that every turn needs. */
    public void followMatcher() {
        books.refresh(journal.end(), ordersOfShard);
        work.refresh(journal.end());
        if (dates.refresh(replication.isPrimary(), loop.recentNanoTime())) {
            loop.log(dates.alarm());
        }
    }

    /**
     * Why an action with a new ID must not be sequenced. With null it counts as sequenced, so ask last.
     *
     * @param targetIsKnown false for a cancel of an ID that was never sequenced
     */
    @Nullable
    RejectCause refusal(Action action, boolean targetIsKnown) {
        if (barToOrders != null && !action.kind.isUrgent()) {
            return barToOrders;
        }
        RejectCause byDates = dates.refusal(action);
        if (byDates != null) {
            return byDates;
        }
        int firm = SessionKey.firm(action.session);
        if (disksAreLow) {
            boolean fits =
                    action.kind.isUrgent() && cancels.admits(firm, kindOf(action, targetIsKnown), cancelRoomBytes);
            return fits ? null : RejectCause.DISK_FULL;
        }
        return !mayRest(action) || books.admits(firm) ? null : RejectCause.BOOK_FULL;
    }

    /** For operators: what is being refused, or an empty text. */
    public String note() {
        if (census.barsOrders()) {
            return "recovered, and rejecting new orders until 'halyard recover --open'";
        }
        if (disksAreLow) {
            return cancelRoomBytes > 0
                    ? "rejecting new orders: fewer than two of the shard's disks have room"
                    : "rejecting new orders and cancels: fewer than two of the shard's disks have any room left";
        }
        if (replication.isPrimary()
                && BookRoom.isNearlyFull(
                        census.openOrders(), replication.capacities().ordersOfShard())) {
            return "rejecting resting orders of the firms that have most: the books nearly fill the memory in "
                    + replication.capacities().smallestSite();
        }
        return dates.alarm();
    }

    /** A FIX logon must write one, and without it the firm could neither cancel nor hear its reports. */
    public boolean admitsSessionValue(int firm) {
        return !disksAreLow
                || cancels.admits(firm, CancelRoom.Kind.SESSION_VALUE, cancelRoomBytes + bytesBeyondCancels);
    }

    private static boolean mayRest(Action action) {
        return action.entersAnOrder() && action.mayStayOpen();
    }

    private static CancelRoom.Kind kindOf(Action action, boolean targetIsKnown) {
        if (MassCancel.isStandIn(action)) {
            return CancelRoom.Kind.MASS_CANCEL;
        }
        return targetIsKnown ? CancelRoom.Kind.KNOWN_ORDER : CancelRoom.Kind.UNKNOWN_ORDER;
    }
}
