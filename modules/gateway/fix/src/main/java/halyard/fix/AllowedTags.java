package halyard.fix;

import com.paritytrading.philadelphia.FIXMessage;
import halyard.fix.wire.Malformed;
import halyard.fix.wire.MsgType;
import halyard.fix.wire.Tag;
import java.util.Arrays;
import org.agrona.collections.IntHashSet;

/** A request with a term that the venue doesn't have, such as a stop price, is refused rather than half obeyed. */
final class AllowedTags {
    /** The standard header, but for its encrypted and XML parts. */
    private static final int[] HEADER = {34, 35, 43, 49, 50, 52, 56, 57, 97, 115, 116, 122, 128, 129, 142, 143, 347, 369
    };
    /** Notes and descriptions, which can't change what an order does. docs/fix.md names them. */
    private static final int[] IGNORED = {15, 21, 22, 48, 58, 60, 100, 167, 207, 354, 355, 453, 526, 528};
    /** Of the group Parties, which is ignored too. */
    private static final IntHashSet PARTY = setOf(new int[] {447, 448, 452});

    private static final int[] SCOPE = {Tag.CL_ORD_ID, Tag.ACCOUNT, Tag.SYMBOL, Tag.SIDE};
    private static final int[] TERMS = {Tag.ORDER_QTY, Tag.ORD_TYPE, Tag.PRICE, Tag.TIME_IN_FORCE, Tag.EXEC_INST};
    private static final int[] NAMED = {Tag.ORIG_CL_ORD_ID, Tag.ORDER_ID};

    private static final IntHashSet NEW_ORDER = setOf(HEADER, IGNORED, SCOPE, TERMS);
    private static final IntHashSet REPLACE = setOf(HEADER, IGNORED, SCOPE, TERMS, NAMED);
    private static final IntHashSet CANCEL =
            setOf(HEADER, IGNORED, SCOPE, NAMED, new int[] {Tag.ORDER_QTY, Tag.REDUCE_QTY});
    private static final IntHashSet STATUS =
            setOf(HEADER, IGNORED, SCOPE, new int[] {Tag.ORDER_ID, Tag.ORD_STATUS_REQ_ID});

    private static final IntHashSet MASS_CANCEL = setOf(HEADER, IGNORED, new int[] {
        Tag.CL_ORD_ID, Tag.MASS_CANCEL_REQUEST_TYPE, Tag.SYMBOL, Tag.ACCOUNT, Tag.ORDER_SESSION
    });

    private AllowedTags() {}

    static void check(FIXMessage message, char type) {
        IntHashSet allowed = switch (type) {
            case MsgType.NEW_ORDER -> NEW_ORDER;
            case MsgType.REPLACE -> REPLACE;
            case MsgType.CANCEL -> CANCEL;
            case MsgType.MASS_CANCEL -> MASS_CANCEL;
            default -> STATUS;
        };
        for (int i = 0; i < message.getFieldCount(); i++) {
            int tag = message.tagAt(i);
            if (!allowed.contains(tag)) {
                if (!PARTY.contains(tag)) {
                    throw new Malformed(tag, Malformed.TAG_NOT_FOR_THIS_TYPE, "is not supported in this message");
                }
            } else if (message.indexOf(tag) != i) {
                throw new Malformed(tag, Malformed.TAG_TWICE, "comes twice");
            }
        }
    }

    private static IntHashSet setOf(int[]... lists) {
        var set = new IntHashSet();
        Arrays.stream(lists).flatMapToInt(Arrays::stream).forEach(set::add);
        return set;
    }
}
