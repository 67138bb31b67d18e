package halyard.fix.session;

import halyard.fix.wire.Fields;
import halyard.fix.wire.Malformed;
import halyard.fix.wire.Message;
import halyard.fix.wire.MsgType;
import halyard.fix.wire.Outbox;
import halyard.fix.wire.Sender;
import halyard.fix.wire.Tag;
import halyard.fix.wire.Value;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a client's Logon asks for.
 *
 * @param session 0 while the SenderCompID is a name whose number is not known
 * @param number its MsgSeqNum
 * @param nextExpected its NextExpectedMsgSeqNum, or 0. If it has one, its answer must too.
 * @param graceMs for cancel-on-disconnect, or 0
 */
public record Logon(
        String key,
        String senderCompId,
        int session,
        boolean dropCopy,
        int heartbeatSeconds,
        long number,
        boolean resets,
        long nextExpected,
        boolean replaysAll,
        long graceMs) {
    /** How long the gateway may take to answer one. */
    public static final long LIMIT_NS = 4_000_000_000L;

    static final String ORDERS = "HALYARD";
    public static final String DROP_COPY = "HALYARD-COPY";

    private static final int MAX_HEARTBEAT_SECONDS = 300;
    private static final int MAX_COMP_ID_LENGTH = 64;
    private static final Pattern NAME = Pattern.compile("[ -~]{1,32}");

    /** {@code knownKey} is that of the session which this Logon resets, if any. */
    public static Logon read(Message message, @Nullable String knownKey) {
        require(MsgType.of(message) == MsgType.LOGON, Tag.MSG_TYPE, "must be A (Logon) in the first message");
        Value target = Fields.required(message, Tag.TARGET_COMP_ID);
        require(
                target.contentEquals(ORDERS) || target.contentEquals(DROP_COPY),
                Tag.TARGET_COMP_ID,
                "(TargetCompID) must be " + ORDERS + " or " + DROP_COPY);
        Value sender = Fields.required(message, Tag.SENDER_COMP_ID);
        long session = Fields.numberOrNegative(sender);
        boolean numbered = session >= 1 && session <= SessionKey.MAX_NUMBER;
        require(
                numbered || NAME.matcher(sender.toString()).matches(),
                Tag.SENDER_COMP_ID,
                "(SenderCompID) must be up to 32 printable ASCII bytes");
        Fields.oneOf(message, Tag.ENCRYPT_METHOD, "0");
        long heartbeat = Fields.number(message, Tag.HEART_BT_INT);
        require(
                heartbeat >= 1 && heartbeat <= MAX_HEARTBEAT_SECONDS,
                Tag.HEART_BT_INT,
                "(HeartBtInt) must be 1 to " + MAX_HEARTBEAT_SECONDS);
        long number = Fields.number(message, Tag.MSG_SEQ_NUM);
        boolean resets = Fields.flag(message, Tag.RESET_SEQ_NUM_FLAG);
        boolean saysNextExpected = Fields.has(message, Tag.NEXT_EXPECTED_MSG_SEQ_NUM);
        require(
                !saysNextExpected || Fields.number(message, Tag.NEXT_EXPECTED_MSG_SEQ_NUM) > 0,
                Tag.NEXT_EXPECTED_MSG_SEQ_NUM,
                "(NextExpectedMsgSeqNum) must be at least 1");
        require(
                number == 1 || (number > 1 && !resets),
                Tag.MSG_SEQ_NUM,
                "(MsgSeqNum) must be over 0, and 1 with ResetSeqNumFlag");
        require(
                knownKey != null || Fields.has(message, Tag.PASSWORD),
                Tag.PASSWORD,
                "(Password) must hold the firm's key");
        long nextExpected = saysNextExpected ? Fields.number(message, Tag.NEXT_EXPECTED_MSG_SEQ_NUM) : 0;
        return new Logon(
                knownKey != null
                        ? knownKey
                        : Fields.required(message, Tag.PASSWORD).toString(),
                sender.toString(),
                numbered ? (int) session : 0,
                target.contentEquals(DROP_COPY),
                (int) heartbeat,
                number,
                resets,
                resets ? Math.min(nextExpected, 1) : nextExpected,
                Fields.flag(message, Tag.REPLAY_ALL),
                graceMs(message, target.contentEquals(DROP_COPY)));
    }

    /** Uses the names and the number that the client expects, as far as they can be told, so that it reads a refusal. */
    public static Sender senderTo(@Nullable Message message, FixThread thread, Outbox outbox) {
        Value expected = message == null ? null : message.valueOf(Tag.NEXT_EXPECTED_MSG_SEQ_NUM);
        return new Sender(
                thread.loop,
                thread.draft,
                outbox,
                compId(message, Tag.TARGET_COMP_ID, ORDERS),
                compId(message, Tag.SENDER_COMP_ID, "UNKNOWN"),
                expected == null ? 1 : Math.max(1, Fields.numberOrNegative(expected)));
    }

    public boolean isNamed() {
        return !senderCompId.matches("0*" + session);
    }

    public Logon withSession(int found) {
        return new Logon(
                key,
                senderCompId,
                found,
                dropCopy,
                heartbeatSeconds,
                number,
                resets,
                nextExpected,
                replaysAll,
                graceMs);
    }

    /** Whether the client goes on from an earlier connection, without saying which message it expects. */
    public boolean hidesNextExpected() {
        return number > 1 && nextExpected == 0;
    }

    /**
     * Such a client can expect no more than the ceiling, or than one refusal for each earlier Logon. It asks for what
     * seems to be missing, and gets a gap fill.
     */
    public long firstNumberOfAnswers(long ceiling) {
        return hidesNextExpected() ? Math.max(ceiling, number) : Math.max(1, nextExpected);
    }

    /** The first of earlier connections' messages that it says it lacks. A new series of numbers says nothing of them. */
    public long firstLacked() {
        return number > 1 && nextExpected > 0 ? nextExpected : Long.MAX_VALUE;
    }

    public String targetCompId() {
        return dropCopy ? DROP_COPY : ORDERS;
    }

    /** Whether the request with this number and type may have changed something over an earlier connection. */
    public boolean follows(long requestNumber, char type) {
        return requestNumber < number && type != MsgType.STATUS_REQUEST;
    }

    private static long graceMs(Message message, boolean dropCopy) {
        if (!Fields.has(message, Tag.CANCEL_ON_DISCONNECT_MS)) {
            return 0;
        }
        long graceMs = Fields.number(message, Tag.CANCEL_ON_DISCONNECT_MS);
        String problem = dropCopy ? "a drop copy has no orders" : Setting.Guard.problem(graceMs);
        require(problem == null, Tag.CANCEL_ON_DISCONNECT_MS, "is bad: " + problem);
        return graceMs;
    }

    private static String compId(@Nullable Message message, int tag, String otherwise) {
        Value value = message == null ? null : message.valueOf(tag);
        return value == null || value.length() == 0 || value.length() > MAX_COMP_ID_LENGTH
                ? otherwise
                : value.toString();
    }

    private static void require(boolean holds, int tag, String problem) {
        if (!holds) {
            throw new Malformed(tag, Malformed.WRONG_VALUE, problem);
        }
    }
}
