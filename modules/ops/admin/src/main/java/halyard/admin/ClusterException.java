package halyard.admin;

/** A command on a cluster failed, for a reason that its message gives in the operator's terms. */
public final class ClusterException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ClusterException(String message) {
        super(message);
    }
}
