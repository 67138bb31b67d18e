package halyard.shardprotocol;

import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.EraPosition;
import halyard.orders.GuardOrigin;
import halyard.orders.MalformedDataException;
import halyard.orders.SessionKey;
import halyard.orders.Setting;

/**
 * All that a gateway core owes a shard of one session's requests for cancel-on-disconnect. It may arrive at any time, so it says what
 * it has seen.
 *
 * @param number is echoed in the answer
 * @param generation the highest of the connections that have asked, or 0
 * @param graceMs of the one that was here last
 * @param asked what the gateway knew when the latest of them asked
 * @param heard what it knew at their last message
 * @param isPresent one of them is still here
 * @param reason the first that any of them has
 */
public record GuardRequest(
        int session,
        long number,
        long generation,
        int graceMs,
        EraPosition asked,
        EraPosition heard,
        boolean isPresent,
        Reason reason,
        GuardOrigin origin) {
    public enum Reason {
        /** It has had no answer. */
        ASKED,
        /** It has had one, lacks its guard, and has spoken since. */
        LACKS,
        /** It got its guard at feature level 8, which didn't keep where. */
        RAISED
    }

    public static final int MAX_IN_A_MESSAGE = 1024;

    /** In an answer, in place of a period. */
    public static final int NOT_JUDGED = -1;

    public GuardRequest {
        if (session <= 0
                || SessionKey.number(session) == 0
                || generation < 0
                || Setting.Guard.problem(graceMs) != null) {
            throw new MalformedDataException("a session, its generation or its grace period is out of range");
        }
    }

    public static GuardRequest read(ByteReader in) {
        return new GuardRequest(
                in.readVarInt(),
                in.readVarLong(),
                in.readVarLong(),
                in.readVarInt(),
                EraPosition.read(in),
                EraPosition.read(in),
                in.readByte() != 0,
                readReason(in),
                GuardOrigin.read(in));
    }

    private static Reason readReason(ByteReader in) {
        int code = in.readVarInt();
        if (code < 0 || code >= Reason.values().length) {
            throw new MalformedDataException("no request for cancel-on-disconnect has the reason " + code);
        }
        return Reason.values()[code];
    }

    public void write(ByteWriter out) {
        out.writeVarLong(session);
        out.writeVarLong(number);
        out.writeVarLong(generation);
        out.writeVarLong(graceMs);
        asked.write(out);
        heard.write(out);
        out.writeByte(isPresent ? 1 : 0);
        out.writeVarLong(reason.ordinal());
        origin.write(out);
    }
}
