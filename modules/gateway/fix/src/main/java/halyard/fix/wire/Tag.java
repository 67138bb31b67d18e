package halyard.fix.wire;

/** The fields of the published dictionary that the code names. */
public final class Tag {
    public static final int ACCOUNT = 1;
    public static final int AVG_PX = 6;
    public static final int BEGIN_SEQ_NO = 7;
    public static final int CL_ORD_ID = 11;
    public static final int CUM_QTY = 14;
    public static final int END_SEQ_NO = 16;
    public static final int EXEC_ID = 17;
    public static final int EXEC_INST = 18;
    public static final int LAST_PX = 31;
    public static final int LAST_QTY = 32;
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
    public static final int CXL_REJ_REASON = 102;
    public static final int ORD_REJ_REASON = 103;
    public static final int HEART_BT_INT = 108;
    public static final int TEST_REQ_ID = 112;
    public static final int ORIG_SENDING_TIME = 122;
    public static final int GAP_FILL_FLAG = 123;
    public static final int RESET_SEQ_NUM_FLAG = 141;
    public static final int EXEC_TYPE = 150;
    public static final int LEAVES_QTY = 151;
    public static final int REF_TAG_ID = 371;
    public static final int REF_MSG_TYPE = 372;
    public static final int SESSION_REJECT_REASON = 373;
    public static final int BUSINESS_REJECT_REF_ID = 379;
    public static final int BUSINESS_REJECT_REASON = 380;
    public static final int CXL_REJ_RESPONSE_TO = 434;
    public static final int MASS_CANCEL_REQUEST_TYPE = 530;
    public static final int MASS_CANCEL_RESPONSE = 531;
    public static final int MASS_CANCEL_REJECT_REASON = 532;
    public static final int TOTAL_AFFECTED_ORDERS = 533;
    public static final int PASSWORD = 554;
    public static final int NEXT_EXPECTED_MSG_SEQ_NUM = 789;
    public static final int ORD_STATUS_REQ_ID = 790;
    public static final int LAST_LIQUIDITY_IND = 851;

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

    private Tag() {}
}
