package halyard.book.resting;

import halyard.book.records.Order;
import halyard.orders.SessionKey;
import java.util.Arrays;
import org.agrona.collections.IntHashSet;

/** Selects the orders of some owners on some instruments. No instruments means all of them. */
public final class OrderFilter {
    public static final OrderFilter ALL = new OrderFilter(1, Integer.MAX_VALUE, new int[0]);
    /** Of every owner, the orders that are only for the day. */
    public static final OrderFilter DAY_ORDERS = new OrderFilter(1, Integer.MAX_VALUE, new int[0], true);

    private final int firstAccount;
    private final int lastAccount;
    private final IntHashSet accounts = new IntHashSet();
    private final IntHashSet sessions = new IntHashSet();
    private final IntHashSet firms = new IntHashSet();
    private final int[] instruments;
    private final boolean onlyForTheDay;

    /** Both ends of the range are included. */
    public OrderFilter(int firstAccount, int lastAccount, int[] instruments) {
        this(firstAccount, lastAccount, instruments, false);
    }

    private OrderFilter(int firstAccount, int lastAccount, int[] instruments, boolean onlyForTheDay) {
        this.onlyForTheDay = onlyForTheDay;
        this.firstAccount = firstAccount;
        this.lastAccount = lastAccount;
        this.instruments = Arrays.stream(instruments).sorted().distinct().toArray();
    }

    /** The orders of any of these accounts, sessions or firms. */
    public OrderFilter(
            Iterable<Integer> accounts, Iterable<Integer> sessions, Iterable<Integer> firms, int[] instruments) {
        this(Integer.MAX_VALUE, 0, instruments);
        accounts.forEach(this.accounts::add);
        sessions.forEach(this.sessions::add);
        firms.forEach(this.firms::add);
    }

    boolean selects(long at) {
        return hasOwner(Order.account(at), Order.session(at))
                && (!onlyForTheDay || Order.has(at, Order.FOR_THE_DAY))
                && (instruments.length == 0 || Arrays.binarySearch(instruments, Order.instrument(at)) >= 0);
    }

    private boolean hasOwner(int account, int session) {
        return (account >= firstAccount && account <= lastAccount)
                || accounts.contains(account)
                || sessions.contains(session)
                || firms.contains(SessionKey.firm(session));
    }

    Candidates candidatesIn(RestingOrders resting) {
        var candidates = new Candidates(resting);
        candidates.addAccounts(firstAccount, lastAccount);
        accounts.forEachInt(account -> candidates.addAccounts(account, account));
        sessions.forEachInt(candidates::addSession);
        firms.forEachInt(candidates::addFirm);
        return candidates;
    }

    /** Its sessions in rising order, or none if it has other owners too. */
    int[] onlySessions() {
        boolean hasOthers = firstAccount <= lastAccount || !accounts.isEmpty() || !firms.isEmpty();
        return hasOthers
                ? new int[0]
                : sessions.stream().mapToInt(Integer::intValue).sorted().toArray();
    }

    /** In rising order, each once. */
    int[] instruments() {
        return instruments;
    }
}
