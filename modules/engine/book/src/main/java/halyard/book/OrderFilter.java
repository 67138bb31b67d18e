package halyard.book;

import java.util.Arrays;

/** Selects the orders of some owners on some instruments. */
public final class OrderFilter {
    public static final OrderFilter ALL = new OrderFilter(1, Integer.MAX_VALUE, new int[0]);

    /** Says whose orders are wanted. */
    @FunctionalInterface
    public interface Owners {
        boolean has(int account, int session);
    }

    private final Owners owners;
    private final int[] instruments;

    /** Both ends of the range are included. No instruments means all of them. */
    public OrderFilter(int firstAccount, int lastAccount, int[] instruments) {
        this((account, session) -> account >= firstAccount && account <= lastAccount, instruments);
    }

    public OrderFilter(Owners owners, int[] instruments) {
        this.owners = owners;
        this.instruments = Arrays.stream(instruments).sorted().distinct().toArray();
    }

    boolean hasOwner(int account, int session) {
        return owners.has(account, session);
    }

    /** In rising order, each once. */
    int[] instruments() {
        return instruments;
    }
}
