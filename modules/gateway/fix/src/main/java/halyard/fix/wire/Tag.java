package halyard.fix.wire;

/** The fields of the published dictionary that the code names. */
public final class Tag {
    public static final int ACCOUNT = 1;
    public static final int AVG_PX = 6;
    public static final int BEGIN_SEQ_NO = 7;
    public static final int CHECK_SUM = 10;
    public static final int CL_ORD_ID = 11;
    public static final int CUM_QTY = 14;
    public static final int END_SEQ_NO = 16;
    public static final int EXEC_ID = 17;
    public static final int EXEC_INST = 18;
    public static final int EXEC_REF_ID = 19;
    public static final int SECURITY_ID_SOURCE = 22;
    public static final int LAST_PX = 31;
    public static final int LAST_QTY = 32;
    public static final int LINES_OF_TEXT = 33;
    public static final int MSG_SEQ_NUM = 34;
    public static final int MSG_TYPE = 35;
    public static final int NEW_SEQ_NO = 36;
    public static final int ORDER_ID = 37;
    public static final int ORDER_QTY = 38;
    public static final int ORD_STATUS = 39;
    public static final int ORD_TYPE = 40;
    public static final int ORIG_CL_ORD_ID = 41;
    public static final int POSS_DUP_FLAG = 43;
    public static final int PRICE = 44;
    public static final int REF_SEQ_NUM = 45;
    public static final int SECURITY_ID = 48;
    public static final int SENDER_COMP_ID = 49;
    public static final int SENDING_TIME = 52;
    public static final int SIDE = 54;
    public static final int SYMBOL = 55;
    public static final int TARGET_COMP_ID = 56;
    public static final int TEXT = 58;
    public static final int TIME_IN_FORCE = 59;
    public static final int TRANSACT_TIME = 60;
    public static final int POSS_RESEND = 97;
    public static final int ENCRYPT_METHOD = 98;
    public static final int STOP_PX = 99;
    public static final int CXL_REJ_REASON = 102;
    public static final int ORD_REJ_REASON = 103;
    public static final int HEART_BT_INT = 108;
    public static final int MAX_FLOOR = 111;
    public static final int TEST_REQ_ID = 112;
    public static final int QUOTE_ID = 117;
    public static final int ORIG_SENDING_TIME = 122;
    public static final int GAP_FILL_FLAG = 123;
    public static final int EXPIRE_TIME = 126;
    public static final int BID_PX = 132;
    public static final int OFFER_PX = 133;
    public static final int BID_SIZE = 134;
    public static final int OFFER_SIZE = 135;
    public static final int RESET_SEQ_NUM_FLAG = 141;
    public static final int NO_RELATED_SYM = 146;
    public static final int HEADLINE = 148;
    public static final int EXEC_TYPE = 150;
    public static final int LEAVES_QTY = 151;
    public static final int SUBSCRIPTION_REQUEST_TYPE = 263;
    public static final int NO_QUOTE_ENTRIES = 295;
    public static final int NO_QUOTE_SETS = 296;
    public static final int QUOTE_STATUS = 297;
    public static final int QUOTE_CANCEL_TYPE = 298;
    public static final int QUOTE_ENTRY_ID = 299;
    public static final int QUOTE_SET_ID = 302;
    public static final int SECURITY_REQ_ID = 320;
    public static final int SECURITY_RESPONSE_ID = 322;
    public static final int SECURITY_STATUS_REQ_ID = 324;
    public static final int UNSOLICITED_INDICATOR = 325;
    public static final int SECURITY_TRADING_STATUS = 326;
    public static final int HIGH_PX = 332;
    public static final int LOW_PX = 333;
    public static final int QUOTE_ENTRY_REJECT_REASON = 368;
    public static final int REF_TAG_ID = 371;
    public static final int REF_MSG_TYPE = 372;
    public static final int SESSION_REJECT_REASON = 373;
    public static final int EXEC_RESTATEMENT_REASON = 378;
    public static final int BUSINESS_REJECT_REF_ID = 379;
    public static final int BUSINESS_REJECT_REASON = 380;
    public static final int TOT_NO_RELATED_SYM = 393;
    public static final int EXPIRE_DATE = 432;
    public static final int CXL_REJ_RESPONSE_TO = 434;
    public static final int MASS_CANCEL_REQUEST_TYPE = 530;
    public static final int MASS_CANCEL_RESPONSE = 531;
    public static final int MASS_CANCEL_REJECT_REASON = 532;
    public static final int TOTAL_AFFECTED_ORDERS = 533;
    public static final int PASSWORD = 554;
    public static final int SECURITY_LIST_REQUEST_TYPE = 559;
    public static final int SECURITY_REQUEST_RESULT = 560;
    public static final int ROUND_LOT = 561;
    public static final int WORKING_INDICATOR = 636;
    public static final int TRADING_SESSION_SUB_ID = 625;
    public static final int NEXT_EXPECTED_MSG_SEQ_NUM = 789;
    public static final int ORD_STATUS_REQ_ID = 790;
    public static final int LAST_LIQUIDITY_IND = 851;
    public static final int LAST_FRAGMENT = 893;

    // The venue's own.
    public static final int EPOCH = 20001;
    public static final int SEQUENCE = 20002;
    public static final int POSITION = 20003;
    public static final int REPORT_NUMBER = 20004;
    public static final int TIME_MICROS = 20005;
    public static final int ACTION_KIND = 20006;
    public static final int OUTCOME = 20007;
    public static final int FILL_COUNT = 20008;
    public static final int FILL_INDEX = 20009;
    public static final int FIRST_CL_ORD_ID = 20010;
    public static final int ORDER_SESSION = 20011;
    public static final int REDUCE_QTY = 20012;
    public static final int ORDER_SYMBOL = 20013;
    public static final int ORDER_LEAVES_QTY = 20014;
    public static final int ORDER_CUM_QTY = 20015;
    public static final int CANCEL_CAUSE = 20016;
    public static final int RETRY_CAUSE = 20020;
    public static final int RETRY_AFTER_MS = 20021;
    public static final int TRY_SITE = 20022;
    public static final int REQUEST_SEQ_NUM = 20023;
    public static final int REPLAY_ALL = 20030;
    public static final int HISTORY_CHANGED = 20031;
    public static final int CANCEL_ON_DISCONNECT_MS = 20032;
    public static final int FIRST_LOGON = 20033;
    public static final int SHARD = 20034;
    public static final int ERA = 20035;
    public static final int PREVIOUS_ERA = 20036;
    public static final int TICK_SIZE = 20040;
    public static final int TRADING_STATE = 20041;
    public static final int MAX_ORDER_QTY = 20042;
    public static final int SELF_TRADE_MODE = 20050;
    public static final int BID_OUTCOME = 20051;
    public static final int OFFER_OUTCOME = 20052;
    public static final int ENTRY_TEXT = 20053;
    public static final int RISK_ACTION = 20060;
    public static final int MAX_LONG_QTY = 20061;
    public static final int MAX_SHORT_QTY = 20062;
    public static final int MAX_QUOTE_VOLUME = 20063;
    public static final int MAX_QUOTE_NET = 20064;
    public static final int WINDOW_MS = 20065;
    public static final int FREEZE_MS = 20066;
    public static final int LONG_USE = 20067;
    public static final int SHORT_USE = 20068;
    public static final int OPERATOR_MAX_LONG_QTY = 20069;
    public static final int OPERATOR_MAX_SHORT_QTY = 20070;
    public static final int BLOCKED = 20071;
    public static final int BLOCKED_BY_OPERATOR = 20072;
    public static final int FROZEN = 20073;

    /** Of a tag that is neither FIX 4.4's nor the venue's own. */
    static final int NO_SLOT = 0;

    private static final int STANDARD_SLOTS = 1024;
    private static final int FIRST_OWN = 20_000;
    private static final int OWN_SLOTS = 128;
    static final int SLOTS = STANDARD_SLOTS + OWN_SLOTS;

    private Tag() {}

    /** A place in a small table of tags. */
    static int slotOf(int tag) {
        if (tag < STANDARD_SLOTS) {
            return Math.max(tag, NO_SLOT);
        }
        return tag >= FIRST_OWN && tag < FIRST_OWN + OWN_SLOTS ? tag - FIRST_OWN + STANDARD_SLOTS : NO_SLOT;
    }

    static int inSlot(int slot) {
        return slot < STANDARD_SLOTS ? slot : slot - STANDARD_SLOTS + FIRST_OWN;
    }
}
