package halyard.gateway.core;

import halyard.orders.Action;

/** An action, and what a replica is told with it. Mutable and reused. */
class Submission {
    /** In place of an epoch: any replica just looks the ID up. */
    static final int LOOKUP = 0;

    final Action action = new Action();

    /** Unique to each sending. */
    long number;

    int epoch;
    /** On the loop's own clock. Only a cancel is sequenced after it. */
    long expiresNs;

    // As in SubmitEntry, for its latest sending.
    boolean resubmission;
    int graceMs;
    long connection;
    boolean isShared;
    boolean followsMassCancel;
}
