package halyard.fix.orders;

import halyard.fix.wire.Fields;
import halyard.fix.wire.Header;
import halyard.fix.wire.Malformed;
import halyard.fix.wire.Message;
import halyard.fix.wire.MsgType;
import halyard.fix.wire.Tag;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;

/** A request with a term that the venue doesn't have, such as a least quantity, is refused rather than half obeyed. */
public final class AllowedTags {
    /** A repeating group. Each entry has one {@code first}, and {@code members} has those of nested groups too. */
    private record Group(int first, IntHashSet members) {}

    private static final int LAST_OF_FIX_4_4 = 956;

    // These can't change what an order does. docs/fix.md names them.
    private static final int[] NOTES = {58, 60, 75, 229, 354, 355, 376, 377, 494, 526, 583, 586};
    private static final int[] OF_THE_CLIENT = {47, 76, 109, 453, 528, 529, 581, 582, 660, 1028};
    private static final int[] HANDLING = {12, 13, 21, 70, 77, 100, 140, 203, 479, 544, 589, 590, 591, 635, 775};
    private static final int[] OF_THE_INSTRUMENT = {
        15, 22, 48, 106, 107, 167, 207, 223, 225, 228, 231, 255, 348, 349, 350, 351, 454, 460, 461, 470, 471, 472, 543,
        762
    };

    /** Terms that are accepted at the one value which says nothing new: regular settlement, per unit, and so on. */
    private static final Int2ObjectHashMap<String> USUAL = new Int2ObjectHashMap<>();

    private static final Int2ObjectHashMap<Group> GROUPS = new Int2ObjectHashMap<>();

    static {
        USUAL.put(63, "0");
        USUAL.put(114, "N");
        USUAL.put(121, "N");
        USUAL.put(423, "2");
        USUAL.put(537, "1");
        USUAL.put(854, "0");
        GROUPS.put(386, new Group(336, setOf(new int[] {336, 625})));
        GROUPS.put(453, new Group(448, setOf(new int[] {447, 448, 452, 523, 802, 803})));
        GROUPS.put(454, new Group(455, setOf(new int[] {455, 456})));
        GROUPS.put(627, new Group(628, setOf(new int[] {628, 629, 630})));
        GROUPS.put(802, new Group(523, setOf(new int[] {523, 803})));
    }

    /** The members of the groups that are ignored. */
    private static final IntHashSet REPEATED = setOf(new int[] {447, 448, 452, 455, 456, 523, 628, 629, 630, 802, 803});

    private static final int[] SCOPE = {Tag.CL_ORD_ID, Tag.ACCOUNT, Tag.SYMBOL, Tag.SIDE};
    private static final int[] TERMS = {
        Tag.ORDER_QTY,
        Tag.ORD_TYPE,
        Tag.PRICE,
        Tag.TIME_IN_FORCE,
        Tag.EXEC_INST,
        Tag.STOP_PX,
        Tag.MAX_FLOOR,
        Tag.EXPIRE_TIME,
        Tag.EXPIRE_DATE,
        Tag.SELF_TRADE_MODE
    };
    private static final int[] NAMED = {Tag.ORIG_CL_ORD_ID, Tag.FIRST_CL_ORD_ID, Tag.ORDER_ID};

    private static final IntHashSet NEW_ORDER = request(SCOPE, TERMS);
    private static final IntHashSet REPLACE = request(SCOPE, TERMS, NAMED);
    private static final IntHashSet CANCEL = request(SCOPE, TERMS, NAMED, new int[] {Tag.REDUCE_QTY});
    private static final IntHashSet STATUS = request(SCOPE, TERMS, new int[] {Tag.ORDER_ID, Tag.ORD_STATUS_REQ_ID});
    private static final IntHashSet MASS_CANCEL = request(
            new int[] {Tag.CL_ORD_ID, Tag.MASS_CANCEL_REQUEST_TYPE, Tag.SYMBOL, Tag.ACCOUNT, Tag.ORDER_SESSION});
    private static final IntHashSet SECURITY_LIST = request(
            new int[] {Tag.SECURITY_REQ_ID, Tag.SECURITY_LIST_REQUEST_TYPE, Tag.SYMBOL, Tag.SUBSCRIPTION_REQUEST_TYPE});
    private static final IntHashSet SECURITY_STATUS =
            request(new int[] {Tag.SECURITY_STATUS_REQ_ID, Tag.SYMBOL, Tag.SUBSCRIPTION_REQUEST_TYPE});
    private static final IntHashSet MASS_QUOTE =
            request(new int[] {Tag.QUOTE_ID, Tag.ACCOUNT, Tag.NO_QUOTE_SETS, 131, 301});
    private static final IntHashSet QUOTE_CANCEL =
            request(new int[] {Tag.QUOTE_ID, Tag.ACCOUNT, Tag.QUOTE_CANCEL_TYPE, Tag.NO_QUOTE_ENTRIES, 131, 301});
    private static final IntHashSet IN_QUOTE_SETS = setOf(
            OF_THE_INSTRUMENT,
            new int[] {Tag.QUOTE_SET_ID, Tag.NO_QUOTE_ENTRIES, Tag.QUOTE_ENTRY_ID, Tag.SYMBOL, 60, 304, 311, 893},
            new int[] {Tag.BID_PX, Tag.OFFER_PX, Tag.BID_SIZE, Tag.OFFER_SIZE});
    private static final IntHashSet IN_CANCELLED_QUOTES = setOf(OF_THE_INSTRUMENT, new int[] {Tag.SYMBOL});
    private static final int[] RISK_SCOPE = {Tag.CL_ORD_ID, Tag.ACCOUNT, Tag.SYMBOL};
    private static final IntHashSet RISK_REQUEST = request(RISK_SCOPE);
    private static final IntHashSet RISK_CHANGE = request(
            RISK_SCOPE, IntStream.rangeClosed(Tag.RISK_ACTION, Tag.FREEZE_MS).toArray());
    private static final IntHashSet TEST = setOf(new int[] {Tag.TEST_REQ_ID});

    private AllowedTags() {}

    public static void check(Message message, char type) {
        IntHashSet allowed = switch (type) {
            case MsgType.NEW_ORDER -> NEW_ORDER;
            case MsgType.REPLACE -> REPLACE;
            case MsgType.CANCEL -> CANCEL;
            case MsgType.MASS_CANCEL -> MASS_CANCEL;
            case MsgType.STATUS_REQUEST -> STATUS;
            case MsgType.SECURITY_LIST_REQUEST -> SECURITY_LIST;
            case MsgType.SECURITY_STATUS_REQUEST -> SECURITY_STATUS;
            case MsgType.MASS_QUOTE -> MASS_QUOTE;
            case MsgType.QUOTE_CANCEL -> QUOTE_CANCEL;
            case MsgType.RISK_CHANGE -> RISK_CHANGE;
            case MsgType.RISK_REQUEST -> RISK_REQUEST;
            default -> TEST;
        };
        for (int i = 0; i < message.fieldCount(); i++) {
            int tag = message.tagAt(i);
            if (MsgType.isOfQuotes(type)
                    && (type == MsgType.MASS_QUOTE ? IN_QUOTE_SETS : IN_CANCELLED_QUOTES).contains(tag)) {
                continue; // QuoteReader checks the groups.
            }
            // An engine whose dictionary lacks a group sorts its fields among the others when it resends.
            if (GROUPS.containsKey(tag) && !Fields.flag(message, Tag.POSS_DUP_FLAG)) {
                checkCount(message, i);
            }
            if (Header.isEnvelope(tag) || allowed.contains(tag)) {
                if (message.indexOf(tag) != i) {
                    throw new Malformed(tag, Malformed.TAG_TWICE, "comes twice");
                }
            } else if (USUAL.containsKey(tag)) {
                Fields.oneOf(message, tag, USUAL.get(tag));
            } else if (!REPEATED.contains(tag)) {
                int reason = tag > LAST_OF_FIX_4_4 ? Malformed.INVALID_TAG : Malformed.TAG_NOT_FOR_THIS_TYPE;
                throw new Malformed(tag, reason, "is not supported in this message");
            }
        }
    }

    private static void checkCount(Message message, int index) {
        int tag = message.tagAt(index);
        Group group = GROUPS.get(tag);
        int entries = 0;
        for (int i = index + 1; i < message.fieldCount() && group.members.contains(message.tagAt(i)); i++) {
            entries += message.tagAt(i) == group.first ? 1 : 0;
        }
        if (Fields.numberOrNegative(message.valueAt(index)) != entries) {
            throw new Malformed(tag, Malformed.WRONG_GROUP_COUNT, "must count its group's " + entries + " entries");
        }
    }

    private static IntHashSet request(int[]... lists) {
        IntHashSet set = setOf(lists);
        List.of(NOTES, OF_THE_CLIENT, HANDLING, OF_THE_INSTRUMENT).forEach(ignored -> set.addAll(setOf(ignored)));
        return set;
    }

    private static IntHashSet setOf(int[]... lists) {
        var set = new IntHashSet();
        Arrays.stream(lists).flatMapToInt(Arrays::stream).forEach(set::add);
        return set;
    }
}
