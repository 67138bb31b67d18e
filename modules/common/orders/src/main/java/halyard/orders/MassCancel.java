package halyard.orders;

import org.jspecify.annotations.Nullable;

/**
 * A request to cancel some of a firm's resting orders. Its ID belongs to its scope, target and instrument, and is apart
 * from the IDs of actions.
 *
 * @param target the account, or the session's number within the firm; 0 for the whole firm
 * @param instrument 0 means all
 * @param firstAccount with {@code lastAccount}, the only accounts that it touches
 * @param mark its client's tag or else its gateway's, which tells the sweep that this request started from an earlier one's with the same ID; or 0
 */
public record MassCancel(
        Scope scope, int target, int instrument, ClientId id, int firstAccount, int lastAccount, long mark) {
    public static final long MARK_LIMIT = AttemptTags.WIDE_LIMIT;

    /** The order of the constants is stored and sent. */
    public enum Scope {
        ACCOUNT,
        SESSION,
        FIRM,
        /** An account's quotes. They all go at its start, so a later quote never keeps a side that is yet to be cancelled. */
        QUOTES;

        public boolean targetsAnAccount() {
            return this == ACCOUNT || this == QUOTES;
        }
    }

    private static final Scope[] SCOPES = Scope.values();
    /** A stand-in's scope lies above the bits of every instrument. */
    private static final int SCOPE_SHIFT = 20;

    /** In the stored scope: a range of accounts follows the ID. */
    private static final int HAS_ACCOUNTS = 0x40;
    /** In the stored scope: a mark comes last. */
    private static final int HAS_MARK = 0x20;

    public MassCancel {
        id = id.copy();
    }

    public MassCancel(Scope scope, int target, int instrument, ClientId id) {
        this(scope, target, instrument, id, 1, Integer.MAX_VALUE, 0);
    }

    /** For a firm that has lost some of its accounts, whose orders must rest. Only its gateway can ask for that. */
    public MassCancel within(int first, int last) {
        return new MassCancel(scope, target, instrument, id, first, last, mark);
    }

    public MassCancel marked(long newMark) {
        return new MassCancel(scope, target, instrument, id, firstAccount, lastAccount, newMark);
    }

    public boolean touches(int account) {
        return account >= firstAccount && account <= lastAccount;
    }

    public static MassCancel ofAccount(int account, int instrument, ClientId id) {
        return new MassCancel(Scope.ACCOUNT, account, instrument, id);
    }

    public static MassCancel ofQuotes(int account, int instrument, ClientId id) {
        return new MassCancel(Scope.QUOTES, account, instrument, id);
    }

    /** The orders that a session sent, on any account. */
    public static MassCancel ofSession(int number, int instrument, ClientId id) {
        return new MassCancel(Scope.SESSION, number, instrument, id);
    }

    public static MassCancel ofFirm(int instrument, ClientId id) {
        return new MassCancel(Scope.FIRM, 0, instrument, id);
    }

    /** Why it is malformed, or null. */
    public @Nullable String problem() {
        if (!id.hasValidText()) {
            return "the client ID must be 1 to 36 printable ASCII characters";
        }
        if (instrument < 0 || instrument > Action.MAX_INSTRUMENT) {
            return "there is no such instrument";
        }
        if (firstAccount < 1 || lastAccount < firstAccount) {
            return "its range of accounts is empty";
        }
        if (mark < 0 || mark >= MARK_LIMIT) {
            return "its mark is out of range";
        }
        return switch (scope) {
            case ACCOUNT, QUOTES -> target >= 1 ? null : "the account must be at least 1";
            case SESSION -> target >= 1 && target <= SessionKey.MAX_NUMBER ? null : "the session must be 1 to 65535";
            case FIRM -> target == 0 ? null : "a mass cancel of the whole firm has the target 0";
        };
    }

    /** The account, {@link SessionKey} or firm whose orders it cancels. */
    public int owner(int firm) {
        return switch (scope) {
            case ACCOUNT, QUOTES -> target;
            case SESSION -> SessionKey.of(firm, target);
            case FIRM -> firm;
        };
    }

    /**
     * Makes an action that stands in for it in the primary's queues and in the index of IDs. It is urgent and keeps its
     * place in its session, as a reduce does, and its instrument is one that no real action has.
     */
    public void toStandIn(int session, Action action) {
        action.kind = ActionKind.REDUCE;
        action.session = session;
        action.account = owner(SessionKey.firm(session));
        action.instrument = (scope.ordinal() + 1) << SCOPE_SHIFT | instrument;
        action.clientId.set(id);
        action.refId.set(id);
        action.quantity = 1 + mark;
        action.price = sparesAccounts() ? (long) firstAccount << Integer.SIZE | lastAccount : 0;
        action.reservation = false;
    }

    public static boolean isStandIn(Action action) {
        return action.instrument > Action.MAX_INSTRUMENT;
    }

    public static MassCancel fromStandIn(Action action) {
        Scope scope = SCOPES[(action.instrument >>> SCOPE_SHIFT) - 1];
        int target = switch (scope) {
            case ACCOUNT, QUOTES -> action.account;
            case SESSION -> SessionKey.number(action.account);
            case FIRM -> 0;
        };
        var request = new MassCancel(scope, target, action.instrument & ((1 << SCOPE_SHIFT) - 1), action.clientId)
                .marked(action.quantity - 1);
        return action.price == 0 ? request : request.within((int) (action.price >>> Integer.SIZE), (int) action.price);
    }

    public void write(ByteWriter out) {
        out.writeByte(scope.ordinal() | (sparesAccounts() ? HAS_ACCOUNTS : 0) | (mark != 0 ? HAS_MARK : 0));
        out.writeVarLong(target);
        out.writeVarLong(instrument);
        id.write(out);
        if (sparesAccounts()) {
            out.writeVarLong(firstAccount);
            out.writeVarLong(lastAccount);
        }
        if (mark != 0) {
            out.writeVarLong(mark);
        }
    }

    public boolean sparesAccounts() {
        return firstAccount != 1 || lastAccount != Integer.MAX_VALUE;
    }

    /** Throws {@link MalformedDataException} unless it is well formed. */
    public static MassCancel read(ByteReader in) {
        int head = in.readByte();
        Scope scope = ByteReader.constant(SCOPES, head & ~(HAS_ACCOUNTS | HAS_MARK));
        var request = new MassCancel(scope, in.readVarInt(), in.readVarInt(), ControlCodec.readId(in));
        if ((head & HAS_ACCOUNTS) != 0) {
            request = request.within(in.readVarInt(), in.readVarInt());
        }
        if ((head & HAS_MARK) != 0) {
            request = request.marked(in.readVarLong());
        }
        String problem = request.problem();
        if (problem != null) {
            throw new MalformedDataException(problem);
        }
        return request;
    }
}
