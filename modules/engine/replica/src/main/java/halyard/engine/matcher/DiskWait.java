package halyard.engine.matcher;

import java.util.function.BooleanSupplier;

/** A question to the history, which may have to wait in the {@link DiskWaits}. */
public abstract class DiskWait implements BooleanSupplier {
    /** The order in which one firm's are served. */
    enum Rank {
        /** It may close or shrink an open order. */
        URGENT,
        /** Its session waits behind it. */
        HOLDS_SESSION,
        OTHER
    }

    public int firm;
    public Rank rank = Rank.OTHER;
    /** For the {@link DiskWaits}: it is given up if its turn has not come by then. */
    long turnByNs;
    /** The same, for its answer. */
    long answerByNs;

    /** Tries to end it, and returns false if the history's answer is pending. */
    @Override
    public abstract boolean getAsBoolean();

    /** Ends it without the history's answer. */
    abstract void giveUp();
}
