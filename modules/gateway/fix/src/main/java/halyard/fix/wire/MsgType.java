package halyard.fix.wire;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXValue;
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
    public static final char SECURITY_STATUS_REQUEST = 'e';
    public static final char SECURITY_STATUS = 'f';
    public static final char BUSINESS_REJECT = 'j';
    public static final char MASS_CANCEL = 'q';
    public static final char MASS_CANCEL_REPORT = 'r';
    public static final char SECURITY_LIST_REQUEST = 'x';
    public static final char SECURITY_LIST = 'y';
    /** Any type of more than one character. */
    public static final char OTHER = '?';

    /** Those of FIX 4.4, and the ones that start with U, which it leaves to its users. */
    private static final Pattern DEFINED = Pattern.compile("[0-9A-HJ-NP-TV-Za-z]|A[A-Z]|B[A-H]|U.*");

    private MsgType() {}

    public static boolean isDefined(FIXMessage message) {
        return DEFINED.matcher(message.valueAt(0).toString()).matches();
    }

    public static char of(FIXMessage message) {
        FIXValue type = message.valueAt(0);
        return type.length() == 1 ? type.charAt(0) : OTHER;
    }
}
