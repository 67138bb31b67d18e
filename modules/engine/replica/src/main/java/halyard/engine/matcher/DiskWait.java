package halyard.engine.matcher;

import java.util.function.BooleanSupplier;

/** A question to the history, which may have to wait in the {@link DiskWaits}. */
public abstract class DiskWait implements BooleanSupplier {
    /** The order in which one firm's are served. Urgent ones also go before every other firm's that are not. */
    enum Rank {
        /** It may close or shrink an open order. */
        URGENT,
        /** Its session waits behind it. */
        HOLDS_SESSION,
        OTHER
    }

    public int firm;
    public Rank rank = Rank.OTHER;
    /** Whether giving it up is a plain reject, which is of more use soon than a late answer. */
    public boolean mayBeShed;

    /** For the {@link DiskWaits}: it is given up if its turn has not come by then. */
    long turnByNs;

    long addedNs;
    long startedNs;

    /** Tries to end it, and returns false if the history's answer is pending. */
    @Override
    public abstract boolean getAsBoolean();

    /** Ends it without the history's answer. */
    abstract void giveUp();
}
