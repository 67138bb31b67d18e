package halyard.orders;

import org.jspecify.annotations.Nullable;

/**
 * A change that a firm makes to its own risk limits, blocks or protection. Quantities are in lots, or {@link #UNLIMITED}. Each kind reads
 * only its own fields.
 */
public record RiskChange(
        Kind kind,
        int account,
        int instrument,
        long maxLong,
        long maxShort,
        long maxVolume,
        long maxNet,
        int windowMs,
        int freezeMs) {
    /** In place of a limit's account or instrument: each one that has no limit of its own. */
    public static final int EVERY = MarketControl.EVERY;

    public static final long UNLIMITED = MarketControl.UNLIMITED;

    /** The order of the constants is sent. */
    public enum Kind {
        LIMIT,
        REMOVE_LIMIT,
        BLOCK,
        UNBLOCK,
        PROTECT,
        UNFREEZE
    }

    public static RiskChange limit(int account, int instrument, long maxLong, long maxShort) {
        return new RiskChange(Kind.LIMIT, account, instrument, maxLong, maxShort, 0, 0, 0, 0);
    }

    public static RiskChange removeLimit(int account, int instrument) {
        return of(Kind.REMOVE_LIMIT, account, instrument);
    }

    /** Refuses the account's new orders and replaces, and cancels its open ones. */
    public static RiskChange block(int account) {
        return of(Kind.BLOCK, account, EVERY);
    }

    public static RiskChange unblock(int account) {
        return of(Kind.UNBLOCK, account, EVERY);
    }

    /** A freeze time of 0 lasts until {@link #unfreeze}. */
    public static RiskChange protect(
            int account, int instrument, int windowMs, long maxVolume, long maxNet, int freezeMs) {
        return new RiskChange(Kind.PROTECT, account, instrument, 0, 0, maxVolume, maxNet, windowMs, freezeMs);
    }

    public static RiskChange unfreeze(int account, int instrument) {
        return of(Kind.UNFREEZE, account, instrument);
    }

    /** For the kinds that have no more fields. */
    public static RiskChange of(Kind kind, int account, int instrument) {
        return new RiskChange(kind, account, instrument, 0, 0, 0, 0, 0, 0);
    }

    /** Why it is malformed, or null. */
    public @Nullable String problem() {
        try {
            toControl(1);
            return null;
        } catch (IllegalArgumentException e) {
            return e.getMessage();
        }
    }

    /** Throws {@link IllegalArgumentException} if it is malformed. */
    public MarketControl toControl(int firm) {
        var by = MarketControl.Authority.FIRM;
        if ((kind == Kind.BLOCK || kind == Kind.UNBLOCK) && instrument != EVERY) {
            throw new IllegalArgumentException("that is for all instruments, so it names none");
        }
        return switch (kind) {
            case LIMIT ->
                new MarketControl.LimitRisk(
                        by, firm, account, instrument, new MarketControl.RiskLimit(maxLong, maxShort));
            case REMOVE_LIMIT -> new MarketControl.LimitRisk(by, firm, account, instrument, null);
            case BLOCK, UNBLOCK -> new MarketControl.BlockAccount(by, firm, account, kind == Kind.BLOCK);
            case PROTECT -> toProtection();
            case UNFREEZE -> new MarketControl.Unfreeze(instrument, account);
        };
    }

    /** The control itself allows an empty window, since journals of 0.3.0 may have one. */
    private MarketControl.Protect toProtection() {
        var set = new MarketControl.Protect(instrument, account, windowMs * 1000L, maxVolume, maxNet, freezeMs * 1000L);
        if (windowMs == 0 && set.hasALimit()) {
            throw new IllegalArgumentException("a protection with a limit needs a window of at least 1 ms");
        }
        return set;
    }
}
