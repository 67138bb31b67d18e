package halyard.orders;

/**
 * A market control that a firm asks for. Its event is that of its control. One that equals an earlier request changes nothing, and is its own
 * event, so a late copy can't undo what the firm has set since.
 *
 * @param attemptTag tells its caller's own resend, from feature level 8. It is no part of what makes two requests the same.
 */
public record FirmRequest(int firm, ClientId id, MarketControl control, long attemptTag) implements Control {
    /** How many of each firm's the books remember. Earlier ones are known by their {@link RiskReceipt}s. */
    public static final int REMEMBERED = 4096;

    /** The order of the constants is sent. */
    public enum Verdict {
        DONE,
        REPEATED,
        /** The shard has all the limits, blocks or protections that it takes. */
        NO_ROOM,
        /** The shard's directory gives the account to another firm. */
        NOT_OWNED
    }

    public FirmRequest {
        if (!id.hasValidText()) {
            throw new IllegalArgumentException("the client ID must be 1 to 36 printable ASCII characters");
        }
        if (attemptTag < 0 || attemptTag >= AttemptTags.WIDE_LIMIT) {
            throw new IllegalArgumentException("the attempt tag is out of range");
        }
        accountOf(firm, control);
    }

    public FirmRequest(int firm, ClientId id, MarketControl control) {
        this(firm, id, control, Action.NO_ATTEMPT);
    }

    /** What all its copies have in common. */
    public FirmRequest untagged() {
        return new FirmRequest(firm, id, control);
    }

    /** It is {@link MarketControl#EVERY} for the firm's default limit. */
    public int account() {
        return accountOf(firm, control);
    }

    /** If so, a gateway sends it only after it has asked every shard for room. */
    public static boolean needsRoomEverywhere(MarketControl control) {
        var own = MarketControl.Authority.FIRM;
        return control instanceof MarketControl.LimitRisk row
                ? row.by() == own && row.limit() != null && row.instrument() == MarketControl.EVERY
                : control instanceof MarketControl.BlockAccount block && block.by() == own && block.blocked();
    }

    private static int accountOf(int firm, MarketControl control) {
        var own = MarketControl.Authority.FIRM;
        if (control instanceof MarketControl.LimitRisk row && row.by() == own && row.firm() == firm) {
            return row.account();
        } else if (control instanceof MarketControl.BlockAccount block && block.by() == own && block.firm() == firm) {
            return block.account();
        } else if (control instanceof MarketControl.Protect protect) {
            return protect.account();
        } else if (control instanceof MarketControl.Unfreeze reset) {
            return reset.account();
        } else if (control instanceof MarketControl.PullQuotes pull && pull.trip() == 0) {
            return pull.account();
        }
        throw new IllegalArgumentException("that control is not the firm's to give");
    }
}
