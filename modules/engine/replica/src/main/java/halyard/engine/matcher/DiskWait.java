package halyard.engine.matcher;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** A question to the history, which may have to wait in the {@link DiskWaits}. */
public abstract class DiskWait implements BooleanSupplier {
    /** The order in which one firm's are served. Urgent ones also go before every other firm's that are not. */
    enum Rank {
        /** It may close or shrink an open order. */
        URGENT,
        /** Any other cancel or reduce. Its firm can't tell that the order is not open. */
        CANCEL,
        /** Its session waits behind it. */
        HOLDS_SESSION,
        OTHER
    }

    /** A firm whose queue has stood for longer than a burst takes asks for more than its share of the disk. */
    public enum Shedding {
        /** A plain reject is of more use soon than a late answer. */
        AS_A_REJECT(100, 10),
        /** A resubmission can only be told "unknown", so a burst of them has much longer to drain. */
        AS_UNKNOWN(1000, 50),
        /** A cancel of an order that is not open. Its gateway has left it little more time than this. */
        AS_A_CANCEL(0, 250),
        NEVER(Long.MAX_VALUE, Long.MAX_VALUE);

        final long burstNs;

        /** The longest wait for a turn after that. */
        final long waitNs;

        Shedding(long burstMs, long waitMs) {
            burstNs = TimeUnit.MILLISECONDS.toNanos(burstMs);
            waitNs = TimeUnit.MILLISECONDS.toNanos(waitMs);
        }
    }

    public int firm;
    public Rank rank = Rank.OTHER;
    public Shedding shedding = Shedding.NEVER;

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
