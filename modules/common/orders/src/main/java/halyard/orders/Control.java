package halyard.orders;

import java.util.List;

/**
 * A journal entry that is not an action, or the event of one: a {@link Setting}, or a step of a sweep. A sweep cancels
 * all that a mass cancel, a disconnect, a block or the end of a day covers, and is named by the position at which it started.
 */
public sealed interface Control
        permits Setting,
                MarketControl,
                Notice,
                FirmRequest,
                QuoteFence,
                GuardDecision,
                RiskReceipt,
                CommandStep,
                Control.StartMassCancel,
                Control.Disconnect,
                Control.Signature,
                Control.SetSessionValues,
                Control.CopiedNote,
                Control.NotesCopied,
                Control.CancelOrder,
                Control.EndSweep,
                Control.RestoreTrail,
                Control.TrailsRestored,
                Control.Swept {
    /** Starts a sweep for the session that asked. */
    record StartMassCancel(int session, MassCancel request) implements Control {}

    /** Starts one sweep of the orders that those sessions' {@link Setting.Guard}s take, and ends the guards. */
    record Disconnect(List<Integer> sessions) implements Control {
        /** So many fit in the room of an action. */
        public static final int MAX_SESSIONS = 30;

        public Disconnect {
            sessions = List.copyOf(sessions);
            if (sessions.size() > MAX_SESSIONS || sessions.stream().anyMatch(session -> session < 0)) {
                throw new IllegalArgumentException("a disconnect names up to 30 sessions");
            }
        }
    }

    /**
     * Says who gave the next settings of its epoch, guards aside. It changes nothing.
     *
     * @param operator empty on a venue without credentials
     */
    record Signature(String operator, int settings) implements Control {
        public Signature {
            if (!operator.matches("[!-~]{0,64}")) {
                throw new IllegalArgumentException("an operator's name is up to 64 printable ASCII characters");
            }
        }
    }

    /** Sets each value that is its slot's next. Its event has none of them, since nobody reads it. */
    record SetSessionValues(List<SessionValue> values) implements Control {
        public static final int MAX_ENCODED_LENGTH = 384;

        /** What its event keeps: only that a program has taken a session, which the gateways of earlier ones must see. */
        public SetSessionValues successions() {
            return new SetSessionValues(values.stream()
                    .filter(value -> value.slot() == SessionValue.Slot.PROGRAM)
                    .toList());
        }
    }

    /**
     * Fills an empty slot with what a release before 0.3.0 kept among the actions, as of that note's own entry. Its event is that of
     * {@link SetSessionValues}.
     */
    record CopiedNote(SessionRecord.Stored note) implements Control {
        public CopiedNote {
            SessionValue value = note.value();
            if (value.version() != 1
                    || value.text().length() > ClientId.MAX_TEXT_LENGTH
                    || value.slot().compareTo(SessionValue.Slot.DROP_COPY_MARK) > 0) {
                throw new IllegalArgumentException("a note is a short first value of a mark or an owner");
            }
        }
    }

    /** Each of a firm's notes has had its {@link CopiedNote}. */
    record NotesCopied(int firm) implements Control {
        public NotesCopied {
            if (firm < 1 || firm > SessionKey.MAX_FIRM) {
                throw new IllegalArgumentException("there is no firm " + firm);
            }
        }
    }

    /** Cancels one order if it is still open. Its event is then that of an ordinary cancel. */
    record CancelOrder(long sweep, int account, int instrument, ClientId id) implements Control {}

    /** Its event is {@link Swept}, unless the sweep has already ended. */
    record EndSweep(long sweep) implements Control {}

    /**
     * What the history shows of an order from before there were trails. The ID counts unless its {@link Trail} has one, and
     * the value, as the words of a {@link TradedValue}, while it has filled just this much.
     */
    record RestoreTrail(
            int account,
            int instrument,
            ClientId firstId,
            ClientId latestId,
            long filledQuantity,
            long valueHigh,
            long valueLow)
            implements Control {}

    /** No open order needs a {@link RestoreTrail} any more. */
    record TrailsRestored() implements Control {}

    /** Only an event. Unless it ends a mass cancel, the request is one that the venue made up. */
    record Swept(long sweep, CancelCause cause, int session, MassCancel request, long cancelled) implements Control {}

    /** Whether the next entry or event is a control. */
    static boolean isNext(ByteReader in) {
        int tag = in.peekByte();
        return tag >= ControlCodec.FIRST_TAG && !Action.isTag(tag);
    }

    /** Throws {@link MalformedDataException} unless it is well formed. */
    static Control read(ByteReader in) {
        return ControlCodec.read(in);
    }

    /** The same, if it must be of one kind. */
    static <T extends Control> T read(ByteReader in, Class<T> kind) {
        Control control = read(in);
        if (!kind.isInstance(control)) {
            throw new MalformedDataException("a " + kind.getSimpleName() + " was expected");
        }
        return kind.cast(control);
    }

    /** It needs no more room than an action, unless it states a length of its own. */
    default void write(ByteWriter out) {
        ControlCodec.write(this, out);
    }
}
