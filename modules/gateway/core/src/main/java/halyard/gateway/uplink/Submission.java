package halyard.gateway.uplink;

import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.shardprotocol.Naming;
import halyard.shardprotocol.SubmitEntry;
import org.jspecify.annotations.Nullable;

/** An action, and what a replica is told with it. Mutable and reused. */
public class Submission {
    /** In place of an epoch: any replica just looks the ID up. */
    public static final int LOOKUP = 0;

    public final Action action = new Action();

    /** If it is set, it has just the action, which then needs no encoding. */
    public @Nullable ByteReader encoded;

    /** Unique to each sending. */
    public long number;

    public int epoch;
    /** On the loop's own clock. Only a cancel is sequenced after it. */
    public long expiresNs;

    // As in SubmitEntry, for its latest sending.
    public boolean resubmission;
    public int graceMs;
    public long generation;
    public boolean keepsGuard;
    public long firstOrderSeen = SubmitEntry.NOT_FIRST;
    public boolean followsMassCancel;
    /** A new order has an empty one if it may be a root. */
    public @Nullable Naming naming;
}
