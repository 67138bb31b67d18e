package halyard.fix.wire;

import java.util.List;
import java.util.regex.Pattern;

/** The messages of the published dictionary. */
public final class MsgType {
    public static final char HEARTBEAT = '0';
    public static final char TEST_REQUEST = '1';
    public static final char RESEND_REQUEST = '2';
    public static final char REJECT = '3';
    public static final char SEQUENCE_RESET = '4';
    public static final char LOGOUT = '5';
    public static final char EXECUTION_REPORT = '8';
    public static final char CANCEL_REJECT = '9';
    public static final char LOGON = 'A';
    public static final char NEWS = 'B';
    public static final char NEW_ORDER = 'D';
    public static final char CANCEL = 'F';
    public static final char REPLACE = 'G';
    public static final char STATUS_REQUEST = 'H';
    public static final char QUOTE_CANCEL = 'Z';
    public static final char MASS_QUOTE_ACK = 'b';
    public static final char SECURITY_STATUS_REQUEST = 'e';
    public static final char SECURITY_STATUS = 'f';
    public static final char MASS_QUOTE = 'i';
    public static final char BUSINESS_REJECT = 'j';
    public static final char MASS_CANCEL = 'q';
    public static final char MASS_CANCEL_REPORT = 'r';
    public static final char SECURITY_LIST_REQUEST = 'x';
    public static final char SECURITY_LIST = 'y';
    // The venue's own, U1 to U4, as characters that no byte gives.
    public static final char RISK_CHANGE = 0x101;
    public static final char RISK_CHANGE_ACK = 0x102;
    public static final char RISK_REQUEST = 0x103;
    public static final char RISK_REPORT = 0x104;
    /** Any other type of more than one character. */
    public static final char OTHER = '?';

    /** Those of FIX 4.4, and the ones that start with U, which it leaves to its users. */
    private static final Pattern DEFINED = Pattern.compile("[0-9A-HJ-NP-TV-Za-z]|A[A-Z]|B[A-H]|U.*");

    private static final List<String> OWN = List.of("U1", "U2", "U3", "U4");

    private MsgType() {}

    public static boolean isDefined(CharSequence type) {
        return DEFINED.matcher(type.toString()).matches();
    }

    public static char of(Message message) {
        Value type = message.valueAt(0);
        if (type.length() == 1) {
            return type.charAt(0);
        }
        int own = OWN.indexOf(type.toString());
        return own < 0 ? OTHER : (char) (RISK_CHANGE + own);
    }

    public static boolean isOfQuotes(char type) {
        return type == MASS_QUOTE || type == QUOTE_CANCEL;
    }

    /** The venue reads its own acks again to resend them. */
    static boolean mayBeLong(char type) {
        return isOfQuotes(type) || type == MASS_QUOTE_ACK;
    }

    static String textOfOwn(char type) {
        return OWN.get(type - RISK_CHANGE);
    }
}
