package halyard.book;

import java.util.Arrays;

/** Selects the orders of a range of accounts on some instruments. */
public final class OrderFilter {
    public static final OrderFilter ALL = new OrderFilter(1, Integer.MAX_VALUE, new int[0]);

    private final int firstAccount;
    private final int lastAccount;
    private final int[] instruments;

    /** Both ends of the range are included. No instruments means all of them. */
    public OrderFilter(int firstAccount, int lastAccount, int[] instruments) {
        this.firstAccount = firstAccount;
        this.lastAccount = lastAccount;
        this.instruments = Arrays.stream(instruments).sorted().distinct().toArray();
    }

    boolean hasAccount(int account) {
        return account >= firstAccount && account <= lastAccount;
    }

    /** In rising order, each once. */
    int[] instruments() {
        return instruments;
    }
}
