package halyard.inspect;

/** Nothing is damaged, but an emptied replica is still copying its older events from its peers. */
public final class UnfetchedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnfetchedException(Replica replica) {
        super(replica + " was emptied, and has yet to fetch its older events into " + replica.folder());
    }
}
